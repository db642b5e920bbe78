// Package liveness tells which volume servers are reachable.
//
// Liveness is soft state. Heartbeats go through the log, and each metadata node
// notes the local time at which it applied one, so no clock is replicated. That time
// means something only while the node keeps up with the log: after a start, a pause
// or a partition it applies old heartbeats, and has not yet applied the recent ones.
package liveness

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// Timeout is the silence after which a server is unreachable. It tolerates one
	// lost heartbeat, and leaves time to redirect assigns within a second.
	Timeout = 850 * time.Millisecond
	// maxLag is how far a node may be behind the log. With a heartbeat interval, it stays below Timeout.
	maxLag          = 500 * time.Millisecond
	catchUpInterval = 100 * time.Millisecond
	pollInterval    = 10 * time.Millisecond
	// missedHeartbeatCount is the number of heartbeats that a server sends in Timeout.
	missedHeartbeatCount = 3
)

// Tracker records when each server was last heard from. It is safe for concurrent use.
type Tracker struct {
	state *metadata.State

	mutex    sync.RWMutex
	contacts map[uint32]contact
	// The state has every command that was acknowledged before catchUpTime, and has been within
	// maxLag of the log since currentSince.
	catchUpTime, currentSince time.Time
	// horizon is the cache of getHorizon, or nil.
	horizon atomic.Pointer[horizon]
	// isolated is the result of the last updateIsolation.
	isolated atomic.Pointer[map[uint32]bool]
}

type horizon struct{ appliedIndex, slot uint64 }

type contact struct {
	version metadata.Version
	// time is zero if the heartbeat was applied while the node was behind.
	time    time.Time
	leaving bool
	// registrationTime is when this process first saw version.Registration.
	registrationTime time.Time
	// slots are those of the last heartbeats, newest first.
	slots [missedHeartbeatCount + 1]uint64
	// previousHorizon is the result of getHorizon before the last heartbeat.
	previousHorizon uint64
}

// getHorizon returns a slot after which the server has sent missedHeartbeatCount heartbeats up to
// appliedIndex. Above that index, the lanes with the other servers' heartbeats may be missing.
func (c *contact) getHorizon(appliedIndex uint64) uint64 {
	if c.slots[0] > appliedIndex {
		return c.previousHorizon
	}
	return c.slots[missedHeartbeatCount]
}

// NewTracker returns a tracker that observes state. Call it before the log starts.
func NewTracker(state *metadata.State) *Tracker {
	tracker := &Tracker{state: state, contacts: make(map[uint32]contact)}
	state.AddObserver(metadata.Observer{
		ServerChanged: func(slot uint64, server *metadata.Server) {
			if server.Registration == slot {
				tracker.recordContact(server.ID, slot, metadata.Version{Registration: slot}, false)
			}
		},
		HeartbeatApplied: func(slot uint64, heartbeat *protocol.HeartbeatRequest) {
			// A delayed heartbeat must not undo a newer one that announced a shutdown.
			if version := metadata.GetVersion(heartbeat); version == metadata.GetVersion(state.LastHeartbeat(heartbeat.Server)) {
				tracker.recordContact(heartbeat.Server, slot, version, heartbeat.Leaving)
			}
		},
	})
	return tracker
}

// Run checks that the node keeps up with the log, until ctx ends. catchUp returns nil once the
// state has every command that was acknowledged before the call.
func (t *Tracker) Run(ctx context.Context, catchUp func(context.Context) error) error {
	for ctx.Err() == nil {
		startTime := time.Now()
		if catchUp(ctx) == nil {
			t.recordCatchUp(startTime)
			t.updateIsolation()
		}
		async.Sleep(ctx, catchUpInterval-time.Since(startTime))
	}
	return nil
}

func (t *Tracker) recordCatchUp(startTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); !t.isCurrent(now) {
		t.currentSince = now
	}
	t.catchUpTime = startTime
}

func (t *Tracker) isCurrent(now time.Time) bool { return now.Sub(t.catchUpTime) < maxLag }

