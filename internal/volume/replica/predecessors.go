package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// The predecessors of a replica are the earlier processes on its disk, and the earlier replica sets of its volume. They may
// serve outage reads without asking it, so it coordinates no delete until they are fenced: by the expiry of their
// leases, or by a peer that all their reads ask. See docs/outage-reads.md.

const (
	// The interval between the fence requests of a replica doubles from minFenceInterval to maxFenceInterval.
	minFenceInterval, maxFenceInterval = 50 * time.Millisecond, 2 * time.Second
	// maxFenceCount bounds the fences of one call.
	maxFenceCount = 1 << 14
	// fenceReportDelay covers the first fence requests of a replica, which end its wait after an ordinary restart or move.
	fenceReportDelay = time.Second
)

type fenceState struct {
	wake async.Signal
	// calledAddresses has the servers to which a call is in progress.
	calledAddresses sync.Map

	// mutex also serializes the changes of a published Replica.fenceTime.
	mutex   sync.RWMutex
	pending []*pendingFence
	// tokens has the token of each replica of another server whose predecessors this server has fenced.
	tokens map[storage.ReplicaID]uint64
}

// pendingFence belongs to runFenceRequests, except for replica and startTime, which are constant.
type pendingFence struct {
	replica     *Replica
	startTime   time.Time
	requestTime time.Time
	interval    time.Duration
}

// fenceCall has the replica of each of request.Fences.
type fenceCall struct {
	request  protocol.FencePredecessorsRequest
	replicas []*Replica
}

// startFencing must precede the publication of r. Before cluster version 5, a predecessor may run a release without leases.
func (m *Manager) startFencing(r *Replica) {
	volume := r.Volume()
	// The local lease stands in for those that the log lacks: after a rebuild, or of a process that was cut off before the finalize.
	lease := max(m.session.GetOutageReadLease(), time.Duration(volume.Membership.GetMaxOutageReadLeaseNanoseconds()))
	hasOutageReads := !volume.RequiresLog() && volume.Import == nil
	if lease == 0 || !hasOutageReads || r.origin.isOpenSinceCreation.Load() || m.config.Version.Get() < version.Cluster5 {
		return
	}
	r.fenceTime.Store(new(time.Now().Add(replicaset.AddLeaseMargin(lease))))
	m.fences.mutex.Lock()
	defer m.fences.mutex.Unlock()
	m.fences.pending = append(m.fences.pending, &pendingFence{replica: r, startTime: time.Now(), interval: minFenceInterval})
	m.fences.wake.Notify()
}

// getFenceDelay returns the time until the leases of r's predecessors have expired, or 0 if those are fenced.
func (r *Replica) getFenceDelay() time.Duration {
	if fenceTime := r.fenceTime.Load(); fenceTime != nil {
		return max(time.Until(*fenceTime), 0)
	}
	return 0
}

func (r *Replica) checkPredecessorsFenced() error {
	delay := r.getFenceDelay()
	if delay == 0 {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "%w: earlier processes may still serve outage reads of volume %d, since no reachable replica has kept running; "+
		"their outage-read-lease expires in %v", metaclient.ErrCoordinatorRefused, r.volumeID, delay.Round(time.Second))
}

func (m *Manager) countUnfencedReplicas() int {
	return len(slices.DeleteFunc(m.ListReplicas(), func(r *Replica) bool { return r.getFenceDelay() == 0 }))
}

// GetLeaseWait returns the longest remaining wait of the replicas that have refused deletes for at least fenceReportDelay, or 0.
func (m *Manager) GetLeaseWait() time.Duration {
	var longest time.Duration
	for _, fence := range m.fences.listPending() {
		if time.Since(fence.startTime) >= fenceReportDelay {
			longest = max(longest, fence.replica.getFenceDelay())
		}
	}
	return longest
}

// runFenceRequests asks the peers of each replica with unfenced predecessors, until one of them has fenced those.
func (m *Manager) runFenceRequests() {
	for m.ctx.Err() == nil {
		pending := m.fences.listPending()
		if len(pending) == 0 {
			select {
			case <-m.fences.wake:
			case <-m.ctx.Done():
			}
			continue
		}
		for address, call := range collectFenceCalls(pending) {
			if _, isCalled := m.fences.calledAddresses.LoadOrStore(address, nil); !isCalled {
				m.workers.Go(func() { m.sendFenceCall(address, call) })
			}
		}
		async.Sleep(m.ctx, minFenceInterval)
	}
}

