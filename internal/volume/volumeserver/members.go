package volumeserver

// ListMetadataAddresses returns the metadata nodes for /submit; see gateway.WrapSubmit.
func (s *Server) ListMetadataAddresses() []string { return s.session.ListMetadataAddresses() }
