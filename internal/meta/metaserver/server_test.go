package metaserver

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestConcurrentAssignsNeverRepeatAKey(t *testing.T) {
	c := startTestCluster(t, 4)
	responses := make([][]*protocol.AssignResponse, 6)
	batchCounts := []uint32{1, 1, 1, 7, 255, 2}
	var group sync.WaitGroup
	for worker, batchCount := range batchCounts {
		group.Go(func() {
			request := &protocol.AssignRequest{IdCount: 300, BatchCount: batchCount}
			for len(responses[worker]) < 40 && t.Context().Err() == nil {
				if response, err := protocol.Assign.Call(t.Context(), c.nodes[worker%3].client, request); err == nil {
					responses[worker] = append(responses[worker], response)
				}
			}
		})
	}
	group.Wait()
	assigned := make(map[uint64]bool)
	for worker, batchCount := range batchCounts {
		for _, response := range responses[worker] {
			require.NotEmpty(t, response.Runs)
			for _, run := range response.Runs {
				volume := c.nodes[worker%3].state.Volume(run.Volume)
				require.Equal(t, fileid.NewSigner(volume.ID, volume.Secret[:]).Sign(run.FirstKey, uint8(batchCount)).MAC, run.Macs[0])
				for offset := range uint32(len(run.Macs)) * batchCount {
					file := protocol.PackFile(run.Volume, run.FirstKey+offset)
					if assigned[file] {
						t.Fatalf("key %d of volume %d was assigned twice", run.FirstKey+offset, run.Volume)
					}
					assigned[file] = true
				}
			}
		}
	}
}

// Each step uses another node than the step before, and does not wait for it.
func TestEveryNodeSeesAcknowledgedWrites(t *testing.T) {
	c := startTestCluster(t, 3)
	for round := range 30 {
		first, second, third := round%3, (round+1)%3, (round+2)%3
		id := c.assignFile(first)
		path := "/dir/lookup?fileId=" + id.String()
		require.Equal(t, http.StatusNotFound, c.send(second, http.MethodGet, path).Status)
		cursor := call(c, first, protocol.Sync, &protocol.SyncRequest{Server: 1}).Cursor

		require.Equal(t, metadata.Saved, c.commitFile(third, id))
		require.Equal(t, http.StatusOK, c.send(first, http.MethodGet, path).Status)
		require.Len(t, call(c, third, protocol.Lookup, &protocol.LookupRequest{FileId: id.String()}).Locations, 3)
		record := call(c, second, protocol.LookupFiles, &protocol.LookupFilesRequest{Files: packFile(id)}).Records[0]
		require.Len(t, record.Holders, 2)

		call(c, first, protocol.Delete, newDeleteRequest(id))
		_, err := protocol.Lookup.Call(t.Context(), c.nodes[third].client, &protocol.LookupRequest{FileId: id.String()})
		require.Contains(t, []rpc.Code{rpc.NotFound, rpc.Unavailable}, rpc.CodeOf(err))
		changes := call(c, second, protocol.Sync, &protocol.SyncRequest{Server: 1, Cursor: cursor})
		require.Contains(t, append(changes.Tombstones, changes.PendingDeletes...), packFile(id)[0])
		require.Equal(t, http.StatusNotFound, c.send(third, http.MethodGet, path).Status)
	}
}

func TestCommitAfterDeleteIsRefusedAtEveryNode(t *testing.T) {
	c := startTestCluster(t, 3)
	for round := range 30 {
		id := c.assignFile(0)
		call(c, round%3, protocol.Delete, newDeleteRequest(id))
		require.Equal(t, metadata.Deleted, c.commitFile((round+1)%3, id))
	}
}

