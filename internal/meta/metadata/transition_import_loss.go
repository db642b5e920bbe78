package metadata

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
)

func (t transition) areAllDisksLost(volume *Volume) bool {
	return !slices.ContainsFunc(volume.Replicas, func(replica ReplicaPlacement) bool { return !t.state.IsDiskLost(replica.Server, replica.Disk) })
}

// publishImportLoss is publishVolume for an operator's waiver of an import volume or archive. next is nil if that drops it.
func (t transition) publishImportLoss(previous, next *Volume) {
	source := previous.Import.Source
	if _, parts := t.getImport(source); next == nil && (previous.Import.IsArchive || len(parts) == 1) {
		// Its recorded deletes are lost, and can be repeated only after the drop.
		t.importSettings.Store(importphase.SuspendSettings(t.importSettings.Load()))
	}
	t.publishVolume(previous, next)
	current, parts := t.getImport(source)
	if previous.Import.IsArchive || current == nil || current.IsSwitched {
		return
	}
	// The map may name lost files, which SeaweedFS still has. Without a map, the next pass copies them again.
	state := proto.CloneOf(current)
	state.Revision, state.MapFile, state.MapVersion, state.Session, state.Owner = state.Revision+1, 0, state.MapVersion+1, 0, ""
	t.storeImportState(parts, state)
}