func (t *Tracker) recordContact(server uint32, slot uint64, version metadata.Version, leaving bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, isListed := t.contacts[server]
	if version == previous.version {
		return // A node that resumes commits the hedged duplicates of old heartbeats.
	}
	next := contact{version: version, leaving: leaving, previousHorizon: previous.getHorizon(t.state.Index())}
	if next.registrationTime = previous.registrationTime; version.Registration != previous.version.Registration {
		next.registrationTime = time.Now()
	}
	next.slots[0] = slot
	copy(next.slots[1:], previous.slots[:])
	if now := time.Now(); t.isCurrent(now) {
		next.time = now
	}
	t.contacts[server] = next
	// A heartbeat above the applied index leaves the horizon unchanged. Computing it sorts all servers, while the log's goroutine waits.
	if !isListed || slot <= t.state.Index() {
		t.horizon.Store(nil)
	}
}

// getHorizon returns the slot after which a quarter of the servers have sent missedHeartbeatCount
// heartbeats. It is not the maximum, because a server sends heartbeats early when its replicas change.
func (t *Tracker) getHorizon() uint64 {
	appliedIndex := t.state.Index()
	if cached := t.horizon.Load(); cached != nil && cached.appliedIndex == appliedIndex {
		return cached.slot
	}
	slots := make([]uint64, 0, len(t.contacts))
	for _, contact := range t.contacts {
		slots = append(slots, contact.getHorizon(appliedIndex))
	}
	slices.Sort(slots)
	slot := slots[len(slots)*3/4]
	t.horizon.Store(&horizon{appliedIndex, slot})
	return slot
}

func (t *Tracker) assessServer(server uint32) (isReachable, isKnown bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	contact, found := t.contacts[server]
	switch now := time.Now(); {
	case now.Sub(contact.time) < Timeout:
		return !contact.leaving, true
	case t.isCurrent(now) && now.Sub(t.currentSince) >= Timeout:
		return false, true
	}
	return found && !contact.leaving && contact.slots[0] > t.getHorizon(), false
}

// IsReachable reports whether the server has sent a heartbeat within Timeout that did not announce a
// shutdown. Unless IsKnown, it is an estimate from the order of the log, which may only route requests.
func (t *Tracker) IsReachable(server uint32) bool {
	isReachable, _ := t.assessServer(server)
	return isReachable
}

// IsRunning is IsReachable, or reports a recent heartbeat of a server that cannot be called.
func (t *Tracker) IsRunning(server uint32) bool {
	t.mutex.RLock()
	isRecent := time.Since(t.contacts[server].time) < Timeout
	t.mutex.RUnlock()
	return isRecent && t.state.LastHeartbeat(server).GetIsBlocked() || t.IsReachable(server)
}

// IsKnown reports whether this node has observed a recent heartbeat of the server, or a silence of Timeout.
func (t *Tracker) IsKnown(server uint32) bool {
	_, isKnown := t.assessServer(server)
	return isKnown
}

// AreAllKnown reports whether IsKnown is true of every registered server.
func (t *Tracker) AreAllKnown() bool {
	return !slices.ContainsFunc(t.state.Servers(), func(server *metadata.Server) bool { return !t.IsKnown(server.ID) })
}

// WaitUntil polls isKnown, a condition on IsKnown, for as long as a node that has just caught up
// needs to meet it. It returns false after catchUpInterval if the node is still behind the log.
func (t *Tracker) WaitUntil(ctx context.Context, isKnown func() bool) bool {
	for startTime := time.Now(); !isKnown(); {
		timeout := catchUpInterval
		t.mutex.RLock()
		if t.isCurrent(time.Now()) {
			timeout += Timeout + pollInterval
		}
		t.mutex.RUnlock()
		if time.Since(startTime) > timeout || !async.Sleep(ctx, pollInterval) {
			return false
		}
	}
	return true
}

// GetCatchUpTime returns a time before which every acknowledged command is in the state.
func (t *Tracker) GetCatchUpTime() time.Time {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.catchUpTime
}

// MeasureSilence returns for how long this node has observed, without interruption, that the server sends no heartbeat.
func (t *Tracker) MeasureSilence(server uint32) time.Duration {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.measureObservation(t.contacts[server].time)
}

// MeasureRegistrationAge is MeasureSilence for registrations, which follow each start of the server and each change of its disks.
func (t *Tracker) MeasureRegistrationAge(server uint32) time.Duration {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.measureObservation(t.contacts[server].registrationTime)
}

// measureObservation returns the time since startTime, or since this node last caught up with the log if that is later.
func (t *Tracker) measureObservation(startTime time.Time) time.Duration {
	if !t.isCurrent(time.Now()) {
		return 0
	}
	return min(time.Since(startTime), time.Since(t.currentSince))
}
