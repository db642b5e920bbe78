package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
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
	v.runPass(0)
	result := v.runPass(1)
	require.NotEqual(t, StateRefused, result.State)
	knownbug.ExpectFailure(t, "An import can undo a delete that one of two old replicas has lost", func(t require.TestingT) {
		require.Equal(t, 1, result.RefusedCount)
	})
}
