package metaclient

import "github.com/mosaic-lens/smalti/internal/cluster/protocol"

// ReportSyncedTombstones sends replicas to every metadata node, once.
func (s *Session) ReportSyncedTombstones(replicas *protocol.VolumeReplicas) {
	for _, client := range s.metadata.group.Clients() {
		protocol.ReportSyncedTombstones.Send(client, replicas)
	}
}
