package importer

import (
	"encoding/json"
	"hash/crc32"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// createConflicts returns a volume of two replicas. The second has a fast clock, and has lost a delete and an overwrite.
func createConflicts(t *testing.T) *replicatedVolume {
	return createVolume(t, 1, func(index int, replica *oldvolume.Volume) {
		putFile(replica, 1, "deleted")
		putFile(replica, 3, "kept")
		if putAt(replica, "first", time.Now().Add(time.Duration(index)*time.Hour)); index == 0 {
			replica.Delete(1)
			putAt(replica, "last", time.Now())
		}
		replica.Vacuum()
	})
}

func TestRequestThatOneReplicaHasLostIsKept(t *testing.T) {
	for firstIndex := range 2 {
		v := createConflicts(t)
		v.runPass(firstIndex)
		require.Equal(t, 2, v.runPass(1-firstIndex).RefusedCount)
		require.False(t, v.isComplete)

		v.listLiveKeys(3)
		require.Equal(t, 1, v.runPass(firstIndex).RefusedCount, "the list decides no content")
		v.options = Options{PreferredReplicas: []string{"a"}}
		require.Zero(t, v.runPass(firstIndex).RefusedCount)
		require.Equal(t, firstIndex == 0, v.isComplete, "only the preferred replica has the content")

		v.options = Options{}
		for index := range 2 {
			require.Zero(t, v.runPass(index).RefusedCount, "a decision outlasts its flag")
			require.True(t, v.isComplete)
		}
		require.NotContains(t, v.describeFiles(), uint64(1))
		held, _ := v.session.Find(2)
		require.Equal(t, crc32.Checksum([]byte("last"), castagnoli), decodeStamp(held.Stamp).Checksum)
	}
}

func TestFlagsDecideOnlyWhatTheyName(t *testing.T) {
	v := createConflicts(t)
	directory, err := filepath.EvalSymlinks(filepath.Dir(v.replicas[0].BasePath))
	require.NoError(t, err)
	v.runPass(0)
	v.options = Options{LiveIDs: LiveIDs{2: {{Volume: 2, Key: 3}}}, PreferredReplicas: []string{"other", "b:" + directory, "a:" + directory[:len(directory)-1]}}
	require.Equal(t, 2, v.runPass(1).RefusedCount)
	v.options.PreferredReplicas = []string{"a:" + directory + "/"}
	require.Equal(t, 1, v.runPass(1).RefusedCount, "a preferred replica deletes no file")
	v.listLiveKeys(1)
	require.Zero(t, v.runPass(1).RefusedCount)
	require.Len(t, v.describeFiles(), 3, "an unlisted file that all replicas have stays")
}

func TestFailedUploadIsRefusedOnlyAfterAVacuum(t *testing.T) {
	for firstIndex := range 3 {
		v := createVolume(t, 2, putOneFile)
		putFile(v.replicas[0], 2, "failed upload")
		require.Len(t, v.runUntilComplete(firstIndex), 2)
		v.clearMap()
		v.replicas[1].Vacuum()
		require.Nil(t, v.runUntilComplete(firstIndex))
		v.listLiveKeys(1)
		require.Len(t, v.runUntilComplete(firstIndex), 1)
	}
}

func TestConflictingFileOfALateReplicaIsNotServed(t *testing.T) {
	v := createConflicts(t)
	v.runPass(0)
	v.session = switchedSession{v.session}
	require.Equal(t, 2, v.runPass(1).RefusedCount)
	require.NotContains(t, v.describeFiles(), uint64(1))
	v.listLiveKeys(1)
	require.Equal(t, 1, v.runPass(1).RefusedCount)
	require.Contains(t, v.describeFiles(), uint64(1))
}

func TestPassesOfAnEarlierReleaseAreRepeated(t *testing.T) {
	v := createConflicts(t)
	v.runPass(0)
	v.runPass(1)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(v.session.Progress(), &fields))
	delete(fields, "differences")
	progress, err := json.Marshal(fields)
	require.NoError(t, err)
	v.session.SetProgress(progress)
	v.runPass(0)
	require.False(t, v.isComplete)
	require.Equal(t, 2, v.runPass(1).RefusedCount)
}

func TestFailedRequestsHideNoLostOneWithoutAVacuum(t *testing.T) {
	for firstIndex := range 2 {
		v := createVolume(t, 1, func(index int, replica *oldvolume.Volume) {
			if putAt(replica, "first", time.Now()); index == 0 {
				putAt(replica, "acknowledged", time.Now())
			} else {
				putAt(replica, "failed", time.Now().Add(time.Hour))
				putAt(replica, "failed again", time.Now().Add(time.Hour))
			}
		})
		require.Nil(t, v.runUntilComplete(firstIndex))
		v.options = Options{PreferredReplicas: []string{"a"}}
		require.Len(t, v.runUntilComplete(firstIndex), 1)
		held, _ := v.session.Find(2)
		require.Equal(t, crc32.Checksum([]byte("acknowledged"), castagnoli), decodeStamp(held.Stamp).Checksum)
	}
}
