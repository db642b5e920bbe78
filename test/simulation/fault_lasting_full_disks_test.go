package simulation

// Reads and deletes must work while all volume disks are full, since deletes are how an operator frees them.
var _ = register(&faults, newLastingFault("lasting full disks", func(s *simulation, _ *machine) func() {
	servers := s.listMachines(volumeRole)
	disks := listDisks(servers)
	restorePower := s.cutPower(drawElement(s, [][]*machine{nil, servers})...)
	for _, d := range disks {
		d.addFullCount(1)
	}
	restorePower()
	return func() {
		files := s.listLiveFiles()
		s.waitUntilResolved(func() error { return s.readFiles(files) })
		// A delete may need the third replica, if one of the others has never stored the id. A shadowed one syncs no tombstone.
		files = filterElements(files, func(f *file) bool {
			replicas, servers := s.getVolume(f.volume).GetReplicas(), map[uint32]bool{}
			for _, replica := range replicas {
				servers[replica.Server] = true
			}
			return len(servers) == len(replicas)
		})
		files = drawSubset(s, files, len(files)/2)
		s.waitUntilResolved(func() error { return s.deleteFiles(files) })
		for _, d := range disks {
			d.addFullCount(-1)
		}
	}
}))
