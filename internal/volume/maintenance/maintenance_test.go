package maintenance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	testFileSize = 8 << 10
	testRate     = 1 << 20
)

// fixture is a server with one replica on real storage, and the metadata and
// the other holders that it talks to. It implements Manager and Replica.
type fixture struct {
	t       *testing.T
	memory  *vfs.Memory
	store   *storage.ReplicaStore
	service *Service
	changed chan struct{}

	volume        atomic.Pointer[protocol.Volume]
	isPaused      atomic.Bool
	hasHint       atomic.Bool
	isUnreachable atomic.Bool // the other holders are
	isComplete    atomic.Bool // at the last comparison with the sealed volume
	missingCount  atomic.Uint32
	finishedGrant atomic.Uint64
	loadCount     atomic.Int64
	fetchCount    atomic.Int64
	uncommitted   atomic.Pointer[bitmap.Bitmap]

	mutex                    sync.Mutex
	committed, deleted, held bitmap.Bitmap
	missed                   []uint32
	// laggingStates, if set, is what LoadStates returns.
	laggingStates atomic.Pointer[protocol.GetFileStatesResponse]
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, memory: vfs.NewMemory(1), changed: make(chan struct{}, 1)}
		logger := slog.New(slog.DiscardHandler)
		disk, err := storage.OpenDisk(storage.Options{FS: f.memory, Directory: "/disk", Logger: logger})
		require.NoError(t, err)
		defer disk.Close()
		f.store, err = disk.CreateReplica(storage.ReplicaID{Volume: 1, Replica: 3})
		require.NoError(t, err)
		f.volume.Store(&protocol.Volume{Id: 1})
		f.service = New(f, func(f *fixture) Target { return f }, Config{RepairRate: testRate, CompactionRate: testRate, ScrubRate: testRate}, logger, nil)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = f.service.Run(ctx) })
		defer running.Wait()
		defer cancel()
		synctest.Wait()
		test(t, f)
	})
}

func (f *fixture) ListReplicas() []*fixture              { return []*fixture{f} }
func (f *fixture) Changed() <-chan struct{}              { return f.changed }
func (f *fixture) IsCompactionPaused() bool              { return f.isPaused.Load() }
func (f *fixture) Volume() *protocol.Volume              { return f.volume.Load() }
func (f *fixture) Store() *storage.ReplicaStore          { return f.store }
func (f *fixture) TakeRepairHint() bool                  { return f.hasHint.Swap(false) }
func (f *fixture) TakeCorruptKeys() bitmap.Bitmap        { return nil }
func (f *fixture) SetMissingCount(count uint32)          { f.missingCount.Store(count) }
func (f *fixture) FinishCompaction(grant uint64, _ bool) { f.finishedGrant.Store(grant) }

func (f *fixture) RecordComparison(uncommitted bitmap.Bitmap, isComplete bool) error {
	f.isComplete.Store(isComplete)
	f.uncommitted.Store(&uncommitted)
	return nil
}

func (f *fixture) LoadStates(context.Context) (*protocol.GetFileStatesResponse, error) {
	f.loadCount.Add(1)
	if states := f.laggingStates.Load(); states != nil {
		return states, nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &protocol.GetFileStatesResponse{
		Volume: f.Volume(), Committed: slices.Clone(f.committed), Deleted: slices.Clone(f.deleted), Held: slices.Clone(f.held),
	}, nil
}

func (f *fixture) Repair(ctx context.Context, keys []uint32, throttle storage.Throttle) error {
	for _, key := range keys {
		if _, err := f.store.Stat(key); err != nil {
			if err := f.RepairCorrupt(ctx, key, throttle); err != nil {
				return err
			}
		}
		f.addKeys(&f.held, key, key+1)
	}
	return nil
}

func (f *fixture) RepairCorrupt(ctx context.Context, key uint32, throttle storage.Throttle) error {
	if f.isUnreachable.Load() {
		return errors.New("no holder is reachable")
	}
	f.fetchCount.Add(1)
	_, err := f.store.Append(storage.Upload{Key: key, Mode: storage.Replace}, makeContent(key))
	return errors.Join(err, throttle(ctx, testFileSize))
}

func makeContent(key uint32) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%7d,", key), testFileSize/8)
}

func (f *fixture) addKeys(set *bitmap.Bitmap, first, end uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for key := first; key < end; key++ {
		set.Add(key)
	}
}

func (f *fixture) storeFiles(first, end uint32) {
	for key := first; key < end; key++ {
		_, err := f.store.Append(storage.Upload{Key: key}, makeContent(key))
		require.NoError(f.t, err)
	}
}

