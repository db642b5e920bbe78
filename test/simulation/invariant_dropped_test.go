package simulation

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// A sealed volume without files must be dropped. After the loss of a disk or before the finalize
// it may have to stay, and so may an import volume.
var _ = register(&invariants, invariant{name: "Dropped", checkAfterConvergence: func(s *simulation) error {
	members, _ := callMetadata(s, protocol.Members, new(protocol.Empty))
	if s.maxSeverity <= transient && s.old == nil && version.Cluster(members.GetClusterVersion()) >= version.Cluster4 {
		s.waitUntilResolved(s.checkEmptyVolumesDropped)
	}
	return nil
}})

func (s *simulation) checkEmptyVolumesDropped() error {
	volumes, err := s.listVolumes()
	volumes = filterElements(volumes, func(volume *protocol.VolumeDetail) bool {
		return volume.State == protocol.VolumeState_VOLUME_STATE_SEALED && volume.LiveFileCount == 0
	})
	if len(volumes) == 0 {
		return err
	}
	hasCopy := map[uint32]bool{} // An uncommitted copy prevents the drop.
	for _, copies := range s.scanDisks() {
		for _, stored := range copies {
			hasCopy[stored.getVolumeID()] = true
		}
	}
	for _, volume := range volumes {
		if !hasCopy[volume.Id] {
			return fmt.Errorf("an empty volume is not dropped: %v", volume)
		}
	}
	return nil
}
