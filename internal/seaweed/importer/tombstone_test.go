package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func TestDeleteDuringAVacuumDeletesTheImportedFile(t *testing.T) {
	v := createVolume(t, 0, func(_ int, replica *oldvolume.Volume) {
		putFile(replica, 1, "kept")
		putFile(replica, 2, "deleted")
	})
	v.runPass(0)
	v.replicas[0].DeleteDuringVacuum(2)
	require.Equal(t, 1, v.runPass(0).DeletedCount)
	require.Len(t, v.describeFiles(), 1)
	require.Contains(t, v.describeFiles(), uint64(1))
}

func TestVacuumedDeleteOfOneOfTwoReplicasIsRefusedAtEqualRevisions(t *testing.T) {
	v := createVolume(t, 1, func(index int, replica *oldvolume.Volume) {
		putFile(replica, 1, "kept")
		if putFile(replica, 2, "deleted"); index == 0 {
			replica.Vacuum()
		}
	})
	require.Len(t, v.runUntilComplete(0), 2)
	v.replicas[1].Delete(2)
	v.replicas[1].Vacuum()
	v.runPass(1)
	require.False(t, v.isComplete)
	v.runPass(0)
	result := v.runPass(1)
	require.NotEqual(t, StateRefused, result.State)
	require.Equal(t, 1, result.RefusedCount)
	require.Equal(t, 1, v.runPass(1).RefusedCount, "in the next pass")

	v.replicas[0].Vacuum()
	v.runPass(0)
	require.Equal(t, 1, v.runPass(1).RefusedCount, "a vacuum of the replica that has the file proves nothing")
	require.Len(t, v.describeFiles(), 2)
}

func TestTombstonesOfAnotherClusterDeleteNoFile(t *testing.T) {
	for _, fileCount := range []uint64{1, 3} {
		v := createVolume(t, 0, func(index int, replica *oldvolume.Volume) {
			for key := range fileCount {
				replica.Put(oldvolume.File{Key: key + 1, Cookie: uint32(index + 1), Content: []byte{byte(index)}})
				if index == 1 {
					replica.Delete(key + 1)
				}
			}
		})
		v.runPass(0)
		require.Equal(t, StateRefused, v.runPass(1).State, "%d files", fileCount)
		require.Len(t, v.describeFiles(), int(fileCount))
	}
}
