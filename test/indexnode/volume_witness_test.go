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

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

var witnessAddresses = []string{"v0", "v1", "v2", "v3", "v4", "v5"}

// volumeWitnesses implements indexnode.Witnesses. A server's zone is its index modulo 3.
type volumeWitnesses struct {
	registers [6]history.PositionRegister
	// isDown fails every exchange, and isSilent makes those of one witness time out.
	isDown                         atomic.Bool
	isSilent, isDrained, isEmptied [6]atomic.Bool
	// syncDelay precedes the effect of an offer.
	syncDelay atomic.Int64
}

func (*volumeWitnesses) ListAddresses(context.Context) ([]string, error) {
	return witnessAddresses, nil
}

func (w *volumeWitnesses) ListWitnesses(context.Context) (current, former replicaset.Witnesses, _ error) {
	current, former = replicaset.Witnesses{}, replicaset.Witnesses{}
	for index, address := range witnessAddresses {
		if !w.isDrained[index].Load() {
			if former[address] = uint32(index % 3); !w.isEmptied[index].Load() {
				current[address] = former[address]
			}
		}
	}
	return current, former, nil
}

func (w *volumeWitnesses) ExchangePosition(ctx context.Context, address string, offered *history.Position, replacedEra uint64) (*history.Position, error) {
	index := slices.Index(witnessAddresses, address)
	if w.isSilent[index].Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if w.isDown.Load() {
		return nil, errStorageDown
	}
	// An offer in another era is refused without a sync.
	if era := w.registers[index].GetStored().GetEra(); offered != nil && (era == offered.Era || era == replacedEra) && !async.Sleep(ctx, time.Duration(w.syncDelay.Load())) {
		return nil, ctx.Err()
	}
	return w.registers[index].Exchange(offered, replacedEra), nil
}

// setSilentServers silences the servers at indexes, and no other.
func (w *volumeWitnesses) setSilentServers(indexes ...int) {
	for index := range w.isSilent {
		w.isSilent[index].Store(slices.Contains(indexes, index))
	}
}

func (s *archivedSimulation) addWitnesses() *volumeWitnesses {
	witnesses := new(volumeWitnesses)
	witnesses.syncDelay.Store(int64(20 * time.Millisecond))
	for _, h := range s.hosts {
		h.crashNode(vfs.KeepUnsynced)
		h.config.Witnesses = witnesses
		h.startNode()
	}
	return witnesses
}

func TestVolumeServersDetectARollbackOfUnarchivedWrites(t *testing.T) {
	for name, faults := range map[string]struct{ silentBefore, silentAfter []int }{
		"all answer":                         {},
		"a zone fails after the write":       {silentAfter: []int{0, 3}},
		"three fail before the write":        {[]int{0, 1, 2}, []int{0, 3}},
		"one zone returns and another fails": {[]int{0, 3}, []int{1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
				witnesses := s.addWitnesses()
				bucketID, copies := s.stopArchive()
				witnesses.setSilentServers(faults.silentBefore...)
				s.putObject(bucketID, "photo")
				witnesses.setSilentServers(faults.silentAfter...)
				s.restartOnDisks(copies)
				s.storage.setFaults(storageFaults{})
				s.requireRefusal(5 * time.Second)
				require.Contains(t, s.joinProblems(), "a volume server has seen commands")

				s.restoreNodes(s.getNewestPoint(), s.hosts)
				time.Sleep(archiveDelay)
				copies = s.copyDisks()
				s.storage.setFaults(storageFaults{refusesUploads: true})
				s.putObject(bucketID, "after the restore")
				s.restartOnDisks(copies)
				s.requireRefusal(5 * time.Second)
				require.Contains(t, s.joinProblems(), "a volume server has seen commands", "the witnesses follow the restored index")
			})
		})
	}
}

// measureWrite returns the duration of a write of gateway, or its error.
func (s *archivedSimulation) measureWrite(gateway *indexclient.Client, bucketID uint64) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
	defer cancel()
	startTime := time.Now()
	_, err := gateway.ApplyOperation(ctx, newPut(bucketID, "photo", 1))
	return time.Since(startTime), err
}