func TestSealedVolumeConfirmsOnlySavedFiles(t *testing.T) {
	c := startTestCluster(t, 3)
	run := call(c, 0, protocol.Assign, &protocol.AssignRequest{IdCount: 2}).Runs[0]
	saved := fileid.ID{Volume: run.Volume, BaseKey: run.FirstKey, BatchCount: 1, MAC: run.Macs[0]}
	late := fileid.ID{Volume: run.Volume, BaseKey: run.FirstKey + 1}
	require.Equal(t, metadata.Saved, c.commitFile(1, saved))
	c.changeVolume(run.Volume, metadata.VolumeChange_SEAL)
	require.Equal(t, metadata.Saved, c.commitFile(2, saved))
	require.Equal(t, protocol.FileState_FILE_STATE_SEALED, c.commitFile(2, late))
	for range 20 {
		require.NotEqual(t, run.Volume, c.assignFile(0).Volume)
	}

	// The controller drops the volume once its last file is deleted, and no replica has an uncommitted one.
	c.servers[0].statuses.Store(&[]*protocol.ReplicaStatus{
		{Volume: run.Volume, Replica: 1}, {Volume: run.Volume, Replica: 2}, {Volume: run.Volume, Replica: 3},
	})
	call(c, 1, protocol.Delete, newDeleteRequest(saved))
	c.waitUntil("the volume is dropped", func() bool { return call(c, 2, protocol.Lookup, &protocol.LookupRequest{Volume: run.Volume}).Dropped })
	for method, expected := range map[string]int{http.MethodGet: 404, http.MethodDelete: 202} {
		require.Equal(t, expected, c.send(1, method, "/"+saved.String()).Status, method)
	}
	// As in send, only a transient 503 is repeated.
	var reply testReply
	c.waitUntil("the upload is answered", func() bool {
		reply = c.sendOnce(1, http.MethodPut, "/"+saved.String())
		return reply.Status != http.StatusServiceUnavailable || strings.Contains(reply.Error, rpc.SealedMarker)
	})
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	require.Contains(t, reply.Error, "was dropped: "+rpc.SealedMarker)
	require.Equal(t, metadata.Deleted, c.commitFile(0, saved))
}

func TestKeyThatWasNeverGrantedIsRefused(t *testing.T) {
	c := startTestCluster(t, 3)
	id := c.assignFile(0)
	id.BaseKey = fileid.KeyLimit - 1
	var commitErr, deleteErr error
	c.waitUntil("both calls are answered", func() bool {
		_, commitErr = protocol.Commit.Call(t.Context(), c.nodes[1].client, newCommitRequest(id))
		_, deleteErr = protocol.Delete.Call(t.Context(), c.nodes[1].client, newDeleteRequest(id))
		return rpc.CodeOf(commitErr) != rpc.Unavailable && rpc.CodeOf(deleteErr) != rpc.Unavailable
	})
	require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(commitErr))
	require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(deleteErr))
	require.Equal(t, metadata.NotSaved, c.nodes[1].state.FileState(id.Volume, id.Key()))
}

func TestMinorityRefusesRequests(t *testing.T) {
	c := startTestCluster(t, 3)
	id := c.assignFile(0)
	c.nodes[2].stop()
	require.Equal(t, metadata.Saved, c.commitFile(0, id))
	c.nodes[1].stop()
	for _, path := range []string{"/dir/assign", "/dir/lookup?volumeId=1", "/dir/lookup?volumeId=999", "/cluster/healthz"} {
		reply := c.sendOnce(0, http.MethodGet, path)
		require.Equal(t, http.StatusServiceUnavailable, reply.Status, path)
		require.Equal(t, "1", reply.Header.Get("Retry-After"))
	}
	_, err := protocol.Delete.Call(t.Context(), c.nodes[0].client, newDeleteRequest(id))
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
	require.Equal(t, http.StatusOK, c.sendOnce(0, http.MethodGet, "/cluster/status").Status)
	require.Len(t, call(c, 0, protocol.Members, &protocol.Empty{}).Members, 3)
}

func TestAssignAvoidsASilentServerUntilItReturns(t *testing.T) {
	c := startTestCluster(t, 4)
	isAssigned := func(address string) bool {
		for range 20 {
			reply := c.send(0, http.MethodGet, "/dir/assign")
			if slices.ContainsFunc(append(reply.Replicas, reply.Location), func(l httpapi.Location) bool { return l.URL == address }) {
				return true
			}
		}
		return false
	}
	index := slices.IndexFunc(c.servers, func(server *fakeVolumeServer) bool { return isAssigned(server.request.Location.Address) })
	silent := c.servers[index]
	silent.isSilent.Store(true)
	c.waitUntil("assigns avoid the server", func() bool { return !isAssigned(silent.request.Location.Address) })
	silent.isSilent.Store(false)
	c.waitUntil("assigns use the server", func() bool { return isAssigned(silent.request.Location.Address) })
}

