package replica

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// Release 0.2.0 keeps no secret with a drop. If a disk that release 0.3.0 admitted after a missed rebuild has such a drop of a volume that was created on it,
// the files are almost certainly deleted. But a diverged history may have dropped another volume with that id, so they get 503, and are kept.

// anonymousDropInterval bounds how long another replica serves such files after its start.
const anonymousDropInterval = time.Second

func (r *Replica) hasAnonymousDrop() bool {
	if !r.Volume().IsRebuilt() || !replicaset.IsInitial(r.id) {
		return false
	}
	return isAnonymousDrop(r.disk.catalog.GetVolume(r.volumeID))
}

func isAnonymousDrop(recorded *protocol.Volume) bool {
	return recorded.IsDropped() && len(recorded.Secret) == 0
}

// runAnonymousDropReports repeats the report until the replica is closed, since the receivers keep it only in memory.
func (r *Replica) runAnonymousDropReports() {
	m := r.manager
	for isRunning := true; isRunning && !r.isClosed.Load(); isRunning = async.Sleep(m.ctx, anonymousDropInterval) {
		for _, member := range r.Volume().Replicas {
			protocol.ReportAnonymousDrop.Send(m.config.Peers.Client(member.Location.GetAddress()), &protocol.VolumeReplica{Volume: r.volumeID, Replica: r.id})
		}
	}
}

func (m *Manager) recordAnonymousDrop(_ context.Context, witness *protocol.VolumeReplica) (*protocol.Empty, error) {
	if r := m.Get(witness.Volume); r != nil {
		r.anonymousDropReporter.Store(witness.Replica)
	}
	return new(protocol.Empty), nil
}

// mayHaveAnonymousDrop reports whether hasAnonymousDrop can hold for some replica of the volume.
func (r *Replica) mayHaveAnonymousDrop() bool {
	volume := r.Volume()
	return volume.IsRebuilt() && volume.FormatVersion() < version.Cluster3
}

// needsDropSearch reports whether a replica that has not been asked may have such a drop. The first declaration of loss asks every server.
func (r *Replica) needsDropSearch() bool {
	return r.mayHaveAnonymousDrop() && !r.hasSearchedDrops.Load() && r.manager.witness.GetNewest().GetMinLossEpoch() == 0
}

// runDropSearch precedes the first read, by which time another replica may have stopped.
func (r *Replica) runDropSearch() {
	for isRunning := true; isRunning && !r.isClosed.Load() && r.needsDropSearch() && r.searchDrops(r.manager.ctx) != nil; {
		isRunning = async.Sleep(r.manager.ctx, anonymousDropInterval)
	}
}

// searchDrops reads the catalog entries of the other initial replicas.
func (r *Replica) searchDrops(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	for _, member := range r.Volume().Replicas {
		if member.Id == r.id || !replicaset.IsInitial(member.Id) {
			continue
		}
		address := member.Location.GetAddress()
		response, _ := protocol.ListEvidence.Call(ctx, r.manager.config.Peers.Client(address), &protocol.ListEvidenceRequest{FirstVolume: r.volumeID, EndVolume: r.volumeID + 1})
		index := slices.IndexFunc(response.GetEvidence(), func(evidence *protocol.Evidence) bool { return evidence.Disk == member.Disk })
		if index < 0 { // Also after an error.
			return rpc.Errorf(rpc.Unavailable, `a rebuild by an earlier release may have missed the drop of volume %d; start %s, or run "smalti admin recover --declare-loss"`, r.volumeID, address)
		}
		if isAnonymousDrop(response.Evidence[index].Volume) {
			r.anonymousDropReporter.Store(member.Id)
		}
	}
	r.hasSearchedDrops.Store(true)
	return nil
}

// CheckUndropped is CheckAnonymousDrop for a read.
func (r *Replica) CheckUndropped(ctx context.Context) error {
	if r.needsDropSearch() {
		if err := r.searchDrops(ctx); err != nil {
			return err
		}
	}
	return r.CheckAnonymousDrop()
}

// CheckAnonymousDrop fails while a replica with such a drop is a member of the volume.
func (r *Replica) CheckAnonymousDrop() error {
	witnessID := r.anonymousDropReporter.Load()
	if witnessID == 0 {
		return nil
	}
	witness := r.Volume().FindMember(witnessID)
	if witness == nil {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "%[2]s has recorded a drop of volume %[1]d, so its files are probably deleted; delete them again, or keep them with: smalti admin move %[1]d %[2]s",
		r.volumeID, witness.Location.GetAddress())
}

// addAnonymousDropBytes adds to DiskStatus.UnknownBytes the size of each replica that has files and fails CheckAnonymousDrop.
func (m *Manager) addAnonymousDropBytes(statuses []*protocol.DiskStatus) {
	for _, r := range m.ListReplicas() {
		if r.CheckAnonymousDrop() == nil {
			continue
		}
		stats := r.store.GetStats()
		for _, status := range statuses {
			if status.Disk == r.disk.ID() && stats.FileCount > 0 {
				status.UnknownBytes += uint64(stats.SizeBytes)
			}
		}
	}
}

func (m *Manager) checkAnonymousDrops(ctx context.Context, _ *protocol.Empty) (*protocol.Empty, error) {
	// A replica that has just opened has yet to receive a report.
	if slices.ContainsFunc(m.ListReplicas(), (*Replica).mayHaveAnonymousDrop) && !async.Sleep(ctx, 2*anonymousDropInterval) {
		return nil, ctx.Err()
	}
	for _, r := range m.ListReplicas() {
		if err := r.CheckAnonymousDrop(); err != nil && r.store.GetStats().FileCount > 0 {
			return nil, rpc.Errorf(rpc.Conflict, "%v", err)
		}
	}
	return new(protocol.Empty), nil
}
