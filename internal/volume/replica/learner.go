package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// The target of a move acknowledges deletes for its source once two other replicas have synced the move. Any two that confirm the
// volume then include one that refuses metadata without the move, and metadata with it awaits the target; see package replicaset.

const maxMoveSyncDelay = time.Second

// runMoveSync sets isMoveSynced, unless the move to r ends first.
func (r *Replica) runMoveSync(ctx context.Context) {
	for delay := async.TickInterval; !r.isClosed.Load() && r.isLearner(); delay = min(2*delay, maxMoveSyncDelay) {
		if r.syncMove(ctx) {
			r.isMoveSynced.Store(true)
			return
		}
		if !async.Sleep(ctx, delay) {
			return
		}
	}
}

func (r *Replica) isLearner() bool { return r.Volume().FindMember(r.id).IsLearner() }

// syncMove reports whether enough replicas have synced the move to r. As in a confirmation, only a waiver excuses one.
func (r *Replica) syncMove(ctx context.Context) bool {
	callContext, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	volume, addresses := r.Volume(), r.ListAddresses()[1:]
	replicaIDs := make(chan uint32, len(addresses))
	for _, address := range addresses {
		r.manager.workers.Go(func() {
			// After an error, the id is 0.
			response, _ := protocol.PersistMove.Call(callContext, r.manager.config.Peers.Client(address), &protocol.VolumeReplica{Volume: r.volumeID, Replica: r.id})
			replicaIDs <- response.GetReplicas()[r.volumeID]
		})
	}
	synced := map[uint32]bool{}
	hasSynced := func(index int) bool { return synced[volume.Replicas[index].Id] }
	for range addresses {
		if synced[<-replicaIDs] = true; volume.ReplicaSet().IsMoveRecorded(hasSynced) {
			return true
		}
	}
	return volume.ReplicaSet().CountVoters(func(index int) bool { return !hasSynced(index) && !volume.Replicas[index].IsWaived }) == 0
}

// persistMove fails with the code Misdirected, so that the caller does not count this server as unresponsive.
func (m *Manager) persistMove(ctx context.Context, target *protocol.VolumeReplica) (*protocol.PersistResponse, error) {
	deadline := time.Now().Add(metaclient.RequestTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	r, err := m.Resolve(ctx, target.Volume)
	if err == nil {
		err = r.waitForMember(ctx, target.Replica, deadline)
	}
	if err == nil {
		err = r.disk.WaitForCatalogSync(ctx) // The catalog gets a volume before the replica does.
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Misdirected, "%v", err)
	}
	return NewPersistResponse(r), nil
}

// waitForMember returns nil once Volume has, or has had, the replica with replicaID.
func (r *Replica) waitForMember(ctx context.Context, replicaID uint32, deadline time.Time) error {
	for r.Volume().NextReplica <= replicaID {
		if _, err := r.manager.session.WaitForBarrier(ctx, deadline); err != nil {
			return err
		}
		if r.isClosed.Load() || !async.Sleep(ctx, time.Millisecond) {
			return fmt.Errorf("the server has not learned of replica %d of volume %d", replicaID, r.volumeID)
		}
	}
	return nil
}

// NewPersistResponse names those of replicas that count in a quorum.
func NewPersistResponse(replicas ...*Replica) *protocol.PersistResponse {
	response := &protocol.PersistResponse{Replicas: make(map[uint32]uint32, len(replicas))}
	for _, r := range replicas {
		if !r.isLearner() || r.isMoveSynced.Load() {
			response.Replicas[r.volumeID] = r.id
		}
	}
	return response
}

// CheckExpectedDisk fails if a caller that has not learned of the move to r would count r as the move's source.
func (r *Replica) CheckExpectedDisk(expectedDisk uint64) error {
	member := r.Volume().FindMember(r.id)
	if expectedDisk != 0 && member.IsLearner() && member.Disk != expectedDisk {
		return rpc.Errorf(rpc.Misdirected, "replica %d of volume %d is the target of a move, and is not on disk %016x", r.id, r.volumeID, expectedDisk)
	}
	return nil
}
