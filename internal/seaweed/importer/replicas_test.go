package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func putOneFile(_ int, replica *oldvolume.Volume) { putFile(replica, 1, "content") }

func TestConfiguredReplicationOverridesTheSuperblock(t *testing.T) {
	v := createVolume(t, 1, putOneFile)
	for digits, copyCount := range map[string]int{"000": 1, "011": 3, "": 2} {
		v.replicas[0].ConfigureReplication(digits)
		require.Equal(t, copyCount, v.runPass(0).CopyCount, digits)
	}
}

func TestRenamedHostCountsOnce(t *testing.T) {
	v := createVolume(t, 2, putOneFile)
	v.runPass(0)
	v.hosts[0] = "renamed"
	require.Equal(t, 1, v.runPass(0).FinalCopyCount)
}

func TestReplicaOnAnotherDiskCountsOnce(t *testing.T) {
	v := createVolume(t, 2, putOneFile)
	v.hosts[1] = v.hosts[0]
	v.runPass(0)
	require.NoError(t, os.Remove(v.replicas[0].BasePath+".dat"))
	require.Equal(t, 1, v.runPass(1).FinalCopyCount)
}

func TestLastOfTheDisksThatAreMountedInTurnDeletesNoFile(t *testing.T) {
	v := createVolume(t, 2, func(index int, replica *oldvolume.Volume) {
		if putOneFile(index, replica); index < 2 {
			putFile(replica, 2, "lost by one replica")
		} else {
			replica.Vacuum()
		}
	})
	v.hosts = []string{"a", "a", "a"}
	for index, replica := range v.replicas[:2] {
		v.runPass(index)
		require.NoError(t, os.Remove(replica.BasePath+".dat"))
	}
	require.Equal(t, 1, v.runForcedPass(2).RefusedCount)
	require.Len(t, v.describeFiles(), 2)
}

func TestReplicaOnAnotherServerCountsOnce(t *testing.T) {
	var movingServer atomic.Value
	master := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"volumeOrFileId": "1", "locations": [{"url": %q}, {"url": "c:8080"}]}`, movingServer.Load())
	}))
	defer master.Close()
	v := createVolume(t, 1, putOneFile)
	v.settings.OldMasters = []string{master.URL}
	for index, server := range []string{"a:8080", "b:8080"} {
		movingServer.Store(server)
		require.Equal(t, 1, v.runPass(index).FinalCopyCount)
	}
	require.Equal(t, 2, v.runPass(2).FinalCopyCount)
}
