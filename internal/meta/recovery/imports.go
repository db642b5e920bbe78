package recovery

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// importStates has, by reserved id and then by volume id, the states of the import volumes and archives of a plan.
type importStates map[uint32]map[uint32]*protocol.ImportState

// add ignores a volume that is dropped or has no import state. The report with the highest epoch need not have the
// newest state: its log may stem from a rebuild that lacked the disks of the other reports.
func (s importStates) add(volume *MergedVolume, reports []*protocol.Evidence) {
	state := volume.Import
	if state == nil || volume.isDropped() {
		return
	}
	distinct := []*protocol.ImportState{state}
	for _, report := range reports {
		reported := report.Volume.GetImport()
		isKnown := func(known *protocol.ImportState) bool { return proto.Equal(known, reported) }
		if reported != nil && bytes.Equal(report.Volume.Secret, volume.Secret) && !slices.ContainsFunc(distinct, isKnown) {
			distinct = append(distinct, reported)
		}
	}
	if len(distinct) > 1 && !state.IsArchive {
		state = mergeImportStates(distinct)
	}
	if s[state.Source] == nil {
		s[state.Source] = map[uint32]*protocol.ImportState{}
	}
	s[state.Source][volume.Id] = state
}

// excludeUsedIDs removes the ids of volumes from the reserved ones. An earlier rebuild may have lacked every disk with the reservation.
func (p *planner) excludeUsedIDs() error {
	for _, source := range slices.Sorted(maps.Keys(p.imports)) {
		if _, isUsed := slices.BinarySearch(p.usedIDs, source); isUsed {
			return fmt.Errorf("the id %d is that of an imported volume, and of one that was created after a rebuild without the import's servers; stop the servers of the one to set aside", source)
		}
	}
	p.cluster.ImportSettings = p.cluster.ImportSettings.ExcludeVolumes(p.usedIDs)
	return nil
}

// mergeImports suspends the import, since an absent disk may have import volumes of which no source has a trace.
// It gives those of each reserved volume one state, with a revision above those of all earlier logs.
func (p *planner) mergeImports(servers []*source) error {
	states, bySource := map[uint32]*protocol.ImportState{}, map[uint32]*protocol.ImportState{}
	for sourceID, found := range p.imports {
		var ordered []*protocol.ImportState
		for _, id := range slices.Sorted(maps.Keys(found)) {
			ordered = append(ordered, found[id])
		}
		merged := mergeImportStates(ordered)
		merged.Revision = max(merged.Revision, uint64(p.recoveryCount)*protocol.EpochsPerRecovery)
		p.repairClassName(merged.Class)
		bySource[sourceID] = merged
		for id, state := range found {
			if !state.IsArchive {
				states[id] = merged
			}
		}
	}
	isUntranslated := func(missed *protocol.ImportState) bool {
		return missed.HasUntranslatedTombstones(bySource[missed.Source])
	}
	p.cluster.ImportSettings = importphase.SuspendSettings(p.cluster.ImportSettings)
	if slices.ContainsFunc(servers, func(server *source) bool { return slices.ContainsFunc(server.MissedImports, isUntranslated) }) {
		p.cluster.ImportSettings = importphase.SuspendCutovers(p.cluster.ImportSettings)
	}
	p.summary.MayLackParts = p.cluster.ImportSettings.GetEndReserved() != 0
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

// mergeImportStates returns the last published map of found, no lease, and the union of the recorded deletes that
// are in no archive. It ignores revisions, since those of different logs have no order.
func mergeImportStates(found []*protocol.ImportState) *protocol.ImportState {
	var states []*protocol.ImportState
	var archives metadata.DeleteArchives
	for _, state := range found {
		if state.IsArchive {
			archives = append(archives, state)
		} else {
			states = append(states, state)
		}
	}
	merged := selectLastMap(states).CloneWithoutDeletes()
	merged.Session, merged.Owner = 0, ""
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
	return merged
}

// selectLastMap returns the state with the last map, or nil for no states.
func selectLastMap(states []*protocol.ImportState) (last *protocol.ImportState) {
	for _, state := range states {
		// A rebuild seals all volumes and skips ids, so the maps of a later log are in higher ones.
		if cmp.Or(cmp.Compare(getMapVolume(state), getMapVolume(last)), cmp.Compare(state.MapVersion, last.GetMapVersion())) >= 0 {
			last = state
		}
	}
	for _, state := range states {
		if state.MapFile == 0 && state.MapVersion > last.MapVersion {
			last = state // A waiver has discarded the map.
		}
	}
	return last
}

func getMapVolume(state *protocol.ImportState) uint32 {
	id, _ := protocol.UnpackFile(state.GetMapFile())
	return id
}