func (f *fixture) saveFiles(first, end uint32) {
	f.storeFiles(first, end)
	f.addKeys(&f.held, first, end)
	f.addKeys(&f.committed, first, end)
}

func (f *fixture) changeVolume(change func(*protocol.Volume)) {
	volume := proto.CloneOf(f.Volume())
	change(volume)
	f.volume.Store(volume)
	f.changed <- struct{}{}
}

func (f *fixture) setState(state protocol.VolumeState) {
	f.changeVolume(func(volume *protocol.Volume) { volume.State = state })
}

func (f *fixture) grantCompaction(replica uint32) {
	f.changeVolume(func(volume *protocol.Volume) {
		volume.CompactingReplica = replica
		volume.CompactionGrant++
	})
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestReplicaCatchesUpOnWritesAndDeletes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 10)
		advanceTime(time.Minute)
		f.addKeys(&f.committed, 10, 30)
		f.addKeys(&f.deleted, 5, 15)
		f.storeFiles(29, 30) // stored, but never reported
		advanceTime(idleInterval + recheckInterval + time.Second)
		require.EqualValues(t, 14, f.fetchCount.Load(), "deleted and stored files must not be fetched")
		require.Equal(t, 20, f.store.GetStats().FileCount)
		require.True(t, f.held.Contains(29))
		_, err := f.store.Stat(5)
		require.ErrorIs(t, err, storage.ErrDeleted)
	})
}

func TestCopyInFlightIsNotFetched(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.addKeys(&f.committed, 0, 1)
		advanceTime(recheckInterval + time.Second)
		require.EqualValues(t, 1, f.loadCount.Load())
		f.saveFiles(0, 1)
		advanceTime(time.Minute)
		require.Zero(t, f.fetchCount.Load())
	})
}

func TestNewReplicaIsCopiedAtTheRepairRate(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const fileCount = 640
		const expectedDuration = fileCount * (testFileSize + fileCost) / testRate * time.Second
		f.isUnreachable.Store(true)
		f.addKeys(&f.committed, 0, fileCount)
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		advanceTime(time.Minute)
		require.EqualValues(t, fileCount, f.missingCount.Load())
		require.InDelta(t, fileCount, testutil.ToFloat64(f.service.metrics.missingFiles), 0)

		f.isUnreachable.Store(false)
		for f.fetchCount.Load() == 0 {
			advanceTime(time.Second)
		}
		advanceTime(expectedDuration / 2)
		require.Less(t, f.fetchCount.Load(), int64(fileCount))
		advanceTime(expectedDuration + maxRetryDelay)
		require.Equal(t, fileCount, f.store.GetStats().FileCount)
		require.Zero(t, f.missingCount.Load())

		loadCount := f.loadCount.Load()
		advanceTime(time.Hour)
		require.Equal(t, loadCount, f.loadCount.Load(), "a complete sealed replica must not be polled")
		f.hasHint.Store(true)
		f.changed <- struct{}{}
		advanceTime(time.Second)
		require.Equal(t, loadCount+1, f.loadCount.Load())
	})
}

func TestUncommittedFileIsRecordedAfterTheSealAndKeptUntilItsDelete(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 2)
		f.storeFiles(2, 4)
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALING)
		f.grantCompaction(3)
		advanceTime(time.Minute)
		require.Nil(t, f.uncommitted.Load())

		f.addKeys(&f.committed, 2, 3) // validated before the seal, chosen after it
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		f.grantCompaction(3)
		advanceTime(time.Minute)
		require.Equal(t, []uint32{3}, slices.Collect(f.uncommitted.Load().Keys()))
		require.Equal(t, 4, f.store.GetStats().FileCount)

		f.addKeys(&f.deleted, 3, 4)
		f.grantCompaction(3)
		advanceTime(time.Minute)
		require.Zero(t, f.uncommitted.Load().Count())
		require.Equal(t, 3, f.store.GetStats().FileCount)
	})
}

// The server knows that the seal is final, but gets its bitmap from a node that
// has applied only the seal, and not a commit that was acknowledged after it.
func TestBitmapOfALaggingNodeDiscardsNoSavedFile(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 2)
		f.storeFiles(2, 4)
		f.addKeys(&f.deleted, 0, 1)
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALING)
		states, err := f.LoadStates(t.Context())
		require.NoError(t, err)
		f.laggingStates.Store(states)

		f.addKeys(&f.committed, 2, 3)
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		f.grantCompaction(3)
		advanceTime(time.Minute)
		require.EqualValues(t, 1, f.finishedGrant.Load())
		require.Equal(t, 3, f.store.GetStats().FileCount, "only the deleted file may be removed")
		require.Nil(t, f.uncommitted.Load())

		f.laggingStates.Store(nil)
		advanceTime(2 * idleInterval)
		require.Equal(t, []uint32{3}, slices.Collect(f.uncommitted.Load().Keys()))
		require.Zero(t, f.fetchCount.Load(), "the saved file must have kept its copy")
	})
}

