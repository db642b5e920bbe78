package controller

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

// The replicated state has no times. Each node measures on its monotonic clock
// how long it has seen a condition, which can only underestimate its duration.

// maxObservedGap bounds what the time between two rounds counts for. In a longer gap, this node or the log had stopped.
const maxObservedGap = time.Second

// healthTracker turns reachability into scheduler.Health.
type healthTracker struct {
	isReachable func(server uint32) bool
	gracePeriod time.Duration
	zones       zoneTracker
	// isMaintenanceIgnored is set while too few servers outside maintenance are reachable for an upload.
	isMaintenanceIgnored atomic.Bool

	mutex    sync.Mutex
	now      time.Time
	silences map[uint32]silence
}

// silence is the observed time since lastHeartbeat. A server that is shutting down is unreachable, but not silent.
// The heartbeats of a server that cannot be called do not end its silence, since nothing can read its replicas.
type silence struct {
	lastHeartbeat metadata.Version
	duration      time.Duration
	// graceStart is the duration at which the grace period last restarted.
	graceStart time.Duration
	// isReplaced is set if another server has taken the address.
	isReplaced bool
}

func newHealthTracker(isReachable func(server uint32) bool, gracePeriod time.Duration) *healthTracker {
	return &healthTracker{isReachable: isReachable, gracePeriod: gracePeriod}
}

// update advances the grace periods. They restart while most servers look
// unreachable: the cause is then a partition or this node, and copying would
// only add load when it ends. An unreachable server without replicas or without its address does not
// count, or the servers that were replaced over the years would stop all repair.
func (h *healthTracker) update(state *metadata.State, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	servers, silences := state.Servers(), make(map[uint32]silence)
	replacedCount, successors := 0, h.findSuccessors(servers)
	for _, server := range servers {
		if !h.isReachable(server.ID) {
			heartbeat := state.LastHeartbeat(server.ID)
			current := silence{lastHeartbeat: metadata.GetVersion(heartbeat), isReplaced: successors[server.ID] != 0}
			if previous, found := h.silences[server.ID]; found && (previous.lastHeartbeat == current.lastHeartbeat || heartbeat.GetIsBlocked()) {
				current.duration = previous.duration + min(now.Sub(h.now), maxObservedGap)
				current.graceStart = previous.graceStart
			}
			silences[server.ID] = current
			if server.IsEmpty() || current.isReplaced {
				replacedCount++
			}
		}
	}
	if len(silences)-replacedCount > (len(servers)-replacedCount)/2 {
		for server, current := range silences {
			current.graceStart = current.duration
			silences[server] = current
		}
	}
	h.now, h.silences = now, silences
}

func (h *healthTracker) getSilence(server uint32) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.silences[server].duration
}

func (h *healthTracker) isReplaced(server uint32) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.silences[server].isReplaced
}

func (h *healthTracker) hasGracePeriodExpired(server uint32) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.silences[server].duration-h.silences[server].graceStart >= h.gracePeriod
}

func (h *healthTracker) getHealth(server uint32) scheduler.Health {
	switch {
	case h.isReachable(server):
		return scheduler.Reachable
	case h.hasGracePeriodExpired(server):
		return scheduler.Dead
	}
	return scheduler.Unreachable
}

// ageTracker has an entry for each volume that is not sealed, or has a compaction grant or a move.
type ageTracker map[uint32]observation

type observation struct {
	state                  protocol.VolumeState
	grant                  uint64
	isCompacting           bool
	stateSince, grantSince time.Time
	committedCount         uint32
	commitTime             time.Time
	uploadingCount         int
	uploadEndTime          time.Time
}

func (a ageTracker) observe(status metadata.VolumeStatus, now time.Time) scheduler.Ages {
	volume := status.Volume
	isMoveTarget := func(replica metadata.ReplicaPlacement) bool { return replica.IsLearner() }
	if volume.State == metadata.Sealed && volume.CompactingReplica == 0 && !slices.ContainsFunc(volume.Replicas, isMoveTarget) {
		delete(a, volume.ID)
		return scheduler.Ages{}
	}
	observed, found := a[volume.ID]
	if !found || observed.state != volume.State {
		observed.state, observed.stateSince = volume.State, now
	}
	if isCompacting := scheduler.IsCompacting(status); !found || observed.grant != volume.CompactionGrant || observed.isCompacting != isCompacting {
		observed.grant, observed.isCompacting, observed.grantSince = volume.CompactionGrant, isCompacting, now
	}
	if !found || observed.committedCount != status.CommittedCount {
		observed.committedCount, observed.commitTime = status.CommittedCount, now
	}
	uploadingCount := 0
	for index := range status.Statuses {
		if status.Statuses[index].Uploading {
			uploadingCount++
		}
	}
	if uploadingCount < observed.uploadingCount {
		observed.uploadEndTime = now
	}
	observed.uploadingCount = uploadingCount
	a[volume.ID] = observed
	return scheduler.Ages{
		State: now.Sub(observed.stateSince), CompactionGrant: now.Sub(observed.grantSince), Commit: now.Sub(observed.commitTime),
		UploadEnd: now.Sub(observed.uploadEndTime), HasUploadEnded: !observed.uploadEndTime.IsZero(),
	}
}

// compactionFailures has the time of the last failed compaction of each volume that still has pending work.
type compactionFailures map[uint32]time.Time

func (f compactionFailures) observe(status metadata.VolumeStatus, plan scheduler.VolumePlan, now time.Time) {
	if plan.HasFailedCompaction {
		f[status.ID] = now
	} else if plan.RevisitAfter == 0 && len(plan.Changes) == 0 {
		delete(f, status.ID)
	}
}

// compareVolumes orders the volumes without a failure first, and lets the others take turns.
func (f compactionFailures) compareVolumes(a, b uint32) int {
	return cmp.Or(f[a].Compare(f[b]), cmp.Compare(a, b))
}