func TestWritesNeedWitnessesInAnyTwoZones(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		witnesses := s.addWitnesses()
		bucketID, gateway := s.client.createBucket(t), s.startGateway(t)
		for _, silent := range [][]int{nil, {0}, {0, 3}, {1, 4}, {2, 5}, {0, 1, 2}, {0, 3, 4, 5}} {
			witnesses.setSilentServers(silent...)
			duration, err := s.measureWrite(gateway, bucketID)
			require.NoError(t, err)
			require.Less(t, duration, timeouts.Promised/2, "without %v", silent)
		}
		witnesses.setSilentServers(0, 3, 1, 4)
		_, err := s.measureWrite(gateway, bucketID)
		require.Error(t, err, "one zone is no quorum")

		witnesses.isDrained[0].Store(true)
		witnesses.isDrained[3].Store(true)
		_, err = s.measureWrite(gateway, bucketID)
		require.NoError(t, err, "a drain gives up a witness")

		witnesses.syncDelay.Store(int64(1500 * time.Millisecond))
		_, err = s.measureWrite(gateway, bucketID)
		require.NoError(t, err, "all disks are slow")

		witnesses.setSilentServers()
		witnesses.isDown.Store(true)
		_, err = s.measureWrite(gateway, bucketID)
		require.ErrorContains(t, err, "needs volume servers in")
	})
}

func TestRestartedIndexWaitsForSilentWitnesses(t *testing.T) {
	startWaiting := func(s *archivedSimulation, isRolledBack bool) (witnesses *volumeWitnesses, bucketID uint64) {
		witnesses = s.addWitnesses()
		bucketID, disks := s.stopArchive()
		witnesses.setSilentServers(2, 3, 4, 5)
		if s.putObject(bucketID, "photo"); !isRolledBack {
			disks = s.copyDisks()
		}
		witnesses.setSilentServers(0, 1)
		witnesses.isEmptied[1].Store(isRolledBack) // Repair does not end the wait.
		s.restartOnDisks(disks)
		s.storage.setFaults(storageFaults{})
		s.requireRefusal(10 * time.Second)
		require.ErrorContains(s.t, s.hosts[0].node.CheckReady(s.t.Context()), "only the volume servers v0 v1 may know its last writes")
		return witnesses, bucketID
	}
	t.Run("a witness returns to copies", func(t *testing.T) {
		runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
			witnesses, _ := startWaiting(s, true)
			witnesses.setSilentServers(0)
			s.requireRefusal(10 * time.Second)
			require.Contains(t, s.joinProblems(), "a volume server has seen commands")
		})
	})
	for name, test := range map[string]struct {
		endWait     func(*archivedSimulation, *volumeWitnesses)
		objectCount int
	}{
		"a witness returns":     {func(_ *archivedSimulation, w *volumeWitnesses) { w.setSilentServers(0) }, 1},
		"a witness is drained":  {func(_ *archivedSimulation, w *volumeWitnesses) { w.isDrained[0].Store(true) }, 1},
		"the index is restored": {func(s *archivedSimulation, _ *volumeWitnesses) { s.restoreNodes(s.getNewestPoint(), s.hosts) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
				witnesses, bucketID := startWaiting(s, false)
				test.endWait(s, witnesses)
				require.GreaterOrEqual(t, len(s.client.listValues(t, bucketID, "")), test.objectCount)
				s.putObject(bucketID, "later")
			})
		})
	}
}

func TestReturningVolumeServerHaltsALongerLogAtItsNextWrite(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		witnesses := s.addWitnesses()
		bucketID, copies := s.stopArchive()
		s.putObject(bucketID, "photo")
		setHoldersAbsent := func(isAbsent bool) {
			for index := range 3 {
				witnesses.isSilent[index].Store(isAbsent)
				witnesses.isDrained[index].Store(isAbsent)
			}
		}
		setHoldersAbsent(true)
		s.restartOnDisks(copies)
		for number := range 20 {
			s.putObject(bucketID, fmt.Sprint(number))
		}
		setHoldersAbsent(false)
		time.Sleep(2 * time.Second)
		_, _ = s.measureWrite(s.startGateway(t), bucketID) // The other witnesses may answer first.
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
		witnesses.setSilentServers(0)
		s.restartOnDisks(copies)
		require.Len(t, s.client.listValues(t, bucketID, ""), 2*len(s.hosts))
		require.Empty(t, strings.TrimSpace(s.joinProblems()))
	})
}
