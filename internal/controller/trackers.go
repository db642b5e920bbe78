package controller

import (
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/scheduler"
)

// The replicated state has no times. Each node measures on its monotonic clock
// how long it has seen a condition, which can only underestimate its duration.

// healthTracker turns reachability into scheduler.Health.
type healthTracker struct {
	isReachable func(server uint32) bool
	gracePeriod time.Duration

	mutex            sync.Mutex
	now              time.Time
	unreachableSince map[uint32]time.Time
}

func newHealthTracker(isReachable func(server uint32) bool, gracePeriod time.Duration) *healthTracker {
	return &healthTracker{isReachable: isReachable, gracePeriod: gracePeriod}
}

// update advances the grace periods. They restart while most servers look
// unreachable: the cause is then a partition or this node, and copying would
// only add load when it ends. An unreachable server without replicas does not
// count, or the servers that were replaced over the years would stop all repair.
func (h *healthTracker) update(servers []*metadata.Server, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	unreachableSince := make(map[uint32]time.Time)
	replacedCount := 0
	for _, server := range servers {
		if !h.isReachable(server.ID) {
			since, found := h.unreachableSince[server.ID]
			if !found {
				since = now
			}
			unreachableSince[server.ID] = since
			if server.CountReplicas() == 0 {
				replacedCount++
			}
		}
	}
	if len(unreachableSince)-replacedCount > (len(servers)-replacedCount)/2 {
		clear(unreachableSince)
	}
	h.now, h.unreachableSince = now, unreachableSince
}

func (h *healthTracker) getHealth(server uint32) scheduler.Health {
	if h.isReachable(server) {
		return scheduler.Reachable
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if since, found := h.unreachableSince[server]; found && h.now.Sub(since) >= h.gracePeriod {
		return scheduler.Dead
	}
	return scheduler.Unreachable
}

// ageTracker has an entry for each volume that is not sealed or has a compaction grant.
type ageTracker map[uint32]observation

type observation struct {
	state                  protocol.VolumeState
	grant                  uint64
	stateSince, grantSince time.Time
}

func (a ageTracker) observe(volume *metadata.Volume, now time.Time) scheduler.Ages {
	if volume.State == metadata.Sealed && volume.CompactingReplica == 0 {
		delete(a, volume.ID)
		return scheduler.Ages{}
	}
	observed, found := a[volume.ID]
	if !found || observed.state != volume.State {
		observed.state, observed.stateSince = volume.State, now
	}
	if !found || observed.grant != volume.CompactionGrant {
		observed.grant, observed.grantSince = volume.CompactionGrant, now
	}
	a[volume.ID] = observed
	return scheduler.Ages{State: now.Sub(observed.stateSince), CompactionGrant: now.Sub(observed.grantSince)}
}
