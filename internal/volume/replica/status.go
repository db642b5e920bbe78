package replica

import (
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// uploadLinger is how long a replica reports an upload after it has ended.
const uploadLinger = 2 * time.Second

// reportedStatus has what heartbeats report about a replica.
type reportedStatus struct {
	uploadCount                atomic.Int32
	sawUpload, sawAnnouncement atomic.Bool
	isComparedAfterSeal        atomic.Bool
	missingCount               atomic.Uint32
	finishedGrant              atomic.Uint64
	reads                      readRate
	// compactionFailed is stored before finishedGrant, and loaded after it.
	compactionFailed atomic.Bool

	// Only DescribeReplicas uses the remaining fields.
	uploadingUntil, announcedUntil time.Time
	hintedRestartCount             uint32
}

// DescribeReplicas implements session.Inventory.
func (m *Manager) DescribeReplicas() []metaclient.ReplicaStatus {
	m.refreshDisks()
	replicas, now := m.ListReplicas(), time.Now()
	statuses := make([]metaclient.ReplicaStatus, len(replicas))
	for index, r := range replicas {
		restartCount := r.confirmation.restartCount.Load() // Before the announcement that precedes its change.
		if current := m.session.GetRestartCount(); max(restartCount, r.status.hintedRestartCount) < current {
			r.status.hintedRestartCount = current
			r.SetRepairHint() // The comparison loads the states.
		}
		if r.status.sawAnnouncement.Swap(false) {
			r.status.announcedUntil = now.Add(protocol.UploadAnnouncementLifetime)
		}
		if r.status.sawUpload.Swap(false) || r.status.uploadCount.Load() > 0 || now.Before(r.status.announcedUntil) {
			r.status.uploadingUntil = now.Add(uploadLinger)
		}
		stats := r.store.GetStats()
		statuses[index] = metaclient.ReplicaStatus{
			Volume: r.volumeID, Replica: r.id,
			SizeBytes: uint64(stats.SizeBytes), GarbageBytes: uint64(stats.GarbageBytes), FileCount: uint32(stats.FileCount),
			IsUploading: now.Before(r.status.uploadingUntil), FinishedCompactionGrant: r.status.finishedGrant.Load(), MissingCount: r.GetMissingCount(),
			MayHaveUncommitted: r.mayHaveUncommitted(), RestartCount: restartCount,
			CompactionFailed: r.status.compactionFailed.Load(),
		}
		r.describeStripe(&statuses[index], now)
		statuses = append(statuses, m.describeColocatedReplicas(r)...)
	}
	return statuses
}

// BeginUpload delays a routine seal of the volume until the matching EndUpload.
func (r *Replica) BeginUpload() { r.status.uploadCount.Add(1) }

// EndUpload ends BeginUpload.
func (r *Replica) EndUpload() {
	r.status.sawUpload.Store(true)
	r.status.uploadCount.Add(-1)
}

// AnnounceUpload delays a routine seal of the volume by protocol.UploadAnnouncementLifetime.
func (r *Replica) AnnounceUpload() { r.status.sawAnnouncement.Store(true) }

// FinishCompaction reports that the replica has used or given up a compaction grant.
func (r *Replica) FinishCompaction(grant uint64, hasFailed bool) {
	r.status.compactionFailed.Store(hasFailed)
	r.status.finishedGrant.Store(grant)
	r.manager.session.RequestHeartbeat()
}

// GetFinishedGrant returns the argument of the last FinishCompaction, or 0.
func (r *Replica) GetFinishedGrant() uint64 { return r.status.finishedGrant.Load() }

// SetMissingCount sets the count of saved files without an intact copy that heartbeats report.
func (r *Replica) SetMissingCount(count uint32) { r.status.missingCount.Store(count) }

// IsMissingCountKnown reports whether the last count that was set is not protocol.UnknownMissingCount.
func (r *Replica) IsMissingCountKnown() bool {
	return r.status.missingCount.Load() != protocol.UnknownMissingCount
}

// GetMissingCount returns the count for heartbeats. A diverged replica is not intact, even if it lacks no file.
func (r *Replica) GetMissingCount() uint32 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if count := r.status.missingCount.Load(); count > 0 || !r.states.IsDiverged() {
		return count
	}
	return protocol.UnknownMissingCount
}
