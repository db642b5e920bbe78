package importer

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// listReplacedServer makes a master list the servers a and b, and c in place of a once replace is called.
func (v *replicatedVolume) listReplacedServer() (replace func()) {
	var server atomic.Value
	server.Store("a:8080")
	master := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"volumeOrFileId": "1", "locations": [{"url": %q}, {"url": "b:8080"}]}`, server.Load())
	}))
	v.t.Cleanup(master.Close)
	v.settings.OldMasters = []string{master.URL}
	return func() { server.Store("c:8080") }
}

func TestVacuumBeforeAnUploadDoesNotExplainItsAbsence(t *testing.T) {
	v := createVolume(t, 1, putOneFile)
	for index := range v.replicas { // These are writable.
		v.replicas[index] = oldvolume.Create(t, t.TempDir(), 1, oldvolume.Options{Replication: 1})
		putOneFile(index, v.replicas[index])
	}
	replace := v.listReplacedServer()
	v.runPass(0)
	v.runPass(1)
	for _, replica := range v.replicas {
		replica.Vacuum()
	}
	putFile(v.replicas[0], 2, "lost by the other replica")
	v.runPass(0)
	v.runPass(1)
	replace()
	v.runPass(1)
	require.Equal(t, 1, v.runForcedPass(2).RefusedCount)
	require.Len(t, v.describeFiles(), 2)
}

func TestVacuumOfOutdatedReplicasUndoesNoImportedRequest(t *testing.T) {
	v := createVolume(t, 1, func(_ int, replica *oldvolume.Volume) {
		putFile(replica, 1, "overwritten")
		putFile(replica, 2, "deleted")
	})
	replace := v.listReplacedServer()
	putFile(v.replicas[0], 1, "second")
	v.replicas[0].Delete(2)
	v.runPass(0)
	expected := v.describeFiles()
	replace()
	v.replicas[1].Vacuum()
	v.replicas[2].Vacuum()
	v.runPass(1)
	require.Equal(t, 2, v.runPass(2).RefusedCount)
	require.Equal(t, expected, v.describeFiles())
}

// killedSession keeps only the progress of a checkpoint.
type killedSession struct{ session }

func (killedSession) Commit(context.Context, importclient.CommitOptions) error { return nil }

func TestKilledPassHidesNoConflict(t *testing.T) {
	v := createVolume(t, 1, func(index int, replica *oldvolume.Volume) {
		if putFile(replica, 2, "kept"); index == 0 {
			putFile(replica, 1, "deleted")
		}
		replica.Vacuum()
	})
	v.runPass(1)
	intact := v.session
	v.session = killedSession{intact}
	v.runPass(0)
	v.session = intact
	v.runPass(0)
	require.False(t, v.isComplete)
	require.Equal(t, 1, v.runPass(1).RefusedCount)
}
