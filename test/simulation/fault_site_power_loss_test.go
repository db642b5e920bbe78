package simulation

var _ = register(&faults, fault{name: "power loss of many machines", severity: transient, inject: func(s *simulation, _ *machine) bool {
	groups := [][]*machine{s.machines, s.listMachines(metadataRole), s.listMachines(volumeRole), drawSubset(s, s.machines, len(s.machines)/2)}
	s.waitForTasks(s.startOutages(drawElement(s, groups))...)
	return true
}})

// startOutages cuts the power of machines at one instant, and returns the tasks that restore it, each at its own time.
func (s *simulation) startOutages(machines []*machine) (restarts []<-chan struct{}) {
	for _, m := range machines {
		restorePower := s.cutPower(m)
		restarts = append(restarts, s.startTask(func() {
			defer restorePower()
			s.sleepDuringFault()
		}))
	}
	return restarts
}
