package metadata_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/metadata"
)

func TestSnapshotWritesOnlyChangedVolumes(t *testing.T) {
	c := newCluster(t)
	second := c.CreateVolume(volumeSize, 1, 2, 3)
	keys := c.Save(second, 2)
	require.NoError(t, c.CaptureChanges().WriteTo(make(records)))

	c.Delete(second, keys[0])
	written := make(records)
	require.NoError(t, c.CaptureChanges().WriteTo(written))
	require.Equal(t, []uint64{0, 3<<32 | uint64(second)}, slices.Sorted(maps.Keys(written)))

	c.ReportSize(second, 1, 0)
	clear(written)
	require.NoError(t, c.CaptureChanges().WriteTo(written))
	require.Contains(t, written, 2<<32|uint64(second))
	require.NotContains(t, written, 3<<32|uint64(second), "a report does not rewrite the bitmaps")
}

func TestSnapshotDeletesDroppedVolume(t *testing.T) {
	c := newCluster(t)
	snapshot := make(records)
	c.Delete(1, c.Save(1, 1)...)
	c.Seal(1)
	c.Change(1, metadata.VolumeChange_DROP, 0)
	require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
	require.Contains(t, snapshot, uint64(3<<32|1))
	c.Finalize()
	require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
	require.NotContains(t, snapshot, uint64(3<<32|1))
}

func TestNewerSnapshotIsRefused(t *testing.T) {
	record, err := (&metadata.ClusterRecord{FormatVersion: 3}).MarshalVT()
	require.NoError(t, err)
	require.ErrorContains(t, metadata.New(1).NewRestorer().Put(0, record), "format version is 3, but this binary reads version 2")
}

// FuzzRestore checks that a record is refused, or else restored to a state whose
// own snapshot is a fixed point.
func FuzzRestore(f *testing.F) {
	for key, value := range dumpState(f, generateLog(1, 200).state) {
		f.Add(key, value)
	}
	noCommands := maps.All(map[uint64][]byte{})
	f.Fuzz(func(t *testing.T, key uint64, value []byte) {
		state := metadata.New(randomWindow)
		restorer := state.NewRestorer()
		// Smaller ids keep the table directory small, and the fuzzer fast.
		if restorer.Put(key&^0xffff0000, value) != nil {
			return
		}
		restorer.Install(1, noCommands)
		snapshot := dumpState(t, state)
		snapshot.restore(t, state).Install(1, noCommands)
		require.Equal(t, snapshot, dumpState(t, state))
	})
}
