package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// The status reports the deletes of an open replica as erased if its GarbageBytes is 0.
func TestRefusedTombstonesDoNotHideGarbageAfterARestart(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	deleted := mustStore(t, r, 0, 40)
	keys := make([]uint32, 5000)
	for index := range keys {
		keys[index] = uint32(index)
	}
	memory.SetCapacity(0)
	r.disk.space.uncheckedBytes = 0 // The next reservation measures the disk.
	require.NoError(t, r.Delete(keys))
	require.Positive(t, r.GetStats().GarbageBytes)
	memory.SetCapacity(1 << 30)
	require.NoError(t, r.Disk().Close())

	r = openReplica(t, memory)
	require.NoError(t, r.Delete(keys)) // A server applies the volume's deletes before it reads the statistics.
	require.True(t, hasContent(t, memory, testDirectory, deleted))
	require.Positive(t, r.GetStats().GarbageBytes, "GarbageBytes omits a deleted file that the log has")

	require.NoError(t, r.Compact(t.Context(), nil))
	require.False(t, hasContent(t, memory, testDirectory, deleted))
	require.Zero(t, r.GetStats().GarbageBytes)
}
