package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func putAt(replica *oldvolume.Volume, content string, appendedAt time.Time) {
	replica.Put(oldvolume.File{Key: 2, Cookie: 2, Content: []byte(content), AppendedAt: appendedAt})
}

// replaceReplica overwrites the files of one replica with those of another.
func (v *replicatedVolume) replaceReplica(targetIndex, sourceIndex int) {
	for _, extension := range []string{".dat", ".idx"} {
		content, err := os.ReadFile(v.replicas[sourceIndex].BasePath + extension)
		require.NoError(v.t, err)
		require.NoError(v.t, os.WriteFile(v.replicas[targetIndex].BasePath+extension, content, 0o644))
	}
}

// requireFilesOfReplica compares the map with a new import of one replica.
func (v *replicatedVolume) requireFilesOfReplica(index int) {
	v.t.Helper()
	actual := v.describeFiles()
	v.clearMap()
	v.runPass(index)
	require.Equal(v.t, v.describeFiles(), actual)
}

func TestOverwriteSoonAfterARebuiltIndexIsImported(t *testing.T) {
	v := createVolume(t, 2, func(_ int, replica *oldvolume.Volume) {
		putFile(replica, 1, "first")
		replica.Delete(1)
		putFile(replica, 1, "second")
		putFile(replica, 1, "third")
	})
	v.runPass(0)
	v.replicas[0].RebuildIndex()
	putFile(v.replicas[0], 1, "last")
	require.Zero(t, v.runPass(0).RefusedCount)
	v.requireFilesOfReplica(0)
}

func TestFailedDeleteOfAReplacedReplicaHidesNoOverwrite(t *testing.T) {
	v := createVolume(t, 1, putOneFile)
	v.replicas[0].Delete(1)
	v.runPass(0)
	putFile(v.replicas[1], 1, "last")
	v.replaceReplica(0, 1)
	v.runPass(1)
	v.runPass(0) // A read-only replica has changed, so the other needs another pass.
	require.Equal(t, 2, v.runPass(1).FinalCopyCount)
	v.requireFilesOfReplica(1)
}

func TestRequestOfAllReplicasIsAppliedAfterAClockStep(t *testing.T) {
	for _, request := range []string{"overwrite", "delete"} {
		t.Run(request, func(t *testing.T) {
			v := createVolume(t, 2, func(_ int, replica *oldvolume.Volume) { putAt(replica, "first", time.Now().Add(time.Hour)) })
			v.runUntilComplete(0)
			for index, replica := range v.replicas {
				if replica.Vacuum(); request == "delete" {
					replica.Delete(2)
				} else {
					putAt(replica, "last", time.Now())
				}
				require.Zero(t, v.runPass(index).RefusedCount)
			}
			v.requireFilesOfReplica(0)
		})
	}
}

func TestOutdatedReplicaWithAFastClockUndoesNoDelete(t *testing.T) {
	v := createVolume(t, 1, func(index int, replica *oldvolume.Volume) {
		putAt(replica, "deleted", time.Now().Add(time.Duration(index)*time.Hour))
	})
	v.replicas[0].Delete(2)
	v.runPass(0)
	result := v.runPass(1)
	require.Empty(t, v.describeFiles())
	require.Equal(t, 1, result.RefusedCount)
}

func TestImportedFileThatNoReplicaHasIsRefused(t *testing.T) {
	v := createVolume(t, 1, putOneFile)
	putFile(v.replicas[0], 2, "failed upload")
	v.runPass(0)
	v.replaceReplica(0, 1)
	v.runPass(0)
	result := v.runPass(1)
	require.Equal(t, []int{1, 0}, []int{result.RefusedCount, result.FinalCopyCount})
}

func TestVacuumedDeleteOfAFileThatOneReplicaHadIsApplied(t *testing.T) {
	v := createVolume(t, 1, putOneFile)
	putFile(v.replicas[0], 2, "failed upload")
	v.runPass(0)
	v.runPass(1)
	v.replicas[0].Delete(2)
	v.replicas[0].Vacuum()
	require.Zero(t, v.runPass(0).RefusedCount)
	v.requireFilesOfReplica(0)
}

