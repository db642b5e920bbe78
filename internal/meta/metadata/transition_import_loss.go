package metadata

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func (t transition) areAllDisksLost(volume *Volume) bool {
	return !slices.ContainsFunc(volume.Replicas, func(replica ReplicaPlacement) bool {
		// An index learner has no content, so it does not keep a waiver from dropping the volume.
		isIgnored := replica.IsIndex && replica.IsLearner() && t.version.Get() >= version.Cluster5
		return !isIgnored && !t.state.IsDiskLost(replica.Server, replica.Disk)
	})
}

// publishImportLoss is publishVolume for an operator's waiver of an import volume or archive. next is nil if that drops it.
func (t transition) publishImportLoss(previous, next *Volume, hasLostMap bool) {
	source := previous.Import.Source
	if state, parts := t.getImport(source); next == nil && (previous.Import.IsArchive || len(parts) == 1 || state.IsSwitched && previous.hasMap(state)) {
		// Its recorded deletes are lost, and can be repeated only after the drop.
		t.importSettings.Store(importphase.SuspendSettings(t.importSettings.Load()))
	}
	t.publishVolume(previous, next)
	current, parts := t.getImport(source)
	if hasLostMap && current.GetIsSwitched() {
		// Only the map translates the deletes since the cutover, so they must be repeated before the cutover is undone.
		t.importSettings.Store(importphase.SuspendSettings(t.importSettings.Load()))
		t.clearMap(current, parts)
	}
	if previous.Import.IsArchive || current == nil || current.IsSwitched {
		return
	}
	// The map may name lost files, which SeaweedFS still has. Without a map, the next pass copies them again.
	t.discardMap(current, parts)
}

// clearMap keeps any cutover.
func (t transition) clearMap(current *protocol.ImportState, parts []*Volume) {
	state := proto.CloneOf(current)
	state.Revision, state.MapFile, state.MapVersion = state.Revision+1, 0, state.MapVersion+1
	t.storeImportState(parts, state)
}

// discardMap also undoes the cutover.
func (t transition) discardMap(current *protocol.ImportState, parts []*Volume) {
	state := proto.CloneOf(current)
	state.IsSwitched = false
	state.Revision, state.MapFile, state.MapVersion, state.Session, state.Owner = state.Revision+1, 0, state.MapVersion+1, 0, ""
	t.storeImportState(parts, state)
}

func (v *Volume) hasMap(state *protocol.ImportState) bool {
	mapPart, _ := protocol.UnpackFile(state.MapFile)
	return v.ID == mapPart
}

// HasMapWithoutHolder reports whether volume has the map of a cutover, and no replica on a remaining disk holds it.
func (s *State) HasMapWithoutHolder(volume *Volume) bool {
	_, key := protocol.UnpackFile(volume.Import.GetMapFile())
	return volume.Import.GetIsSwitched() && volume.hasMap(volume.Import) && slices.Contains(s.ListKeysWithoutHolder(volume.ID, key, 1), key)
}

// isMapLost reports whether a volume is cut over, and none of its import volumes has its map.
func isMapLost(state *protocol.ImportState, parts []*Volume) bool {
	return state.GetIsSwitched() && !slices.ContainsFunc(parts, func(part *Volume) bool { return part.hasMap(state) })
}

// listLostMaps returns the reserved ids for which isMapLost holds.
func (t transition) listLostMaps() []uint32 {
	return slices.DeleteFunc(t.state.ListImportSources(0, math.MaxInt), func(source uint32) bool { return !isMapLost(t.getImport(source)) })
}