func TestCompactionFollowsItsGrant(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 1000)
		f.addKeys(&f.deleted, 0, 500)
		requireUnfinished := func(reason string) {
			advanceTime(time.Minute)
			require.Positive(t, f.store.GetStats().GarbageBytes, reason)
			require.Zero(t, f.finishedGrant.Load(), reason)
		}
		f.grantCompaction(2)
		requireUnfinished("the grant is another replica's")
		f.grantCompaction(3)
		advanceTime(time.Second)
		f.grantCompaction(2)
		requireUnfinished("the grant was superseded")
		f.grantCompaction(3)
		advanceTime(time.Second)
		f.isPaused.Store(true)
		f.changed <- struct{}{}
		requireUnfinished("compaction was paused")

		f.isPaused.Store(false)
		f.changed <- struct{}{}
		advanceTime(5 * time.Second)
		require.EqualValues(t, 4, f.finishedGrant.Load())
		require.Zero(t, f.store.GetStats().GarbageBytes)
		require.Equal(t, 500, f.store.GetStats().FileCount)
	})
}

func TestFailedCompactionReleasesItsGrant(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 10)
		f.addKeys(&f.deleted, 0, 5)
		f.memory.SetCapacity(1)
		f.grantCompaction(3)
		advanceTime(time.Second)
		require.EqualValues(t, 1, f.finishedGrant.Load())
		require.InDelta(t, 1, testutil.ToFloat64(f.service.metrics.compactionFailures), 0)
	})
}

func TestScrubRepairsACorruptCopy(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 128)
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		f.overwriteFile("/disk/1-3.1.data", 127*testFileSize+testFileSize-1)

		f.isUnreachable.Store(true)
		advanceTime(firstScrubDelay + time.Second)
		require.Zero(t, f.missingCount.Load(), "at its rate, the scrub takes 2 s to reach the last file")
		advanceTime(2 * time.Second)
		require.EqualValues(t, 1, f.missingCount.Load())
		f.isUnreachable.Store(false)
		advanceTime(time.Hour)
		require.Zero(t, f.missingCount.Load())
		require.EqualValues(t, 1, f.fetchCount.Load())
		require.InDelta(t, 1, testutil.ToFloat64(f.service.metrics.scrubErrors), 0)
		require.Greater(t, testutil.ToFloat64(f.service.metrics.scrubPasses), 2.0)
	})
}

func (f *fixture) overwriteFile(path string, offset int64) {
	file, err := f.memory.OpenFile(path, 0)
	require.NoError(f.t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("corrupt"), offset)
	require.NoError(f.t, err)
}

func TestRecordThatCompactionDropsIsRepaired(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 10)
		f.addKeys(&f.deleted, 5, 10)
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		advanceTime(time.Second)
		f.overwriteFile("/disk/1-3.1.data", 0)
		f.grantCompaction(3)
		advanceTime(time.Second)
		require.EqualValues(t, 1, f.fetchCount.Load())
		require.Equal(t, 5, f.store.GetStats().FileCount)
	})
}

func TestScrubRebuildsACorruptIndexBlock(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 100)
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		advanceTime(time.Minute)
		f.overwriteFile("/disk/1-3.index", 600)
		f.overwriteFile("/disk/1-3.1.data", 0)
		advanceTime(2 * minScrubPause)
		require.EqualValues(t, 1, f.fetchCount.Load(), "only the file whose record is corrupt must be fetched")
		for key := range uint32(100) {
			_, err := f.store.Stat(key)
			require.NoError(t, err)
		}
	})
}

func TestSealedReplicaKeepsNothingOfDeletedFiles(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 10)
		f.addKeys(&f.committed, 10, 100_000)
		f.addKeys(&f.deleted, 1, 100_000)
		f.grantCompaction(3)
		advanceTime(time.Minute)
		require.Zero(t, f.store.GetStats().GarbageBytes)

		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		advanceTime(time.Second)
		require.Greater(t, f.store.GetStats().GarbageBytes, int64(300_000))
		f.grantCompaction(3)
		advanceTime(time.Second)
		f.hasHint.Store(true)
		f.changed <- struct{}{}
		advanceTime(time.Minute)
		require.Less(t, f.store.GetStats().SizeBytes, int64(testFileSize+2048))
		require.Zero(t, f.store.GetStats().GarbageBytes)
	})
}

func (f *fixture) SyncManifest(context.Context) (bitmap.Bitmap, error) { return nil, nil }
