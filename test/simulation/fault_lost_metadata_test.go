package simulation

import (
	"cmp"
	"time"
)

var _ = register(&faults,
	fault{name: "lost metadata", severity: disaster, inject: func(s *simulation, _ *machine) bool { return s.loseMetadata(func() {}) }},
	fault{name: "lost metadata, with servers that return after the rebuild", severity: disaster, inject: func(s *simulation, _ *machine) bool {
		servers := s.listMachines(volumeRole)
		absent := drawSubset(s, servers, 1+s.random.IntN((len(servers)+1)/2))
		s.loseServers(absent)
		isRebuilt := s.loseMetadata(func() {})
		s.sleepDuringFault()
		s.startLostServers(true)
		s.round.lostServers = nil
		return isRebuilt
	}},
	fault{name: "lost metadata and lost servers", severity: disaster, inject: func(s *simulation, _ *machine) bool {
		s.loseServers(drawSubset(s, s.listMachines(volumeRole), 1+s.random.IntN(2)))
		return s.loseMetadata(func() {})
	}},
	fault{name: "lost metadata during a move, and an outage after the rebuild", severity: disaster, inject: func(s *simulation, _ *machine) bool {
		stopped := cmp.Or(s.startMove(), drawElement(s, s.listMachines(volumeRole)))
		s.sleepUpTo(5 * time.Second)
		return s.loseMetadata(func() { s.round.endLastingFault = s.beginLastingOutage(stopped) })
	}},
)

// startMove returns the target of a move that waits for its volume's seal, or nil.
func (s *simulation) startMove() *machine {
	volume := s.drawVolume()
	if volume == nil || s.runAdmin(10*time.Second, "move %d %s --no-wait", volume.Id, drawElement(s, volume.Replicas).Address) != nil {
		return nil
	}
	for _, replica := range s.getVolume(volume.Id).GetReplicas() {
		if replica.Replaces != 0 {
			return s.findMachine(replica.Address)
		}
	}
	return nil
}

// loseMetadata wipes at least a majority, and reports whether a rebuild then succeeded despite the other faults.
func (s *simulation) loseMetadata(afterRebuild func()) (isRebuilt bool) {
	nodes := s.listMachines(metadataRole)
	wiped := drawSubset(s, nodes, len(nodes)-s.random.IntN(len(nodes)/2+1))
	stopped := drawElement(s, [][]*machine{wiped, s.machines})
	s.logf("%v lose power, and %v their disks", stopped, wiped)
	restorePower := s.cutPower(stopped...)
	s.wipeDisks(wiped...)
	s.sleepUpTo(2 * time.Second)
	restorePower()
	for attempt := 0; attempt < 10 && !isRebuilt; attempt++ {
		s.sleepUpTo(10 * time.Second)
		isRebuilt = s.rebuildMetadata() == nil
	}
	if isRebuilt {
		afterRebuild()
	}
	s.sleepDuringFault()
	return isRebuilt
}
