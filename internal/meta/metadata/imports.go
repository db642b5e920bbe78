package metadata

import (
	"fmt"
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// A reserved volume id never belongs to a Volume. The files of the SeaweedFS volume with that id
// are in import volumes: volumes with ordinary ids, whose Import names the reserved one.

var errVolumeReserved = fmt.Errorf(`%w: its id is reserved, and "smalti admin imports" lists the import volumes that have its files`, ErrUnknownVolume)

// ImportSettingsConflictKey is the conflict key of ConfigureImports. No volume has its id.
var ImportSettingsConflictKey = VolumeConflictKey(1<<32 - 1)

// ImportSettings returns the settings, which must not be modified, or nil if no id is reserved.
func (s *State) ImportSettings() *protocol.ImportSettings {
	return s.current.Load().importSettings.Load()
}

// HasCreatedVolumes reports whether the cluster has ever had a volume.
func (s *State) HasCreatedVolumes() bool {
	settings := s.ImportSettings()
	return s.NextVolumeID() > 1+settings.GetEndReserved()-settings.GetFirstReserved()
}

// HasUnseenVolumes reports whether any id gets ErrUnseenVolume.
func (s *State) HasUnseenVolumes() bool {
	return slices.ContainsFunc(s.current.Load().listUnknownVolumes(), func(ids *VolumeRange) bool { return !ids.IsLost })
}

// GetImportPhase returns the phase of the import.
func (s *State) GetImportPhase() importphase.Phase {
	c := s.current.Load()
	// The finalize stores the suspension before the version.
	if c.version.Get() == version.Cluster3 && c.hasUndeclaredRebuild() {
		return importphase.GetPhase(importphase.SuspendSettings(c.importSettings.Load()))
	}
	return importphase.GetPhase(c.importSettings.Load())
}

// hasUndeclaredRebuild reports whether the unknown ids of a rebuild may belong to import volumes that can still return.
func (c *contents) hasUndeclaredRebuild() bool {
	return slices.ContainsFunc(c.listUnknownVolumes(), func(ids *VolumeRange) bool { return !ids.IsLost && !ids.HasNoParts })
}

// HasCutoverAfterUnknownVolumes reports whether source is cut over, and unknown ids lie between the reservation and the volume with its map.
func (s *State) HasCutoverAfterUnknownVolumes(source uint32) bool {
	state, _ := s.GetImport(source)
	mapVolume, _ := protocol.UnpackFile(state.GetMapFile())
	return state.GetIsSwitched() && slices.ContainsFunc(s.current.Load().listUnknownVolumes(), func(ids *VolumeRange) bool {
		return !ids.IsUnused && ids.Last >= s.ImportSettings().GetEndReserved() && ids.Last < mapVolume
	})
}

// GetImport returns the state of a reserved volume and its import volumes in id order, or nil if it has none. It omits the archives.
func (s *State) GetImport(source uint32) (*protocol.ImportState, []*Volume) {
	return s.current.Load().getImport(source)
}

func (c *contents) getImport(source uint32) (state *protocol.ImportState, parts []*Volume) {
	parts = slices.DeleteFunc(c.resolveVolumes(c.listParts(source)), func(part *Volume) bool { return part.Import.IsArchive })
	// The copies differ while a command is applied, and may after a recovery.
	for _, part := range parts {
		if part.Import.Revision > state.GetRevision() {
			state = part.Import
		}
	}
	return state, parts
}

// ListImportSources returns, in ascending order, up to limit reserved ids above afterSource that have an import volume.
func (s *State) ListImportSources(afterSource uint32, limit int) (sources []uint32) {
	for source := range s.current.Load().importParts.from(afterSource) {
		if len(sources) == limit {
			break
		}
		if source > afterSource {
			sources = append(sources, source)
		}
	}
	return sources
}

func (c *contents) listParts(source uint32) idSet {
	if ids := c.importParts.get(source); ids != nil {
		return *ids
	}
	return nil
}

// indexPart adds or removes a volume, if it is an import volume.
func (c *contents) indexPart(volume *Volume, isMember bool) {
	source := volume.Import.GetSource()
	if source == 0 {
		return
	}
	c.importParts.set(source, new(slices.Clone(c.listParts(source)).update(volume.ID, isMember)))
}

// AreImportsBlocked reports whether the import is suspended, and either unfinished or without the map or an archive of a cutover.
func (s *State) AreImportsBlocked() bool {
	phase, c := s.GetImportPhase(), s.current.Load()
	isIncomplete := func(source uint32) bool {
		state, parts := c.getImport(source)
		return isMapLost(state, parts) || c.lacksArchives(source, state)
	}
	return phase.IsSuspended() && (!phase.IsFinished() || slices.ContainsFunc(s.ListImportSources(0, math.MaxInt), isIncomplete))
}

func (c *contents) lacksArchives(source uint32, state *protocol.ImportState) bool {
	return len(c.getDeleteArchives(source)) < int(state.GetArchiveCount())
}

// DescribeImport returns the state of a reserved volume, and the ids of its import volumes and archives.
func (s *State) DescribeImport(source uint32) (response *protocol.LookupImportResponse, volumeIDs []uint32) {
	c := s.current.Load()
	state, parts := c.getImport(source)
	response = &protocol.LookupImportResponse{Settings: s.ImportSettings(), State: state, PrivateClass: s.Collections().FindImportClass(source)}
	isSuspended, unknown := s.GetImportPhase().IsSuspended(), c.listUnknownVolumes()
	if c.lacksArchives(source, state) {
		// A rebuild by release 0.3.0 did not always suspend the import. A declaration marks all ranges, and the first is from the rebuild.
		response.MayHaveAbsentParts = isSuspended || !s.HasDeclaredLoss() && len(unknown) > 0 && !unknown[0].IsLost
	} else {
		response.MayHaveAbsentParts = isSuspended && (!state.GetIsSwitched() || response.Settings.GetSuspendsCutovers() || isMapLost(state, parts))
	}
	var mainFileCount uint32
	for _, part := range parts {
		response.Parts = append(response.Parts, &protocol.ImportPart{Volume: part.ID, Secret: part.Secret[:], NextKey: part.NextKey})
		if status, _ := s.GetVolumeStatus(part.ID); status.LiveCount >= mainFileCount {
			response.MainPart, mainFileCount = part.ID, status.LiveCount
		}
	}
	return response, c.listParts(source)
}

// TakesImportedFiles reports whether an importer may be granted keys of an import volume.
func (v *Volume) TakesImportedFiles() bool {
	return v.State == Draining && !v.KeepsUncommitted && !replicaset.HasAddedReplica(v.NextReplica) && v.SizeLimitBytes > 0
}

// KeepsImportState reports whether v is an import volume whose drop could lose the state of its import.
// Once there is a map, its file keeps one import volume from being dropped.
func (v *Volume) KeepsImportState() bool { return v.Import != nil && v.Import.MapFile == 0 }
