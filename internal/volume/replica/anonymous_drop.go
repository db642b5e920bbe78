package replica

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Release 0.2.0 keeps no secret with a drop. If a disk that release 0.3.0 admitted after a missed rebuild has such a drop of a volume that was created on it,
// the files are almost certainly deleted. But a diverged history may have dropped another volume with that id, so they get 503, and are kept.

// anonymousDropInterval bounds how long another replica serves such files after its start.
const anonymousDropInterval = time.Second

func (r *Replica) hasAnonymousDrop() bool {
	if !r.Volume().IsRebuilt() || !replicaset.IsInitial(r.id) {
		return false
	}
	recorded := r.disk.catalog.GetVolume(r.volumeID)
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

func (m *Manager) checkAnonymousDrops(context.Context, *protocol.Empty) (*protocol.Empty, error) {
	for _, r := range m.ListReplicas() {
		if err := r.CheckAnonymousDrop(); err != nil && r.store.GetStats().FileCount > 0 {
			return nil, rpc.Errorf(rpc.Conflict, "%v", err)
		}
	}
	return new(protocol.Empty), nil
}
