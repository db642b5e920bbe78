package simulation

import (
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// absentServers are the volume servers that a disaster keeps off until the operator has acted.
type absentServers struct {
	// lostServers will never again have their disks in service.
	lostServers []*machine
	// restoreLostPower is nil once they run again.
	restoreLostPower func()
	// deletedBeforeLoss has the files whose delete a volume server had executed before the loss.
	deletedBeforeLoss map[fileKey]bool
}

func (s *simulation) loseServers(servers []*machine) {
	s.logf("the disks of %v are lost", servers)
	s.round.absentServers = absentServers{lostServers: servers, restoreLostPower: s.cutPower(servers...)}
	s.round.deletedBeforeLoss = s.audit.listDeletedFiles()
}

// mayHaveLostRequests reports whether both disks that synced a request may be lost. Otherwise a waiver excuses no wrong answer.
func (a *absentServers) mayHaveLostRequests() bool { return len(a.lostServers) >= replicaset.Quorum }

// formatAbsentFlag names the lost servers in a command.
func (a *absentServers) formatAbsentFlag() (text string) {
	for _, server := range a.lostServers {
		text += " --absent " + server.address
	}
	return text
}

func (s *simulation) startLostServers(keepsDisks bool) {
	if s.round.restoreLostPower == nil {
		return
	}
	s.logf("starting %v, with their old disks: %t", s.round.lostServers, keepsDisks)
	if !keepsDisks {
		s.wipeDisks(s.round.lostServers...)
	}
	s.round.restoreLostPower()
	s.round.restoreLostPower = nil
}

// wipeDisks needs stopped machines.
func (s *simulation) wipeDisks(machines ...*machine) {
	for _, m := range machines {
		for _, d := range m.disks {
			s.wipeDisk(d)
		}
	}
}
