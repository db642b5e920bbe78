package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/storage"
)

const (
	heartbeatInterval = 300 * time.Millisecond
	// minHeartbeatGap limits the heartbeats that are sent early.
	minHeartbeatGap = 50 * time.Millisecond
	// maxHeartbeatLength is the number of replicas in one heartbeat.
	maxHeartbeatLength = 512
	// uploadLinger is how long a replica reports an upload after it has ended.
	uploadLinger = 2 * time.Second
	// leaveDelay gives the metadata nodes time to apply a leaving heartbeat, and
	// clients time to use the ids that were assigned before it.
	leaveDelay = time.Second
)

// heartbeatState belongs to the goroutine of Run, except for wake and isLeaving.
type heartbeatState struct {
	wake      async.Signal
	isLeaving atomic.Bool

	registration        uint64
	registeredDiskCount int
	sequence            uint64
	// wasDeferred is set if the last heartbeat was committed without its statuses.
	wasDeferred bool
}

// DrawHeartbeatInterval returns the time from one heartbeat to the next. After a deferral the server
// takes a random phase: servers that reconnected together would otherwise exceed the budget of
// the metadata nodes together, and leave it unused for the rest of each interval.
func DrawHeartbeatInterval(wasDeferred bool) time.Duration {
	if wasDeferred {
		return heartbeatInterval/2 + rand.N(heartbeatInterval)
	}
	return heartbeatInterval
}

func (h *heartbeatState) requestHeartbeat() { h.wake.Notify() }

// replicaStatus is the comparable form of protocol.ReplicaStatus.
type replicaStatus struct {
	storage.Stats
	isUploading   bool
	finishedGrant uint64
	missingCount  uint32
}

// replicaHeartbeat is the part of a Replica that belongs to the goroutine of Run.
type replicaHeartbeat struct {
	// reported is the status that the metadata tier has, unless isReported is false.
	reported       replicaStatus
	isReported     bool
	sentSequence   uint64
	uploadingUntil time.Time
}

func (m *Manager) register(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	disks := m.describeDisks()
	response, err := m.metadata.register.call(ctx, &protocol.RegisterRequest{
		Location: m.config.Location, Rack: m.config.Rack, Host: m.config.Host, ProcessId: m.processID, Disks: disks,
	})
	if err != nil {
		return err
	}
	if response.Registration != m.heartbeats.registration {
		// A report under an earlier registration does not confirm that a replica is intact.
		markUnreported(m.ListReplicas())
	}
	m.heartbeats.registration, m.heartbeats.registeredDiskCount = response.Registration, len(disks)
	m.feed.mutex.Lock()
	defer m.feed.mutex.Unlock()
	m.feed.server = response.Server
	return nil
}

func (m *Manager) describeDisks() []*protocol.DiskStatus {
	var statuses []*protocol.DiskStatus
	for _, disk := range m.listWorkingDisks() {
		space := disk.GetSpace()
		statuses = append(statuses, &protocol.DiskStatus{
			Disk: disk.ID(), CapacityBytes: uint64(space.CapacityBytes), FreeBytes: uint64(space.FreeBytes),
		})
	}
	return statuses
}

// Leave asks the metadata nodes to assign no more ids to this server, and waits for that to take effect.
func (m *Manager) Leave(ctx context.Context) {
	m.heartbeats.isLeaving.Store(true)
	m.heartbeats.requestHeartbeat()
	if m.isStarted() && async.Sleep(ctx, leaveDelay) {
		ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
		defer cancel()
		m.flushReports(ctx)
	}
}

// ReportDelay asks every metadata node to assign fewer ids, the longer delay is. It does not block.
func (m *Manager) ReportDelay(delay time.Duration) {
	request := &protocol.ReportDelayRequest{Address: m.config.Location.Address, DelayMicroseconds: uint64(delay.Microseconds())}
	for _, client := range m.metadata.group.Clients() {
		protocol.ReportDelay.Send(client, request)
	}
}