func TestVacuumedDeleteOfTheOnlyImportedDirectoryIsApplied(t *testing.T) {
	for secondID, expectedCounts := range map[string][]int{"first": {1, 0}, "other": {0, 1}} {
		v := createVolume(t, 2, putOneFile)
		path := filepath.Join(filepath.Dir(v.replicas[0].BasePath), "vol_dir.uuid")
		require.NoError(t, os.WriteFile(path, []byte("first"), 0o644))
		putFile(v.replicas[0], 2, "deleted")
		v.runPass(0)
		v.replicas[0].Delete(2)
		v.replicas[0].Vacuum()
		require.NoError(t, os.WriteFile(path, []byte(secondID), 0o644))
		require.Equal(t, expectedCounts, []int{v.runPass(0).DeletedCount, v.runForcedPass(0).RefusedCount}, secondID)
	}
}

func TestLoweredReplicationLetsNoSingleReplicaDeleteAFile(t *testing.T) {
	v := createVolume(t, 2, func(index int, replica *oldvolume.Volume) {
		if putFile(replica, 2, "later"); index < 2 {
			putFile(replica, 1, "lost by one replica")
		} else {
			replica.Vacuum()
		}
		replica.ConfigureReplication("000")
	})
	for firstIndex := range v.replicas {
		v.clearMap()
		for step := range 2 * len(v.replicas) {
			v.runPass((firstIndex + step) % len(v.replicas))
		}
		require.Len(t, v.describeFiles(), 2, "first replica %d", firstIndex)
	}
}

func TestAnotherClusterWithOneEqualFileIsRefused(t *testing.T) {
	v := createVolume(t, 0, func(index int, replica *oldvolume.Volume) {
		for key := range 3 {
			replica.Put(oldvolume.File{Key: uint64(key + 1), Cookie: uint32(index + 1), Content: []byte{byte(index * key)}})
		}
	})
	v.replicas[1].Delete(3)
	v.runPass(0)
	require.Equal(t, StateRefused, v.runPass(1).State)
	v.requireFilesOfReplica(0)
}

func TestChangeOfTheOldServersEndsNoRefusal(t *testing.T) {
	var movingServer atomic.Value
	master := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"volumeOrFileId": "1", "locations": [{"url": %q}, {"url": "c:8080"}]}`, movingServer.Load())
	}))
	defer master.Close()
	v := createVolume(t, 1, func(index int, replica *oldvolume.Volume) {
		if putFile(replica, 3, "deleted"); index == 0 {
			replica.Vacuum()
		}
	})
	v.settings.OldMasters = []string{master.URL}
	movingServer.Store("a:8080")
	v.runPass(0)
	require.NoError(t, os.Remove(v.replicas[1].BasePath+".vif")) // A writable replica keeps the volume unverified.
	v.runPass(1)
	v.replicas[1].Delete(3)
	v.replicas[1].Vacuum()
	for _, server := range []string{"b:8080", "a:8080"} {
		movingServer.Store(server)
		v.runPass(0)
		require.Equal(t, 1, v.runPass(1).RefusedCount, server)
	}
}

func TestEarlierTombstoneOfARebuiltIndexDeletesNoFile(t *testing.T) {
	v := createVolume(t, 0, func(_ int, replica *oldvolume.Volume) {
		putFile(replica, 1, "first")
		replica.Delete(1)
		putFile(replica, 1, "last")
	})
	path := v.replicas[0].BasePath + ".idx"
	index, err := os.ReadFile(path)
	require.NoError(t, err)
	// "weed fix" writes the last upload of a key, and then its last delete.
	require.NoError(t, os.WriteFile(path, append(index[32:], index[16:32]...), 0o644))
	v.runPass(0)
	v.requireFilesOfReplica(1)
}
