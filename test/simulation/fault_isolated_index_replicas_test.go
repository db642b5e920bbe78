package simulation

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// Repair recreates all replicas of an encoded volume from the log, while the old ones still reach each other, the shards and the clients.
var _ = register(&faults, fault{name: "all index replicas without the log", severity: transient, needsStripes: true, inject: func(s *simulation, _ *machine) bool {
	volumes := s.listEncodedVolumes()
	for attempt := 0; attempt < 10 && len(volumes) == 0; attempt++ {
		s.sleep(2 * time.Second)
		volumes = s.listEncodedVolumes()
	}
	if len(volumes) == 0 {
		return false
	}
	volume := drawElement(s, volumes)
	isolated := filterElements(s.listMachines(volumeRole), func(m *machine) bool {
		return slices.ContainsFunc(volume.Replicas, func(replica *protocol.ReplicaDetail) bool { return replica.Address == m.address })
	})
	s.logf("%v, with the replicas of volume %d, are cut off from the metadata nodes", isolated, volume.Id)
	defer s.cutBothWays(isolated, s.listMachines(metadataRole))()
	s.deleteAndReadAt(volume.Id, isolated, 2*repairGracePeriod+s.drawDuration(2*repairGracePeriod))
	return slices.ContainsFunc(s.getVolume(volume.Id).GetReplicas(), func(replica *protocol.ReplicaDetail) bool {
		return replica.IsIndex && !slices.Contains(isolated, s.findMachine(replica.Address))
	})
}})
