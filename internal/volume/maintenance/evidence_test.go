package maintenance

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func (f *fixture) IsMissingCountKnown() bool {
	return f.missingCount.Load() != protocol.UnknownMissingCount
}

func (*fixture) DeferOpenFiles(keys []uint32) []uint32 { return keys }

func (f *fixture) IsDeleted(key uint32) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.deleted.Contains(key)
}

func (f *fixture) TakeMissedKeys() (keys []uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	keys, f.missed = f.missed, nil
	return keys
}

func TestMissedFileIsFetchedWithinASecondDuringALongRepair(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const missedKey = 100 * repairPageLength
		f.addKeys(&f.committed, 0, missedKey)
		advanceTime(2 * activeInterval)
		require.Positive(t, f.fetchCount.Load())

		f.addKeys(&f.committed, missedKey, missedKey+1)
		f.mutex.Lock()
		f.missed = []uint32{missedKey}
		f.mutex.Unlock()
		f.changed <- struct{}{}
		advanceTime(time.Second)
		_, err := f.store.Stat(missedKey)
		require.NoError(t, err)
	})
}

func TestNewReplicaReportsNoUploadInFlightAsMissing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for key := uint32(0); key < 400; key += 2 {
			// Of two commits, one precedes the replica's copy, and both precede its report.
			f.storeFiles(key, key+1)
			f.addKeys(&f.committed, key, key+2)
			advanceTime(100 * time.Millisecond)
			require.Zero(t, f.missingCount.Load(), "key %d", key)
			f.storeFiles(key+1, key+2)
			f.addKeys(&f.held, key, key+2)
		}
		require.Greater(t, f.loadCount.Load(), int64(3))
	})
}

func TestFileThatIsDeletedDuringAComparisonIsNotLost(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 1)
		states, err := f.LoadStates(t.Context())
		require.NoError(t, err)
		f.addKeys(&f.deleted, 0, 1)
		require.NoError(t, f.store.Delete([]uint32{0}))
		d, err := f.service.compareStore(&task{replica: f}, states, nil)
		require.NoError(t, err)
		require.Zero(t, d.unheld.Count())
	})
}

func TestFilesThatAreDeletedDuringARepairTakeNoneOfItsRate(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const fileCount = 100 * repairPageLength
		const pageDuration = repairPageLength * (testFileSize + fileCost) / testRate * time.Second
		f.addKeys(&f.committed, 0, fileCount)
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		advanceTime(time.Second)
		require.EqualValues(t, fileCount, f.missingCount.Load())
		f.addKeys(&f.deleted, repairPageLength, fileCount-1)
		advanceTime(2 * pageDuration)
		require.Zero(t, f.missingCount.Load())
		require.EqualValues(t, repairPageLength+1, f.fetchCount.Load())
	})
}

func TestRestartedReplicaIsNeverReportedCompleteWhileItLacksFiles(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const fileCount = 100
		f.missingCount.Store(protocol.UnknownMissingCount)
		f.addKeys(&f.committed, 0, fileCount)
		for f.missingCount.Load() != 0 {
			advanceTime(10 * time.Millisecond)
		}
		require.Equal(t, fileCount, f.store.GetStats().FileCount)
	})
}

func TestReplicaThatCannotBeListedIsUnknown(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 10)
		advanceTime(time.Minute)
		f.memory.SetHook(func(vfs.Operation, string) error { return syscall.ENOMEM })
		advanceTime(time.Minute)
		require.EqualValues(t, protocol.UnknownMissingCount, f.missingCount.Load())
		f.memory.SetHook(nil)
		advanceTime(time.Minute)
		require.Zero(t, f.missingCount.Load())
	})
}

func TestScrubRepairsABadSector(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.saveFiles(0, 1)
			f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
			f.memory.SetHook(func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationRead && strings.HasSuffix(name, ".data") && f.fetchCount.Load() == 0 {
					return errno
				}
				return nil
			})
			advanceTime(firstScrubDelay + 5*time.Second)
			require.EqualValues(t, 1, f.fetchCount.Load(), errno)
			require.Zero(t, f.missingCount.Load())
			require.NoError(t, f.store.Disk().Err())
		})
	}
}
