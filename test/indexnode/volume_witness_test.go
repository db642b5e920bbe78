package indexnode

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// publishDelay exceeds the time in which a node sends its position after a write.
const publishDelay = 100 * time.Millisecond

var witnessAddresses = []string{"v0", "v1", "v2", "v3", "v4", "v5"}

// volumeWitnesses implements indexnode.Witnesses.
type volumeWitnesses struct {
	registers [6]history.PositionRegister
	// isDown fails every exchange, and isSilent makes those of one witness time out.
	isDown   atomic.Bool
	isSilent [6]atomic.Bool
}

func (*volumeWitnesses) ListAddresses(context.Context) ([]string, error) {
	return witnessAddresses, nil
}

func (w *volumeWitnesses) ExchangePosition(ctx context.Context, address string, offered *history.Position, replacedEra uint64) (*history.Position, error) {
	index := slices.Index(witnessAddresses, address)
	if w.isSilent[index].Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if w.isDown.Load() {
		return nil, errStorageDown
	}
	return w.registers[index].Exchange(offered, replacedEra), nil
}

// silenceHolders silences count of the witnesses that have a position.
func (w *volumeWitnesses) silenceHolders(count int) {
	for index := range w.registers {
		if count > 0 && w.registers[index].GetStored() != nil {
			w.isSilent[index].Store(true)
			count--
		}
	}
}

func (s *archivedSimulation) addWitnesses() *volumeWitnesses {
	witnesses := new(volumeWitnesses)
	for _, h := range s.hosts {
		h.crashNode(vfs.KeepUnsynced)
		h.config.Witnesses = witnesses
		h.startNode()
	}
	return witnesses
}

func TestVolumeServersDetectARollbackOfUnarchivedWrites(t *testing.T) {
	for name, faults := range map[string]struct{ silentBeforeCount, silentAfterCount int }{
		"all answer": {}, "two fail after the write": {silentAfterCount: 2}, "three fail before the write": {silentBeforeCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
				witnesses := s.addWitnesses()
				bucketID, copies := s.stopArchive()
				witnesses.silenceHolders(faults.silentBeforeCount)
				s.putObject(bucketID, "photo")
				if time.Sleep(publishDelay); faults.silentBeforeCount > 0 {
					time.Sleep(time.Second)
				}
				witnesses.silenceHolders(faults.silentAfterCount)
				s.restartOnDisks(copies)
				s.storage.setFaults(storageFaults{})
				s.requireRefusal(5 * time.Second)
				require.Contains(t, s.joinProblems(), "a volume server has seen commands")

				s.restoreNodes(s.getNewestPoint(), s.hosts)
				time.Sleep(archiveDelay)
				copies = s.copyDisks()
				s.storage.setFaults(storageFaults{refusesUploads: true})
				s.putObject(bucketID, "after the restore")
				time.Sleep(time.Second)
				s.restartOnDisks(copies)
				s.requireRefusal(5 * time.Second)
				require.Contains(t, s.joinProblems(), "a volume server has seen commands", "the witnesses follow the restored index")
			})
		})
	}
}

func TestReturningVolumeServerHaltsALongerLogAtItsNextWrite(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		witnesses := s.addWitnesses()
		bucketID, copies := s.stopArchive()
		s.putObject(bucketID, "photo")
		time.Sleep(publishDelay)
		witnesses.isDown.Store(true)
		s.restartOnDisks(copies)
		for number := range 20 {
			s.putObject(bucketID, fmt.Sprint(number))
		}
		witnesses.isDown.Store(false)
		time.Sleep(2 * time.Second)
		require.Contains(t, s.joinProblems(), "a volume server has seen commands")
	})
}

func TestVolumeServersHaltNoIndexThatHasAllItsWrites(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		witnesses := s.addWitnesses()
		bucketID := s.client.createBucket(t)
		for index, h := range s.hosts {
			s.putObject(bucketID, fmt.Sprint("before a power loss ", index))
			s.restartOnDisks(s.copyDisks())
			s.putObject(bucketID, fmt.Sprint("before a replacement ", index))
			h.restartOnDisk(vfs.NewMemory(1))
			time.Sleep(archiveDelay)
		}
		copies := s.copyDisks()
		time.Sleep(20 * time.Second) // The copies lack only reports of the clocks.
		witnesses.silenceHolders(1)
		s.restartOnDisks(copies)
		require.Len(t, s.client.listValues(t, bucketID, ""), 2*len(s.hosts))
		require.Empty(t, strings.TrimSpace(s.joinProblems()))
	})
}
