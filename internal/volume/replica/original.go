package replica

import (
	"context"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// A replica is original while it has been open in one process since the creation of its volume, and has voted
// only for coordinators that were original. If all three are, then their memory has every key that got 201,
// whatever has happened to the metadata and to copies of their disks.

// origin is what a process knows about how a replica came to be open.
type origin struct {
	isOriginal atomic.Bool
	// isOpenSinceCreation is the initial isOriginal, which no vote clears.
	isOpenSinceCreation atomic.Bool
	pendingCommitCount  atomic.Int32
	// hasLinearHistory is set if no other copy of the disk has taken an upload to this replica. It never changes.
	hasLinearHistory bool
	// wasOpenedDuringMove is set if the replica already had a learner, which may have copied its files long before.
	wasOpenedDuringMove bool
}

// IsOriginal must be sent with each request for a vote.
func (r *Replica) IsOriginal() bool { return r.origin.isOriginal.Load() }

// MarkNotOriginal must precede a vote for a coordinator that is not original.
func (r *Replica) MarkNotOriginal() { r.origin.isOriginal.Store(false) }

func (m *Manager) listAcknowledgedKeys(_ context.Context, request *protocol.ListAcknowledgedKeysRequest) (*protocol.AcknowledgedKeys, error) {
	r := m.Get(request.Volume)
	if r == nil || r.id != request.Replica || !r.IsOriginal() {
		return nil, rpc.Errorf(rpc.Gone, "replica %d of volume %d is not original", request.Replica, request.Volume)
	}
	// A commit that starts later names the seal in its history, so no metadata accepts it.
	if r.Volume().State != protocol.VolumeState_VOLUME_STATE_SEALED || r.origin.pendingCommitCount.Load() > 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "volume %d may still take a commit of this replica", request.Volume)
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return &protocol.AcknowledgedKeys{Keys: r.states.ListSeenSaved()}, nil
}

// markAcknowledged precedes the 201 for a commit. One for a repeated upload needs a replica that has verified its copy.
func (r *Replica) markAcknowledged(key uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.states.Apply(copystate.Acknowledged{Key: key})
}
