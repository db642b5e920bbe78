package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRollbackIsDetectedWhileWitnessesStaySilent(t *testing.T) {
	for name, faults := range map[string]struct{ silentBefore, silentAfter []int }{
		"two fail after the write":    {silentAfter: []int{0, 1}},
		"three fail before the write": {[]int{0, 1, 2}, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
				witnesses := s.addWitnesses()
				bucketID, copies := s.stopArchive()
				witnesses.setSilentServers(faults.silentBefore...)
				s.putObject(bucketID, "photo")
				time.Sleep(100 * time.Millisecond) // The write needs only two of its three calls.
				witnesses.setSilentServers(faults.silentAfter...)
				s.restartOnDisks(copies)
				s.storage.setFaults(storageFaults{})
				s.requireRefusal(5 * time.Second)
				require.Contains(t, s.joinProblems(), "a volume server has seen commands")
			})
		})
	}
}
