package simulation

var _ = register(&faults, fault{name: "power loss", severity: tolerated, inject: func(s *simulation, target *machine) bool {
	defer s.cutPower(target)()
	s.sleepDuringFault()
	return true
}})
