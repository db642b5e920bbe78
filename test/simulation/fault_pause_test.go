package simulation

var _ = register(&faults, fault{name: "pause", severity: tolerated, needsDeterminism: true, inject: func(s *simulation, target *machine) bool {
	if target.stopCount > 0 {
		return false
	}
	target.process.addPauseCount(1)
	defer target.process.addPauseCount(-1)
	s.sleepDuringFault()
	return true
}})
