package replica

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// A server opens only its first replica of a volume; see metadata.Server.IsShadowed. The others may have the last copy of
// a file, so they answer ReadCopy, with the checks of any replica. They take no upload, repair nothing, and report only their confirmation.

func (m *Manager) OpenColocatedReplicas(volumeID uint32) []*Replica {
	m.mutex.RLock()
	_, members := m.listColocatedMembersLocked(volumeID)
	replicas := m.colocated[volumeID]
	m.mutex.RUnlock()
	if len(members) == 0 || replicas != nil {
		return replicas
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.colocated[volumeID] == nil {
		volume, members := m.listColocatedMembersLocked(volumeID)
		for _, member := range members {
			d, id := m.findUsableDiskLocked(member.Disk), storage.ReplicaID{Volume: volumeID, Replica: member.Id}
			if d != nil && d.stores[id] != nil && m.MatchesCatalog(d, volume) {
				m.colocated[volumeID] = append(m.colocated[volumeID], newReplica(m, volume, d, d.stores[id]))
			}
		}
	}
	return m.colocated[volumeID]
}

// findReplica returns the open or colocated replica with the given ids, or nil.
func (m *Manager) findReplica(volumeID, replicaID uint32) *Replica {
	if r := m.Get(volumeID); r != nil && r.id == replicaID {
		return r
	}
	for _, r := range m.OpenColocatedReplicas(volumeID) {
		if r.id == replicaID {
			return r
		}
	}
	return nil
}

// describeColocatedReplicas returns the confirmations of the replicas that open shadows, and starts those that are due.
// The volume may have no quorum without them, and no replica of an unconfirmed volume is removed.
func (m *Manager) describeColocatedReplicas(open *Replica) (statuses []metaclient.ReplicaStatus) {
	restartCount, serverID := m.session.GetRestartCount(), m.session.ServerID()
	isColocated := func(member *protocol.VolumeMember) bool { return member.Server == serverID && member.Id != open.id }
	if restartCount == 0 || !slices.ContainsFunc(open.Volume().Replicas, isColocated) {
		return nil
	}
	addStatus := func(replicaID uint32, stats storage.Stats, mayHaveUncommitted bool) {
		statuses = append(statuses, metaclient.ReplicaStatus{
			Volume: open.volumeID, Replica: replicaID, SizeBytes: uint64(stats.SizeBytes), GarbageBytes: uint64(stats.GarbageBytes), FileCount: uint32(stats.FileCount),
			MissingCount: protocol.UnknownMissingCount, MayHaveUncommitted: mayHaveUncommitted, RestartCount: restartCount,
		})
	}
	volume := open.Volume()
	for _, replicaID := range m.listEmptyColocatedReplicas(open.volumeID) {
		// It has no store to report on after its removal, so it denies all keys now, unless its disk may be an earlier copy.
		addStatus(replicaID, storage.Stats{}, volume.State != protocol.VolumeState_VOLUME_STATE_SEALED || volume.FindMember(replicaID).GetDivergenceSlot() != 0)
	}
	for _, r := range m.OpenColocatedReplicas(open.volumeID) {
		if r.confirmation.restartCount.Load() < restartCount {
			r.StartLoading()
			continue
		}
		addStatus(r.id, r.store.GetStats(), true)
	}
	return statuses
}

// listEmptyColocatedReplicas returns the ids of those that have neither a store nor a tombstone. Only an open replica gets a store.
func (m *Manager) listEmptyColocatedReplicas(volumeID uint32) (ids []uint32) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	_, members := m.listColocatedMembersLocked(volumeID)
	for _, member := range members {
		d := m.findUsableDiskLocked(member.Disk)
		if d != nil && d.stores[storage.ReplicaID{Volume: volumeID, Replica: member.Id}] == nil && d.catalog.ListTombstonesExcept(volumeID, nil).Count() == 0 {
			ids = append(ids, member.Id)
		}
	}
	return ids
}

func (m *Manager) listColocatedMembersLocked(volumeID uint32) (volume *protocol.Volume, members []*protocol.VolumeMember) {
	var placedID uint32
	if current := m.replicas[volumeID]; current != nil {
		volume, placedID = current.Volume(), current.id
	} else if placed := m.unopened[volumeID]; placed != nil {
		volume, placedID = placed.volume, placed.id.Replica
	}
	return volume, slices.DeleteFunc(slices.Clone(volume.GetReplicas()), func(member *protocol.VolumeMember) bool {
		return member.Server != m.session.ServerID() || member.Id == placedID
	})
}

// closeColocatedReplicasLocked follows every change of the volume or of the disks' grants. The next request opens them again.
func (m *Manager) closeColocatedReplicasLocked(volumeID uint32) {
	for _, r := range m.colocated[volumeID] {
		r.isClosed.Store(true)
	}
	delete(m.colocated, volumeID)
}
