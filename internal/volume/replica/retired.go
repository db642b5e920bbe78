package replica

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// RegisterRetiredProcedures registers the procedures about what retired replicas have kept.
func (m *Manager) RegisterRetiredProcedures() {
	protocol.ListUncommittedHolders.Handle(m.config.RPC, m.listUncommittedHolders)
	protocol.OfferDisplacedCopy.Handle(m.config.RPC, m.recordOffer)
	protocol.ReadDisplacedCopy.Handle(m.config.RPC, m.readDisplacedCopy)
	protocol.ListRemainingContent.Handle(m.config.RPC, m.listRemainingContent)
	protocol.CheckMissedImports.Handle(m.config.RPC, m.checkMissedImports)
	protocol.CheckAnonymousDrops.Handle(m.config.RPC, m.checkAnonymousDrops)
	protocol.ReportAnonymousDrop.Handle(m.config.RPC, m.recordAnonymousDrop)
}

func (m *Manager) listUncommittedHolders(context.Context, *protocol.Empty) (*protocol.VolumeReplicas, error) {
	disks, response := m.listLoadedDisks(), new(protocol.VolumeReplicas)
	isComplete := len(disks) == len(m.config.Disks.DescribeDisks())
	for _, d := range disks {
		for _, store := range d.ListReplicas() {
			id := store.ID()
			if r := m.Get(id.Volume); replicaset.IsInitial(id.Replica) && (r == nil || r.store != store || r.mayHaveUncommitted()) {
				response.Replicas = append(response.Replicas, &protocol.VolumeReplica{Volume: id.Volume, Replica: id.Replica})
			}
		}
		isComplete = isComplete && d.Err() == nil
	}
	// A disk that is closed at a shutdown lists no replica.
	if !isComplete || m.ctx.Err() != nil {
		// With this code, the caller does not count this server as unresponsive.
		return nil, rpc.Errorf(rpc.Misdirected, "a disk is out of service")
	}
	return response, nil
}

// reportClearedVoter calls protocol.ClearVoter for a retired store. After its erasure nothing else could show which keys it lacked,
// so it must be kept if isDeferred is set, which lasts until cluster version 4.
// It reports nothing for a store that may lack copies which it once had: one with a read fault, or on an outdated disk.
func (m *Manager) reportClearedVoter(d *disk, store *storage.ReplicaStore, states *protocol.GetFileStatesResponse) (isDeferred bool, err error) {
	id := store.ID()
	if !states.Volume.GetKeepsUncommitted() || states.Volume.IsRebuilt() || !replicaset.IsInitial(id.Replica) || d.lineage.isDiverged(id.Volume) {
		return false, nil
	}
	if m.config.Version.Get() < version.Cluster4 {
		return true, nil
	}
	stored, _, err := store.ListAllKeys()
	if retained := stored.Subtract(states.Committed).Subtract(states.Deleted); err == nil && retained.Count() <= protocol.MaxRetainedKeyCount {
		return false, m.session.ClearVoter(m.ctx, id.Volume, id.Replica, slices.Collect(retained.Keys()))
	}
	return false, nil
}
