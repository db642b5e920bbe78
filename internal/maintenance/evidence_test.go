package maintenance

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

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