func (s *fenceState) listPending() []*pendingFence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = slices.DeleteFunc(s.pending, func(fence *pendingFence) bool { return fence.replica.IsClosed() || fence.replica.getFenceDelay() == 0 })
	return slices.Clone(s.pending)
}

// collectFenceCalls returns the requests that are due, by address.
func collectFenceCalls(pending []*pendingFence) map[string]*fenceCall {
	calls, now := map[string]*fenceCall{}, time.Now()
	for _, fence := range pending {
		if now.Before(fence.requestTime) {
			continue
		}
		fence.requestTime, fence.interval = now.Add(fence.interval), min(2*fence.interval, maxFenceInterval)
		r, volume := fence.replica, fence.replica.Volume()
		fingerprint := r.ComputeSetFingerprint(volume)
		for _, peer := range volume.Replicas {
			address := peer.Location.GetAddress()
			if peer.Id == r.id {
				continue
			} else if calls[address] == nil {
				calls[address] = new(fenceCall)
			}
			if call := calls[address]; len(call.replicas) < maxFenceCount {
				call.replicas = append(call.replicas, r)
				call.request.Fences = append(call.request.Fences, &protocol.PredecessorFence{
					Volume: r.volumeID, SetFingerprint: fingerprint, Replica: r.id, Token: r.token, PeerReplica: peer.Id, PeerToken: peer.Token,
				})
			}
		}
	}
	return calls
}

func (m *Manager) sendFenceCall(address string, call *fenceCall) {
	defer m.fences.calledAddresses.Delete(address)
	ctx, cancel := context.WithTimeout(m.ctx, metaclient.RequestTimeout)
	defer cancel()
	response, err := protocol.FencePredecessors.Call(ctx, m.config.Peers.Client(address), &call.request)
	if err != nil || len(response.DelaysNanoseconds) != len(call.replicas) {
		return // runFenceRequests repeats the call.
	}
	m.fences.mutex.Lock()
	defer m.fences.mutex.Unlock()
	for index, r := range call.replicas {
		// r adopts the peer's remaining wait, so that further restarts and moves do not extend it.
		if delay := time.Duration(response.DelaysNanoseconds[index]); delay >= 0 && delay < r.getFenceDelay() {
			r.fenceTime.Store(new(time.Now().Add(delay)))
		}
	}
}

// fencePredecessors accepts a fence only from a replica that knows no successor of the local one. Any
// successor then starts after the caller, and learns the caller's token from the metadata nodes.
func (m *Manager) fencePredecessors(_ context.Context, request *protocol.FencePredecessorsRequest) (*protocol.FencePredecessorsResponse, error) {
	if len(request.Fences) > maxFenceCount {
		return nil, rpc.Errorf(rpc.InvalidArgument, "request has %d fences; expected at most %d", len(request.Fences), maxFenceCount)
	}
	response := &protocol.FencePredecessorsResponse{DelaysNanoseconds: slices.Repeat([]int64{-1}, len(request.Fences))}
	for index, fence := range request.Fences {
		r := m.Get(fence.Volume)
		if r == nil || r.id != fence.PeerReplica || r.token < fence.PeerToken {
			continue
		}
		if r.ComputeSetFingerprint(r.Volume()) == fence.SetFingerprint {
			m.fences.recordToken(storage.ReplicaID{Volume: fence.Volume, Replica: fence.Replica}, fence.Token)
			response.DelaysNanoseconds[index] = int64(r.getFenceDelay())
		}
	}
	return response, nil
}

func (s *fenceState) recordToken(id storage.ReplicaID, token uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tokens[id] = max(s.tokens[id], token)
}

// listTokens returns the tokens of protocol.ReplicaTokens for the local replica with replicaID and token.
func (s *fenceState) listTokens(volume *protocol.Volume, replicaID uint32, token uint64) []uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	tokens := make([]uint64, len(volume.Replicas))
	for index, member := range volume.Replicas {
		if tokens[index] = token; member.Id != replicaID {
			tokens[index] = max(member.Token, s.tokens[storage.ReplicaID{Volume: volume.Id, Replica: member.Id}])
		}
	}
	return tokens
}
