package simulation

import "slices"

var _ = register(&faults, fault{name: "partition", severity: transient, inject: func(s *simulation, target *machine) bool {
	side := append(drawSubset(s, s.machines, s.random.IntN(len(s.machines)/2)), target)
	others := filterElements(append(s.listMachines(), s.application), func(m *machine) bool { return !slices.Contains(side, m) })
	if s.drawOneIn(2) { // The rest reach both sides.
		others = drawSubset(s, others, 1+s.random.IntN(len(others)))
	}
	if s.drawOneIn(2) {
		side, others = others, side
	}
	isOneWay := s.drawOneIn(3)
	s.logf("%v cannot send to %v, one way: %t", side, others, isOneWay)
	defer s.cutLinks(side, others)()
	if !isOneWay {
		defer s.cutLinks(others, side)()
	}
	s.sleepDuringFault()
	return true
}})
