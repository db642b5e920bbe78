package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// persistVolumeTimeout covers a load of the file states and a sync.
const persistVolumeTimeout = 5 * time.Second

// PersistVolume returns nil once a majority of the voters of volume have synced it, and the tombstones of deleted, in their catalogs.
// A rebuild of the metadata then has both, and metadata without them is refused.
func (m *Manager) PersistVolume(ctx context.Context, volume *protocol.Volume, deleted bitmap.Bitmap) error {
	ctx, cancel := context.WithTimeout(ctx, persistVolumeTimeout)
	defer cancel()
	request := &protocol.PersistVolumeRequest{Volume: volume.Id, Epoch: volume.Epoch, Deleted: deleted}
	type result struct {
		replicaID uint32
		err       error
	}
	results := make(chan result, len(volume.Replicas))
	for _, member := range volume.Replicas {
		m.workers.Go(func() {
			response, err := protocol.PersistVolume.Call(ctx, m.config.Peers.Client(member.Location.GetAddress()), request)
			results <- result{response.GetReplicas()[volume.Id], err}
		})
	}
	var failures []error
	hasSynced := map[uint32]bool{}
	for range volume.Replicas {
		synced := <-results
		hasSynced[synced.replicaID], failures = true, append(failures, synced.err)
		if volume.ReplicaSet().HasVoterMajority(func(index int) bool { return hasSynced[volume.Replicas[index].Id] }) {
			return nil
		}
	}
	return rpc.Errorf(rpc.Unavailable, "no majority of the replicas has synced epoch %d of volume %d: %v", volume.Epoch, volume.Id, errors.Join(failures...))
}

// persistVolume fails with the code Misdirected, so that the caller does not count this server as unresponsive.
func (m *Manager) persistVolume(ctx context.Context, request *protocol.PersistVolumeRequest) (*protocol.PersistResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, persistVolumeTimeout)
	defer cancel()
	r, err := m.Resolve(ctx, request.Volume)
	if err == nil {
		err = r.syncVolume(ctx, request.Epoch, request.Deleted)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Misdirected, "%v", err)
	}
	return NewPersistResponse(r), nil
}

func (r *Replica) syncVolume(ctx context.Context, epoch uint64, deleted bitmap.Bitmap) error {
	// The catalog gets a volume before the replica does.
	for r.Volume().Epoch < epoch {
		if r.manager.session.RequestHeartbeat(); r.isClosed.Load() || !async.Sleep(ctx, SettingsPollInterval) {
			return fmt.Errorf("the server has not learned of epoch %d of volume %d", epoch, r.volumeID)
		}
	}
	if unrecorded := deleted.Subtract(r.disk.catalog.ListTombstonesExcept(r.volumeID, nil)); unrecorded.Count() > 0 {
		// The caller may follow a diverged history.
		states, err := r.LoadStates(ctx)
		if err != nil {
			return err
		}
		if keyCount := unrecorded.Subtract(states.Deleted).Count(); keyCount > 0 {
			return fmt.Errorf("the metadata nodes have not confirmed %d deletes in volume %d", keyCount, r.volumeID)
		}
		r.disk.catalog.AddTombstones(r.volumeID, slices.Collect(unrecorded.Keys()))
	}
	return r.disk.WaitForCatalogSync(ctx)
}

// PersistPosition returns nil once d refuses metadata that is older than what this server has seen.
func (m *Manager) PersistPosition(d *Disk) error { return m.persistCatalog(d) }

// IsDiskUsable reports whether d works, and its volumes were listed under its current grant.
func (m *Manager) IsDiskUsable(d *Disk) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return d.isUsable && d.Err() == nil
}

// CheckEncoding collects the proof that volume, as it is now, needs neither a former full replica nor a former shard. The error says what it lacks.
func (m *Manager) CheckEncoding(ctx context.Context, volume *protocol.Volume) (proof retention.Encoding, err error) {
	syncErr := m.PersistVolume(ctx, volume, nil)
	proof = retention.Encoding{IsVolumeSynced: syncErr == nil, ShardCount: stripeclient.GetShardCount(volume.Stripe)}
	proof.HasIndexReplica = volume.HasIndexReplica()
	statuses, statErr := m.config.Stripes.StatShards(ctx, volume.Stripe, volume.Stripe.GetDescriptorDigest())
	proof.IntactShardCount = len(slices.DeleteFunc(statuses, func(status *protocol.ShardStatus) bool { return status == nil || status.IsCorrupt }))
	return proof, errors.Join(syncErr, statErr)
}