func (m *Manager) runHeartbeats(ctx context.Context) {
	var lastErr error
	for {
		startTime := time.Now()
		err := m.sendHeartbeat(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && lastErr == nil:
			m.config.Logger.Warn("heartbeat failed", "error", err)
		case err == nil && lastErr != nil:
			m.config.Logger.Info("heartbeats resumed")
		}
		if lastErr = err; err != nil {
			m.metrics.heartbeatFailures.Inc()
		}
		select {
		case <-time.After(DrawHeartbeatInterval(m.heartbeats.wasDeferred) - time.Since(startTime)):
		case <-m.heartbeats.wake:
			async.Sleep(ctx, minHeartbeatGap-time.Since(startTime))
		case <-ctx.Done():
		}
	}
}

func (m *Manager) sendHeartbeat(ctx context.Context) error {
	state := &m.heartbeats
	m.reconcileDisks()
	disks := m.describeDisks()
	if len(disks) != state.registeredDiskCount {
		if err := m.register(ctx); err != nil {
			return err
		}
	}
	state.sequence++
	request := &protocol.HeartbeatRequest{
		Server: m.feed.getServer(), Registration: state.registration, Sequence: state.sequence,
		Disks: disks, Cursor: m.feed.getCursor(), Leaving: state.isLeaving.Load(),
	}
	replicas := m.ListReplicas()
	for _, replica := range replicas {
		request.ReplicaDigest ^= protocol.HashReplica(replica.volumeID, replica.id)
	}
	changed, isComplete := selectChanged(replicas)
	for _, replica := range changed {
		request.Replicas = append(request.Replicas, replica.encodeStatus())
		replica.heartbeat.sentSequence = state.sequence
	}

	// One attempt: the next heartbeat is the retry, and has newer values.
	callCtx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	response, err := m.metadata.heartbeat.callOnce(callCtx, request)
	state.wasDeferred = response.GetStatusesDeferred()
	if code := rpc.CodeOf(err); code == rpc.Conflict || code == rpc.NotFound {
		// A delayed call of an earlier process at this address has superseded the registration.
		return errors.Join(err, m.register(ctx))
	}
	if err != nil {
		return err
	}
	if response.ReportAll && isComplete {
		markUnreported(replicas)
	}
	for _, replica := range changed {
		replica.heartbeat.isReported = !response.StatusesDeferred
	}
	m.metadata.group.SetAddresses(response.Members)
	if m.compactionPaused.Swap(response.CompactionPaused) != response.CompactionPaused {
		m.changed.Notify()
	}
	if response.Changes != nil {
		_, err = m.applyChanges(request.Cursor, response.Changes)
	}
	return err
}

func markUnreported(replicas []*Replica) {
	for _, replica := range replicas {
		replica.heartbeat.isReported = false
	}
}

// selectChanged returns the replicas whose status is not reported, those that were sent longest ago first.
func selectChanged(replicas []*Replica) (changed []*Replica, isComplete bool) {
	now := time.Now()
	for _, replica := range replicas {
		state := &replica.heartbeat
		if replica.sawUpload.Swap(false) || replica.uploadCount.Load() > 0 {
			state.uploadingUntil = now.Add(uploadLinger)
		}
		status := replicaStatus{
			Stats: replica.store.GetStats(), isUploading: now.Before(state.uploadingUntil),
			finishedGrant: replica.finishedGrant.Load(), missingCount: replica.missingCount.Load(),
		}
		if status != state.reported || !state.isReported {
			state.reported, state.isReported = status, false
			changed = append(changed, replica)
		}
	}
	if len(changed) <= maxHeartbeatLength {
		return changed, true
	}
	slices.SortFunc(changed, func(a, b *Replica) int { return cmp.Compare(a.heartbeat.sentSequence, b.heartbeat.sentSequence) })
	return changed[:maxHeartbeatLength], false
}

func (r *Replica) encodeStatus() *protocol.ReplicaStatus {
	status := r.heartbeat.reported
	return &protocol.ReplicaStatus{
		Volume: r.volumeID, Replica: r.id,
		SizeBytes: uint64(status.SizeBytes), GarbageBytes: uint64(status.GarbageBytes), FileCount: uint32(status.FileCount),
		Uploading: status.isUploading, FinishedCompactionGrant: status.finishedGrant, MissingCount: status.missingCount,
	}
}