func TestHeartbeatOfAnEarlierProcessIsRefused(t *testing.T) {
	c := startTestCluster(t, 1)
	server := c.servers[0]
	request := &protocol.RegisterRequest{Location: server.request.Location, ObservedIndex: server.Registration, Disks: server.request.Disks, ProcessId: []byte("second")}
	request.MaxClusterVersion = server.request.MaxClusterVersion
	require.Equal(t, server.Server, call(c, 0, protocol.Register, request).Server)
	_, err := protocol.Heartbeat.Call(t.Context(), c.nodes[0].client, &protocol.HeartbeatRequest{Server: server.Server, Registration: server.Registration})
	require.Equal(t, rpc.Conflict, rpc.CodeOf(err))
}

func TestAssignWithoutVolumeServersIsRetryable(t *testing.T) {
	reply := startTestCluster(t, 0).sendOnce(0, http.MethodGet, "/dir/assign")
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
}

func TestHTTPForms(t *testing.T) {
	c := startTestCluster(t, 3)
	assigned := c.send(0, http.MethodPost, "/dir/assign?count=5&pretty=y&replication=002")
	require.Equal(t, 5, assigned.Count)
	require.Equal(t, "public-"+assigned.URL, assigned.PublicURL)
	require.Len(t, assigned.Replicas, 2)
	require.NotContains(t, assigned.Replicas, assigned.Location)
	require.WithinDuration(t, time.Now().Add(time.Minute), time.Unix(assigned.ExpiresAt, 0), testTimeout)
	require.Equal(t, assigned.FileIDs[0], assigned.FileID)
	id, err := fileid.Parse(assigned.FileIDs[4])
	require.NoError(t, err)
	require.Equal(t, metadata.Saved, c.commitFile(0, id))
	forged := id
	forged.MAC++

	volume := fmt.Sprint(id.Volume)
	lookup := c.send(1, http.MethodGet, "/dir/lookup?volumeId="+assigned.FileID)
	require.Equal(t, volume, lookup.VolumeOrFileID)
	require.ElementsMatch(t, append(assigned.Replicas, assigned.Location), lookup.Locations)
	redirect := c.send(1, http.MethodPut, "/"+id.String()+".jpg?dl=true")
	require.Equal(t, http.StatusTemporaryRedirect, redirect.Status)
	require.Equal(t, "http://"+lookup.Locations[0].PublicURL+"/"+id.String()+".jpg?dl=true", redirect.Header.Get("Location"))

	for _, testCase := range []struct {
		method, path string
		status       int
		cause        string
	}{
		{"GET", "/dir/assign?count=0", 200, ""},
		{"GET", "/dir/assign?count=255", 200, ""},
		{"GET", "/dir/assign?count=256", 400, "count 256"},
		{"GET", "/dir/assign?count=abc", 400, "count"},
		{"GET", "/dir/assign?ttl=3m", 200, ""},
		{"GET", "/dir/assign?ttl=3x", 400, "ttl"},
		{"GET", "/dir/assign?collection=pics", 400, "collection"},
		{"GET", "/dir/assign?replication=001", 400, "replication"},
		{"DELETE", "/dir/assign", 405, "DELETE"},
		{"GET", "/dir/lookup?volumeId=" + volume, 200, ""},
		{"GET", "/dir/lookup?volumeId=99999", 404, "99999 not found"},
		{"GET", "/dir/lookup?volumeId=0", 404, "not found"},
		{"GET", "/dir/lookup?volumeId=abc", 404, "abc"},
		{"GET", "/dir/lookup", 404, "volumeId"},
		{"GET", "/dir/lookup?volumeId=1&collection=pics", 200, ""},
		{"GET", "/dir/lookup?fileId=" + id.String(), 200, ""},
		{"GET", "/dir/lookup?fileId=" + assigned.FileID, 404, "never saved"},
		{"GET", "/dir/lookup?fileId=" + forged.String(), 404, "never issued"},
		{"GET", "/dir/lookup?fileId=1,zz", 400, "malformed"},
		{"GET", "/99999,000000010000000000000000", 404, "not found"},
		{"GET", "/1,zz", 400, "malformed"},
		{"GET", "/vol/grow", 404, "/vol/grow"},
		{"GET", "/dir/status", 200, ""},
		{"GET", "/cluster/healthz", 200, ""},
	} {
		reply := c.send(2, testCase.method, testCase.path)
		require.Equal(t, testCase.status, reply.Status, "%s %s: %s", testCase.method, testCase.path, reply.Error)
		require.Contains(t, reply.Error, testCase.cause)
	}
}

func newDeleteRequest(id fileid.ID) *protocol.DeleteRequest {
	return &protocol.DeleteRequest{Files: packFile(id), Coordinators: []*protocol.DeleteCoordinator{{Replica: 1}}}
}
