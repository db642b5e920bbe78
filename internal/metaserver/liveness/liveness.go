// Package liveness tells which volume servers are reachable.
//
// Liveness is soft state. Heartbeats go through the log, and each metadata node
// notes the local time at which it applied one, so no clock is replicated.
package liveness

import (
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

// Timeout is the silence after which a server is unreachable. It tolerates one
// lost heartbeat, and leaves time to redirect assigns within a second.
const Timeout = 850 * time.Millisecond

// Tracker records when each server was last heard from. It is safe for concurrent use.
type Tracker struct {
	mutex    sync.RWMutex
	contacts map[uint32]contact
}

type contact struct {
	time    time.Time
	leaving bool
}

// NewTracker returns a tracker that observes state. Call it before the log starts.
func NewTracker(state *metadata.State) *Tracker {
	tracker := &Tracker{contacts: make(map[uint32]contact)}
	state.AddObserver(metadata.Observer{
		ServerChanged: func(slot uint64, server *metadata.Server) {
			if server.Registration == slot {
				tracker.recordContact(server.ID, false)
			}
		},
		HeartbeatApplied: func(_ uint64, heartbeat *protocol.HeartbeatRequest) {
			// A delayed heartbeat must not undo a newer one that announced a shutdown.
			if metadata.GetVersion(state.LastHeartbeat(heartbeat.Server)) == metadata.GetVersion(heartbeat) {
				tracker.recordContact(heartbeat.Server, heartbeat.Leaving)
			}
		},
	})
	return tracker
}

func (t *Tracker) recordContact(server uint32, leaving bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.contacts[server] = contact{time.Now(), leaving}
}

// IsReachable reports whether a heartbeat of the server was applied within
// Timeout, and did not announce a shutdown.
func (t *Tracker) IsReachable(server uint32) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	contact := t.contacts[server]
	return !contact.leaving && time.Since(contact.time) < Timeout
}
