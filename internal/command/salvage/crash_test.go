package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// The disk of such a crash equals one that has lost further files.
func TestReplicaOfACrashBeforeTheFirstCheckpointIsExportedAndIncomplete(t *testing.T) {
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
	f.requireRecords("incomplete 0", "saved 1 first")
}
