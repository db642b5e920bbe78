package metadata

// storeServer makes server visible to readers, and reports the disks that it has lost.
func (t transition) storeServer(server *Server) {
	previous := t.touchServer(server.ID).ordered.Swap(server)
	if previous == nil {
		return
	}
	for _, disk := range previous.Disks {
		if !previous.isDiskMember(disk.ID) || server.isDiskMember(disk.ID) {
			continue
		}
		for _, observer := range t.state.observers {
			if observer.DiskRemoved != nil {
				observer.DiskRemoved(server, disk.ID)
			}
		}
	}
}

// isDiskMember is false for a missing disk without replicas and shards, which s keeps only for its drain.
func (s *Server) isDiskMember(id uint64) bool {
	disk := s.FindDisk(id)
	return !s.Removed && disk != nil && (!disk.Missing || !disk.IsEmpty())
}
