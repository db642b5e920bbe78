package simulation

import "github.com/mosaic-lens/smalti/test/simulation/harness"

// The application still reaches the node, and checks the promise of a minority.
var _ = register(&faults, fault{name: "isolated metadata node", severity: tolerated, roles: []role{metadataRole}, inject: func(s *simulation, target *machine) bool {
	isolated, peers := []*machine{target}, s.listMachines(metadataRole)
	defer s.cutLinks(isolated, peers)()
	defer s.cutLinks(peers, isolated)()
	s.sleepDuringFault()
	called := target.process
	a := s.lookUpFile(s.drawFile(), target.address)
	isResponsive := s.round.severity == tolerated && called == target.process && target.stopCount == 0 &&
		called.pauseCount == 0 && called.lastPauseTime < a.startTime
	if a.isSuccess() || isResponsive && harness.GetElapsed()-a.startTime >= maxMetadataDelay {
		s.failf("Minority: a node without a majority does not refuse within %v: %v", maxMetadataDelay, a)
	}
	return true
}})
