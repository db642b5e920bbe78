package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestReplicaOfACrashBeforeTheFirstCheckpointIsComplete(t *testing.T) {
	f := newFixture(t)
	var crashed *vfs.Memory
	f.addDisk(func(r testReplica) {
		r.saveFile(1, "first")
		require.NoError(t, r.catalog.WriteMarks())
		require.NoError(t, r.catalog.SyncNow(func() *history.Position { return nil }))
		crashed = f.system.Clone() // Closing the disk writes a checkpoint.
	})
	f.requireRecords("saved 1 first")

	crashed.Crash(vfs.DropUnsynced)
	f.system = crashed
	records, err := f.runSalvage("", nil)
	require.NoError(t, err)
	lines := summarizeRecords(records)
	require.Contains(t, lines, "saved 1 first")
	require.Subset(t, []string{"saved 1 first", "incomplete 0"}, lines)
	knownbug.ExpectFailure(t, "`smalti salvage` can exit with 1 although no file is missing", func(t require.TestingT) {
		require.NotContains(t, lines, "incomplete 0")
	})
}
