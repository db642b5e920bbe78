package simulation

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A sealed volume without files must be dropped. After the loss of a disk or the restart of a metadata majority
// it may have to stay, and so may an import volume.
var _ = register(&invariants, invariant{name: "Dropped", checkAfterConvergence: func(s *simulation) error {
	if s.maxSeverity <= transient && s.old == nil {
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
		if hasCopy[volume.Id] {
			continue
		}
		states, err := callMetadata(s, protocol.GetFileStates, &protocol.GetFileStatesRequest{Volume: volume.Id, Replica: volume.Replicas[0].Id})
		if err != nil {
			return err
		}
		if states.RestartCount == 0 {
			return fmt.Errorf("an empty volume is not dropped: %v", volume)
		}
	}
	return nil
}
