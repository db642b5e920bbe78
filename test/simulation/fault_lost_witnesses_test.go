package simulation

var _ = register(&faults, fault{name: "restored metadata and lost servers", severity: disaster, inject: func(s *simulation, _ *machine) bool {
	s.restoreMetadata(func() { s.loseServers(drawSubset(s, s.listMachines(volumeRole), 1+s.random.IntN(2))) })
	return true
}})
