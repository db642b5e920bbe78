package simulation

var _ = register(&faults, fault{name: "power loss of many machines", severity: transient, inject: func(s *simulation, _ *machine) bool {
	var restarts []<-chan struct{}
	for _, m := range drawElement(s, [][]*machine{s.machines, s.listMachines(metadataRole), s.listMachines(volumeRole), drawSubset(s, s.machines, len(s.machines)/2)}) {
		restorePower := s.cutPower(m)
		restarts = append(restarts, s.startTask(func() {
			defer restorePower()
			s.sleepDuringFault()
		}))
	}
	s.waitForTasks(restarts...)
	return true
}})
