package simulation

var _ = register(&operations, operation{name: "upload another content to each replica", weight: 1, run: func(s *simulation) bool {
	f := s.assignFile(drawElement(s, s.metadataAddresses)).file
	if f == nil {
		return false
	}
	var uploads []<-chan struct{}
	for _, location := range f.assignment.Locations {
		body := s.newContent()
		f.contents = append(f.contents, body)
		uploads = append(uploads, s.startTask(func() { s.uploadContent(f, location.Address, body) }))
	}
	s.waitForTasks(uploads...)
	if s.readFile(f, gatewayAddress); f.savedContent == nil {
		s.deleteFile(f, gatewayAddress) // The application abandons the id.
	}
	return true
}})
