package replica

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A replica is original while it has been open in one process since the creation of its volume, and has voted
// only for coordinators that were original. If all three are, then their memory has every key that got 201,
// whatever has happened to the metadata and to copies of their disks.

// IsOriginal must be sent with each request for a vote.
func (r *Replica) IsOriginal() bool { return r.isOriginal.Load() }

// MarkNotOriginal must precede a vote for a coordinator that is not original.
func (r *Replica) MarkNotOriginal() { r.isOriginal.Store(false) }

func (m *Manager) listAcknowledgedKeys(_ context.Context, request *protocol.ListAcknowledgedKeysRequest) (*protocol.AcknowledgedKeys, error) {
	r := m.Get(request.Volume)
	if r == nil || r.id != request.Replica || !r.IsOriginal() {
		return nil, rpc.Errorf(rpc.Gone, "replica %d of volume %d is not original", request.Replica, request.Volume)
	}
	// A commit that starts later names the seal in its history, so no metadata accepts it.
	if r.Volume().State != protocol.VolumeState_VOLUME_STATE_SEALED || r.pendingCommitCount.Load() > 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "volume %d may still take a commit of this replica", request.Volume)
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	keys := slices.Clone(r.acknowledged)
	keys.AddAll(r.verified)
	return &protocol.AcknowledgedKeys{Keys: keys}, nil
}

// markAcknowledged precedes the 201 for a commit. One for a repeated upload needs a replica that has verified its copy.
func (r *Replica) markAcknowledged(key uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.acknowledged.Add(key)
}
