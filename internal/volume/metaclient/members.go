package metaclient

// ListMetadataAddresses returns the addresses of the metadata nodes, as of the last heartbeat.
func (s *Session) ListMetadataAddresses() []string { return s.metadata.group.ListAddresses() }
