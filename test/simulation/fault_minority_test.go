package simulation

// The application still reaches the node, and checks the promise of a minority.
var _ = register(&faults, fault{name: "isolated metadata node", severity: tolerated, roles: []role{metadataRole}, inject: func(s *simulation, target *machine) bool {
	isolated, peers := []*machine{target}, s.listMachines(metadataRole)
	defer s.cutLinks(isolated, peers)()
	defer s.cutLinks(peers, isolated)()
	s.sleepDuringFault()
	if a := s.lookUpFile(s.drawFile(), target.address); a.isSuccess() {
		s.failf("Minority: a node without a majority answers: %v", a)
	}
	return true
}})
