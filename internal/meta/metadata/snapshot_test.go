package metadata_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestSnapshotWritesOnlyChangedVolumes(t *testing.T) {
	c := newCluster(t)
	second := c.CreateVolume(volumeSize, 1, 2, 3)
	keys := c.Save(second, 2)
	require.NoError(t, c.CaptureChanges().WriteTo(make(records)))

	c.Delete(second, keys[0])
	written := make(records)
	require.NoError(t, c.CaptureChanges().WriteTo(written))
	require.Equal(t, []uint64{0, 4<<32 | uint64(second)}, slices.Sorted(maps.Keys(written)), "a delete does not rewrite the bitmaps")

	c.ReportSize(second, 1, 0)
	clear(written)
	require.NoError(t, c.CaptureChanges().WriteTo(written))
	require.Contains(t, written, 2<<32|uint64(second))
	require.NotContains(t, written, 3<<32|uint64(second), "a report does not rewrite the bitmaps")
}

func TestSnapshotDeletesDroppedVolume(t *testing.T) {
	c := newCluster(t)
	snapshot := make(records)
	keys := c.Save(1, 1)
	c.Seal(1)
	require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
	c.Delete(1, keys...)
	c.Change(1, metadata.VolumeChange_DROP, 0)
	require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
	require.Contains(t, snapshot, uint64(3<<32|1))
	require.Contains(t, snapshot, uint64(4<<32|1))
	c.Finalize()
	require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
	require.NotContains(t, snapshot, uint64(3<<32|1))
	require.NotContains(t, snapshot, uint64(4<<32|1))
}

// Deletes arrive before and after each capture, and fill several TombstonesRecords.
func TestSnapshotKeepsEveryTombstone(t *testing.T) {
	for _, deletesPerStep := range []int{1, 7, 31, 32, 63, 64, 100} {
		c := newCluster(t)
		snapshot := make(records)
		keys := c.Save(1, 400)
		for ; len(keys) >= 2*deletesPerStep; keys = keys[2*deletesPerStep:] {
			c.Delete(1, keys[:deletesPerStep]...)
			changes := c.CaptureChanges()
			c.Delete(1, keys[deletesPerStep:2*deletesPerStep]...)
			require.NoError(t, changes.WriteTo(snapshot))

			expected, expectedTotals := dumpState(t, c.State), c.Totals()
			snapshot.restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
			require.Equal(t, expected, dumpState(t, c.State), "%d deletes per step, %d keys left", deletesPerStep, len(keys))
			require.Equal(t, expectedTotals, c.Totals())
		}
	}
}

func TestSnapshotFormatVersions(t *testing.T) {
	putVersion := func(version uint32) error {
		record, err := (&metadata.ClusterRecord{FormatVersion: version}).MarshalVT()
		require.NoError(t, err)
		return metadata.New(1).NewRestorer().Put(0, record)
	}
	require.NoError(t, putVersion(3))
	require.NoError(t, putVersion(4))
	require.NoError(t, putVersion(5))
	require.NoError(t, putVersion(6))
	require.NoError(t, putVersion(7))
	require.ErrorContains(t, putVersion(8), "format version is 8, but this binary reads versions 3 to 7")
}

// FuzzRestore checks that a record is refused, or else restored to a state whose
// own snapshot is a fixed point.
func FuzzRestore(f *testing.F) {
	for key, value := range dumpState(f, generateLog(1, 200).state) {
		f.Add(key, value)
	}
	f.Add(uint64(4<<32|1), []byte{0x0a, 2, 5, 70})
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

func TestRestoredStateIdentifiesServers(t *testing.T) {
	c := newCluster(t)
	dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.EqualValues(t, 2, c.Restart(2, false).ID, "by its disk")
	require.EqualValues(t, 3, c.Restart(3, true).ID, "by its address")
}
