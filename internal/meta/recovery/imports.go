package recovery

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// plannedPart is a part of an import whose records are in the plan.
type plannedPart struct {
	id    uint32
	state *protocol.ImportState
	// hasLiveMap is set if state.MapFile is in this part and has no tombstone. The importer of the next map deletes it.
	hasLiveMap bool
	// hasMissedSwitch is the same for state.MissedSwitchFile.
	hasMissedSwitch bool
}

func (p *planner) addPart(volume *mergedVolume, all []*protocol.Evidence) {
	if volume.isDropped() {
		for _, evidence := range all {
			if state := evidence.Volume.GetImport(); state != nil && !state.IsArchive && p.isFromNewestLog(evidence) {
				p.droppedSources[state.Source] = true
			}
		}
		return
	}
	state := volume.Import
	if state == nil {
		return
	}
	isLive := func(file uint64) bool {
		part, key := protocol.UnpackFile(file)
		return part == volume.Id && !volume.deleted.Contains(key)
	}
	p.importParts[state.Source] = append(p.importParts[state.Source], plannedPart{volume.Id, state, isLive(state.MapFile), isLive(state.MissedSwitchFile)})
	if !state.IsArchive {
		p.importSources[state.Source] = p.importSources[state.Source] || slices.ContainsFunc(all, p.isFromNewestLog)
		for _, evidence := range all {
			p.lastRecoveryCounts[state.Source] = max(p.lastRecoveryCounts[state.Source], getLastRecoveryCount(evidence))
		}
	}
}

func (p *planner) isFromNewestLog(evidence *protocol.Evidence) bool {
	newest, origin := p.newestPosition.GetRecoveryCount(), p.origins[evidence]
	if evidence.Volume != nil && slices.Contains(p.nodes, origin) {
		return slices.ContainsFunc(origin.Positions, func(position *history.Position) bool { return position.RecoveryCount == newest })
	}
	return getLastRecoveryCount(evidence) >= newest
}

func getLastRecoveryCount(evidence *protocol.Evidence) uint32 {
	return max(evidence.RecoveryCount, uint32(evidence.Volume.GetEpoch()/protocol.EpochsPerRecovery))
}

// raiseImportRevision makes the settings override those on absent disks at cluster version 2, where no later change can.
func (p *planner) raiseImportRevision() {
	if settings := proto.CloneOf(p.cluster.ImportSettings); settings != nil && p.cluster.Version < version.Cluster3 {
		settings.Revision = max(settings.Revision, uint64(p.recoveryCount)*protocol.EpochsPerRecovery)
		p.cluster.ImportSettings = settings
	}
}

// computeAbsentImportDigest returns newestPosition.ImportDigest minus the terms of the reserved ids that were found.
func (p *planner) computeAbsentImportDigest() uint64 {
	digest := p.newestPosition.GetImportDigest()
	for source := range p.importSources {
		digest -= metadata.HashImportSource(source)
	}
	return digest
}

// countAbsentImports returns the number of reserved volumes in newestPosition of which no part was found.
// A part that the newest log lacked cannot offset one that it had, and one whose loss was declared offsets none.
func (p *planner) countAbsentImports() uint32 {
	if len(p.importSources) == int(p.newestPosition.GetImportCount()) && p.computeAbsentImportDigest() == 0 {
		return 0 // These are the volumes of the position, whether or not their disks have seen its log.
	}
	absentCount := int(p.newestPosition.GetAbsentImportCount())
	knownCount := int(p.newestPosition.GetImportCount()) - absentCount
	for source, isKnown := range p.importSources {
		if isKnown || p.droppedSources[source] {
			knownCount--
		} else if p.lastRecoveryCounts[source] >= p.newestPosition.GetLossRecoveryCount() {
			absentCount--
		}
	}
	return uint32(max(knownCount, 0) + max(absentCount, 0))
}

// mergeImports gives all parts of each reserved volume one state, with a revision above those of all earlier logs.
func (p *planner) mergeImports() error {
	states := map[uint32]*protocol.ImportState{}
	for _, source := range slices.Sorted(maps.Keys(p.importSources)) {
		merged, isDiverged := mergeImportStates(p.importParts[source])
		merged.Revision = max(merged.Revision, uint64(p.recoveryCount)*protocol.EpochsPerRecovery)
		if isDiverged {
			p.summary.DivergedImports = append(p.summary.DivergedImports, source)
		}
		for _, part := range p.importParts[source] {
			if !part.state.IsArchive {
				states[part.id] = merged
			}
		}
	}
	// The records may grow, so they are split into pages again.
	pages := p.pages
	p.pages = nil
	for _, page := range pages {
		for index, key := range page.Keys {
			value, err := metadata.ReplaceImportState(key, page.Values[index], states)
			if err := cmp.Or(err, p.Put(key, value)); err != nil {
				return err
			}
			page.Values[index] = nil
		}
	}
	return nil
}

// mergeImportStates returns the last published map and the union of the recorded deletes. It ignores
// revisions, since those of different logs have no order. parts must include one that is not an archive.
// isDiverged reports a switched map that the importer of the last one did not know. Its tombstones have no effect.
func mergeImportStates(parts []plannedPart) (merged *protocol.ImportState, isDiverged bool) {
	var states []*protocol.ImportState
	var archives metadata.DeleteArchives
	for _, part := range parts {
		if part.state.IsArchive {
			archives = append(archives, part.state)
		} else {
			states = append(states, part.state)
		}
	}
	// A recovery seals all parts and skips ids, so the maps of a later log are in higher parts.
	merged = slices.MaxFunc(states, func(a, b *protocol.ImportState) int {
		return cmp.Or(cmp.Compare(getMapPart(a), getMapPart(b)), cmp.Compare(a.MapVersion, b.MapVersion))
	}).CloneWithoutDeletes()
	merged.MissedSwitchFile = 0 // Only one plan lists it.

	isListed := map[[2]uint64]bool{}
	for _, state := range states {
		merged.ArchiveCount = max(merged.ArchiveCount, state.ArchiveCount, uint32(len(archives)))
		for index, key := range state.DeletedKeys {
			cookie := state.DeletedCookies[index]
			if file := [2]uint64{key, uint64(cookie)}; !isListed[file] && !archives.HasDeleted(key, cookie) {
				isListed[file], merged.DeletedKeys, merged.DeletedCookies = true, append(merged.DeletedKeys, key), append(merged.DeletedCookies, cookie)
			}
		}
	}
	return merged, slices.ContainsFunc(parts, func(part plannedPart) bool {
		// An absent part may be among the first ids that the recovery skipped.
		return (part.state.IsSwitched && part.hasLiveMap || part.hasMissedSwitch) && getMapPart(merged)-part.id >= skippedVolumeCount/2
	})
}

func getMapPart(state *protocol.ImportState) uint32 {
	part, _ := protocol.UnpackFile(state.MapFile)
	return part
}
