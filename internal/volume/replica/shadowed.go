package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// A server opens only its first replica of a volume; see metadata.Server.IsShadowed. The others may have the last copy of
// a file, so they answer ReadCopy, with the checks of any replica. They take no upload, repair nothing and report nothing.

// serveShadowedCopy is serveCopy for the shadowed replicas, after the open one has failed with openErr. Its error wraps only openErr.
func (m *Manager) serveShadowedCopy(ctx context.Context, request *protocol.ReadCopyRequest, reply func(*protocol.ReadCopyResponse), openErr error) error {
	for _, r := range m.openShadowedReplicas(request.Volume) {
		err := r.serveCopy(ctx, request, reply)
		if err == nil {
			return nil
		}
		openErr = fmt.Errorf("%w; replica %d: %s", openErr, r.id, err.Error())
	}
	return openErr
}

func (m *Manager) openShadowedReplicas(volumeID uint32) []*Replica {
	m.mutex.RLock()
	_, members := m.listShadowedMembersLocked(volumeID)
	replicas := m.shadowed[volumeID]
	m.mutex.RUnlock()
	if len(members) == 0 || replicas != nil {
		return replicas
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.shadowed[volumeID] == nil {
		volume, members := m.listShadowedMembersLocked(volumeID)
		for _, member := range members {
			d, id := m.findUsableDiskLocked(member.Disk), storage.ReplicaID{Volume: volumeID, Replica: member.Id}
			if d != nil && d.stores[id] != nil && m.matchesCatalog(d, volume) {
				m.shadowed[volumeID] = append(m.shadowed[volumeID], newReplica(m, volume, d, d.stores[id]))
			}
		}
	}
	return m.shadowed[volumeID]
}

func (m *Manager) listShadowedMembersLocked(volumeID uint32) (volume *protocol.Volume, members []*protocol.VolumeMember) {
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

// closeShadowedReplicasLocked follows every change of the volume or of the disks' grants. The next request opens them again.
func (m *Manager) closeShadowedReplicasLocked(volumeID uint32) {
	for _, r := range m.shadowed[volumeID] {
		r.isClosed.Store(true)
	}
	delete(m.shadowed, volumeID)
}
