package metaclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/clientlinks"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// HeartbeatInterval is the usual time from one heartbeat to the next.
	HeartbeatInterval = 300 * time.Millisecond
	// minHeartbeatGap limits the heartbeats that are sent early.
	minHeartbeatGap = 50 * time.Millisecond
	// leaveDelay gives the metadata nodes time to apply a leaving heartbeat, and
	// clients time to use the ids that were assigned before it.
	leaveDelay = time.Second
)

// heartbeatState belongs to runHeartbeats, except for its first group of fields.
type heartbeatState struct {
	wake      async.Signal
	isLeaving atomic.Bool
	// isBlocked is set while the metadata nodes cannot call the server.
	isBlocked   atomic.Bool
	uploads     uploadTable
	nonces      nonceLog
	isDuplicate atomic.Bool
	peerReport  atomic.Pointer[protocol.PeerReport]
	shards      shardState
	reclaim     reclaimState
	// importSettings are the newest in any response.
	importSettings atomic.Pointer[protocol.ImportSettings]
	// lastSyncTime is the start of the last heartbeat whose changes were applied.
	lastSyncTime atomic.Pointer[time.Time]

	// registration is that of the last heartbeat.
	registration uint64
	sequence     uint64
	reports      reportTable
	// wasDeferred is set if the last heartbeat was committed without its statuses.
	wasDeferred bool
}

// DrawHeartbeatInterval returns the time from one heartbeat to the next. After a deferral the server
// takes a random phase: servers that reconnected together would otherwise exceed the budget of
// the metadata nodes together, and leave it unused for the rest of each interval.
func DrawHeartbeatInterval(wasDeferred bool) time.Duration {
	if wasDeferred {
		return HeartbeatInterval/2 + rand.N(HeartbeatInterval)
	}
	return HeartbeatInterval
}

// RequestHeartbeat sends the next heartbeat early. It does not block.
func (s *Session) RequestHeartbeat() { s.heartbeats.wake.Notify() }

// HasSynced reports whether any heartbeat has succeeded, and the metadata nodes do not refuse the server.
func (s *Session) HasSynced() bool {
	return s.heartbeats.lastSyncTime.Load() != nil && s.refusal.Load() == nil
}

// HasSyncedWithin reports whether a heartbeat that started less than maxAge ago has succeeded, and its changes are applied.
func (s *Session) HasSyncedWithin(maxAge time.Duration) bool {
	syncTime := s.heartbeats.lastSyncTime.Load()
	return syncTime != nil && time.Since(*syncTime) < maxAge
}

// Leave asks the metadata nodes to assign no more ids to this server, and waits for that to take effect.
func (s *Session) Leave(ctx context.Context) {
	s.heartbeats.isLeaving.Store(true)
	s.RequestHeartbeat()
	if s.IsStarted() {
		async.Sleep(ctx, leaveDelay)
	}
}

func (s *Session) runHeartbeats(ctx context.Context) {
	select {
	case <-s.started:
	case <-ctx.Done():
		return
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { s.runInboundChecks(ctx) })
	checks.Go(func() { s.runPeerChecks(ctx) })
	checks.Go(func() { s.runShardListings(ctx) })
	checks.Go(func() {
		clientlinks.Reporter{
			Metadata: s.metadata.group, Address: s.Address(), Zone: s.config.Location.Zone, DescribeAuditProblem: s.config.DescribeAuditProblem,
			GetLeaseWait: s.config.GetLeaseWait,
		}.Run(ctx)
	})
	var lastErr error
	for {
		startTime := time.Now()
		err := s.sendHeartbeat(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && lastErr == nil:
			s.config.Logger.Warn("heartbeat failed", "error", err)
		case err == nil && lastErr != nil:
			s.config.Logger.Info("heartbeats resumed")
		}
		if lastErr = err; err != nil {
			s.metrics.heartbeatFailures.Inc()
		} else {
			s.heartbeats.lastSyncTime.Store(&startTime)
		}
		select {
		case <-time.After(DrawHeartbeatInterval(s.heartbeats.wasDeferred) - time.Since(startTime)):
		case <-s.heartbeats.wake:
			async.Sleep(ctx, minHeartbeatGap-time.Since(startTime))
		case <-ctx.Done():
		}
	}
}

func (s *Session) sendHeartbeat(ctx context.Context) error {
	state := &s.heartbeats
	if registration := s.registration.slot.Load(); registration != state.registration {
		// A report under an earlier registration does not confirm that a replica is intact.
		state.registration = registration
		state.reports.markUnreported()
	}
	statuses := s.inventory.DescribeReplicas()
	state.sequence++
	request := &protocol.HeartbeatRequest{
		Server: s.ServerID(), Registration: state.registration, Sequence: state.sequence,
		Disks: s.inventory.DescribeDisks(), Cursor: s.feed.getCursor(), Leaving: state.isLeaving.Load() || state.isBlocked.Load(),
		CertificateExpiryUnix: s.config.GetCertificateExpiry(),
		Nonce:                 state.nonces.drawNonce(), DetachedUploadVolumes: state.uploads.listDetached(statuses),
	}
	if s.config.Version.Get() >= version.Cluster4 {
		request.MachineId, request.PeerReport = new(s.config.MachineID), state.peerReport.Load()
		request.ShardReport = state.shards.describeShards(state.registration)
		state.reclaim.addReports(request.Disks)
	}
	request.IsBlocked = request.Leaving && !state.isLeaving.Load()
	for _, status := range statuses {
		request.ReplicaDigest ^= protocol.HashReplica(status.Volume, status.Replica)
	}
	changed, isComplete := state.reports.selectChanged(statuses, state.sequence)
	for _, report := range changed {
		request.Replicas = append(request.Replicas, report.status.encode())
	}

	// One attempt: the next heartbeat is the retry, and has newer values.
	callCtx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	response, err := s.metadata.heartbeat.callOnce(callCtx, request)
	state.wasDeferred = response.GetStatusesDeferred()
	if code := rpc.CodeOf(err); code == rpc.Conflict || code == rpc.NotFound {
		s.requestRenewal(request.Registration)
	}
	if err != nil {
		return err
	}
	if response.ReportAll && isComplete {
		state.reports.markUnreported()
	}
	for _, report := range changed {
		report.isReported = !response.StatusesDeferred
	}
	s.metadata.group.SetAddresses(response.Members)
	s.pacer.setServerCount(int(response.ServerCount))
	state.shards.groupSlot.Store(max(state.shards.groupSlot.Load(), response.GroupSlot))
	state.reclaim.deadlineMilliseconds.Store(response.ReclaimDeadlineMilliseconds)
	s.inventory.SetCompactionPaused(response.CompactionPaused)
	if settings := response.ImportSettings; settings.GetRevision() > s.GetImportSettings().GetRevision() {
		state.importSettings.Store(settings)
	}
	if response.Changes != nil {
		_, err = s.applyChanges(request.Cursor, response.Changes)
	}
	return err
}
