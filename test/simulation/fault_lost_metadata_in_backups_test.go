package simulation

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// outageBackupTimeout exceeds the time for which a backup waits for unavailable volumes.
const outageBackupTimeout = 5 * time.Minute

// The rebuild lacks the servers of one volume. The second backup may neither exit with 0 without that volume's new files, nor give up its old ones.
var _ = register(&faults, fault{name: "lost metadata between two backups", severity: disaster, inject: func(s *simulation, _ *machine) bool {
	s.updateBackup(backupTimeout)
	s.sleepUpTo(5 * time.Second)
	var absent []*machine
	for _, replica := range s.drawVolume().GetReplicas() {
		if server := s.findMachine(replica.Address); server != nil {
			absent = append(absent, server)
		}
	}
	s.loseServers(drawSubset(s, absent, min(replicaset.VoterCount, (len(s.listMachines(volumeRole))+1)/2)))
	isRebuilt := s.loseMetadata(func() {})
	s.round.endLastingFault = func() {
		s.updateBackup(outageBackupTimeout)
		s.startLostServers(true)
		s.round.lostServers = nil
	}
	return isRebuilt
}})
