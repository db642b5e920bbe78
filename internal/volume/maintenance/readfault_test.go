package maintenance

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

func (f *fixture) failCalls(failing vfs.Operation, suffix string, errno syscall.Errno) {
	f.memory.SetHook(func(operation vfs.Operation, name string) error {
		if operation == failing && strings.HasSuffix(name, suffix) {
			return errno
		}
		return nil
	})
}

func TestFileThatCompactionCannotReadIsRepaired(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 2)
		f.addKeys(&f.deleted, 0, 1)
		f.failCalls(vfs.OperationRead, ".1.data", syscall.EIO)
		for range 2 {
			f.grantCompaction(3)
			advanceTime(time.Second)
		}
		require.EqualValues(t, 1, f.fetchCount.Load())
		require.InDelta(t, 1, testutil.ToFloat64(f.service.metrics.compactions), 0)
	})
}

func TestUnscannedRangeIsKeptUntilItsFilesAreFetched(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 5)
		advanceTime(30 * time.Second)
		f.isUnreachable.Store(true)
		f.overwriteFile("/disk/1-3.index", 520)
		f.failCalls(vfs.OperationRead, ".1.data", syscall.EIO)
		advanceTime(10 * time.Minute)
		_, err := f.store.Stat(100)
		require.ErrorIs(t, err, storage.ErrUnscanned)
		require.EqualValues(t, 5, f.missingCount.Load())

		f.isUnreachable.Store(false)
		advanceTime(maxRetryDelay + time.Second)
		_, err = f.store.Stat(100)
		require.ErrorIs(t, err, storage.ErrNotFound)
		require.Equal(t, 5, f.store.GetStats().FileCount)
	})
}

func TestScrubOutlastsALackOfDescriptors(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.saveFiles(0, 5)
		f.failCalls(vfs.OperationOpen, ".data", syscall.EMFILE)
		advanceTime(firstScrubDelay + time.Second)
		f.memory.SetHook(nil)
		advanceTime(maxRetryDelay + time.Second)
		require.Zero(t, testutil.ToFloat64(f.service.metrics.scrubFailures))
		require.InDelta(t, 1, testutil.ToFloat64(f.service.metrics.scrubPasses), 0)
	})
}
