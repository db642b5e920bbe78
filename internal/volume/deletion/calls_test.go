package deletion

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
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
		Session: metaclient.New(metaclient.Config{Witness: new(history.Witness), Location: new(protocol.Location), Peers: pool, Metrics: prometheus.NewRegistry()}),
	}), nil)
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

const backlogFileCount = 100

// fakePeer refuses each call that has a file for which isRefused holds.
type fakePeer struct {
	isRefused   func(file uint64) bool
	refusalCode rpc.Code
	callCount   atomic.Int32
}

func newWorkingPeer() *fakePeer { return &fakePeer{isRefused: func(uint64) bool { return false }} }

func newRefusingPeer(code rpc.Code) *fakePeer {
	return &fakePeer{isRefused: func(uint64) bool { return true }, refusalCode: code}
}

// startServer returns the peer's address. It answers once started is closed.
func (p *fakePeer) startServer(t *testing.T, started <-chan struct{}) string {
	procedures := newPeerProcedures()
	protocol.PersistTombstones.Handle(procedures, func(_ context.Context, request *protocol.DeleteRequest) (*protocol.PersistResponse, error) {
		p.callCount.Add(1)
		<-started
		if slices.ContainsFunc(request.Files, p.isRefused) {
			return nil, rpc.Errorf(p.refusalCode, "one of the files %v is refused", request.Files)
		}
		return new(protocol.PersistResponse), nil
	})
	server := httptest.NewServer(procedures)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// replicateBacklog replicates the tombstones of the files below backlogFileCount to peers, as one batch for each.
func replicateBacklog(t *testing.T, peers ...*fakePeer) (failedFiles []uint64) {
	service, volume, started := newCallingService(t), new(protocol.Volume), make(chan struct{})
	service.refusalDelay = time.Hour
	var targets []tombstoneTarget
	for index, peer := range peers {
		target := tombstoneTarget{address: peer.startServer(t, started), disk: 1}
		targets = append(targets, target)
		volume.Replicas = append(volume.Replicas, &protocol.VolumeMember{
			Id: uint32(index + 1), Server: uint32(index + 1), Disk: target.disk, Location: &protocol.Location{Address: target.address},
		})
		for callIndex := range int32(maxTombstoneCallCount) {
			service.queueTombstone(target, pendingTombstone{backlogFileCount, make(chan tombstoneResult, 1)})
			require.Eventually(t, func() bool { return peer.callCount.Load() > callIndex }, time.Minute, time.Millisecond)
		}
	}
	var deletes sync.WaitGroup
	failures := make([]error, backlogFileCount)
	for file := range uint64(backlogFileCount) {
		deletes.Go(func() {
			failures[file] = service.ReplicateTombstone(t.Context(), file, volume, service.listMemberAddresses(volume))
		})
	}
	for _, target := range targets {
		queue, _ := service.calls.Load(target)
		require.Eventually(t, func() (isComplete bool) {
			queue.(*async.Coalescer[[]pendingTombstone]).Join(func(batch *[]pendingTombstone) { isComplete = len(*batch) == backlogFileCount })
			return isComplete
		}, time.Minute, time.Millisecond)
	}
	close(started)
	deletes.Wait()
	service.Wait()
	for file, err := range failures {
		if err != nil {
			failedFiles = append(failedFiles, uint64(file))
		}
	}
	return failedFiles
}

func TestBacklogOfDeletesSharesOneCallAlsoAtARefusingReplica(t *testing.T) {
	peers := []*fakePeer{newWorkingPeer(), newWorkingPeer(), newRefusingPeer(rpc.Misdirected)}
	require.Empty(t, replicateBacklog(t, peers...))
	for _, peer := range peers {
		require.EqualValues(t, maxTombstoneCallCount+1, peer.callCount.Load())
	}
}

func TestRefusedTombstoneFailsNoOtherDelete(t *testing.T) {
	for _, refusalCode := range []rpc.Code{rpc.Misdirected, rpc.NotFound} {
		peer := &fakePeer{isRefused: func(file uint64) bool { return file == 50 }, refusalCode: refusalCode}
		require.Equal(t, []uint64{50}, replicateBacklog(t, peer, newWorkingPeer(), newRefusingPeer(rpc.Unavailable)), refusalCode)
	}
}
