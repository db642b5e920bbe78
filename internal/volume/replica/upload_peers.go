package replica

import "github.com/mosaic-lens/smalti/internal/cluster/protocol"

// ListUploadPeers implements metaclient.Inventory.
func (m *Manager) ListUploadPeers() map[uint32]string {
	addresses := make(map[uint32]string)
	for _, r := range m.ListReplicas() {
		if volume := r.Volume(); volume.GetState() == protocol.VolumeState_VOLUME_STATE_WRITABLE {
			for _, member := range volume.GetReplicas() {
				addresses[member.Server] = member.Location.GetAddress()
			}
		}
	}
	delete(addresses, m.session.ServerID())
	return addresses
}
