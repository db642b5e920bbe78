package deletion

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

func newPeerProcedures() *rpc.Server {
	return rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
}

// newCallingService returns a service without replicas, which can call peers.
func newCallingService(t *testing.T) *Service {
	pool := rpc.NewPool(rpc.Dialer{})
	t.Cleanup(pool.Close)
	return New(replica.NewManager(replica.Config{
		Peers: pool, Version: new(version.Active), RPC: newPeerProcedures(),
		Session: metaclient.New(metaclient.Config{Location: new(protocol.Location), Peers: pool, Metrics: prometheus.NewRegistry()}),
	}), nil)
}

// sendTombstoneBacklog starts the tombstones of the files below fileCount at a peer that answers only afterwards.
func sendTombstoneBacklog(t *testing.T, fileCount, refusedFile uint64, refusalCode rpc.Code) (callCount int, failedFiles []uint64) {
	var calls atomic.Int32
	started := make(chan struct{})
	procedures := newPeerProcedures()
	protocol.PersistTombstones.Handle(procedures, func(_ context.Context, request *protocol.DeleteRequest) (*protocol.PersistResponse, error) {
		calls.Add(1)
		<-started
		if slices.Contains(request.Files, refusedFile) {
			return nil, rpc.Errorf(refusalCode, "file %d is refused", refusedFile)
		}
		return new(protocol.PersistResponse), nil
	})
	peer, service := httptest.NewServer(procedures), newCallingService(t)
	t.Cleanup(peer.Close)
	results := make([]chan tombstoneResult, fileCount)
	for file := range fileCount {
		results[file] = make(chan tombstoneResult, 1)
		service.queueTombstone(tombstoneTarget{address: peer.Listener.Addr().String()}, pendingTombstone{file, results[file]})
	}
	close(started)
	for file := range fileCount {
		if (<-results[file]).err != nil {
			failedFiles = append(failedFiles, file)
		}
	}
	return int(calls.Load()), failedFiles
}

func TestBacklogOfDeletesSharesOneCall(t *testing.T) {
	callCount, failedFiles := sendTombstoneBacklog(t, 100, 100, rpc.Misdirected)
	require.Empty(t, failedFiles)
	require.LessOrEqual(t, callCount, maxTombstoneCallCount+1)
}

func TestRefusedTombstoneFailsNoOtherDelete(t *testing.T) {
	for _, refusalCode := range []rpc.Code{rpc.Misdirected, rpc.NotFound} {
		_, failedFiles := sendTombstoneBacklog(t, 100, 50, refusalCode)
		require.Equal(t, []uint64{50}, failedFiles, refusalCode)
	}
}

func TestServersThatCannotSyncATombstoneAcknowledgeNoDelete(t *testing.T) {
	service := newCallingService(t)
	var addresses []string
	for range replicaset.Quorum {
		peer := httptest.NewServer(newPeerProcedures()) // It lacks PersistTombstones.
		t.Cleanup(peer.Close)
		addresses = append(addresses, peer.Listener.Addr().String())
	}
	err := service.ReplicateTombstone(t.Context(), protocol.PackFile(1, 1), &protocol.Volume{Id: 1}, addresses)
	require.Error(t, err)
}
