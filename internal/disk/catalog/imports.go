package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// PutImportSettings records settings, which may be nil, unless the catalog has their revision or a later one. It needs cluster version 3.
func (c *Catalog) PutImportSettings(settings *protocol.ImportSettings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if newer := c.importSettings.SelectNewer(settings); newer != c.importSettings {
		c.importSettings, c.unsyncedImportSettings = newer, newer
	}
}

// GetImportSettings returns the newest Update.ImportSettings, which must not be modified, or nil.
func (c *Catalog) GetImportSettings() *protocol.ImportSettings {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.importSettings
}

// keepMissedImport adds to e.MissedImports what next lacks of the entry's state, if next is from a later log.
func (e *Entry) keepMissedImport(next *protocol.Volume) {
	state := e.Volume.GetImport()
	if state == nil || next.Epoch/protocol.EpochsPerRecovery == e.Volume.Epoch/protocol.EpochsPerRecovery {
		return
	}
	missed := state.CloneWithoutDeletes()
	nextKeys, nextCookies := next.Import.GetDeletedKeys(), next.Import.GetDeletedCookies()
	for index, key := range state.DeletedKeys {
		// A list only grows until it is archived, so no search is needed. Repeating a known delete is harmless.
		if cookie := state.DeletedCookies[index]; index >= len(nextKeys) || nextKeys[index] != key || nextCookies[index] != cookie {
			missed.DeletedKeys, missed.DeletedCookies = append(missed.DeletedKeys, key), append(missed.DeletedCookies, cookie)
		}
	}
	if missed.MapVersion > next.Import.GetMapVersion() {
		missed.PartTombstones = slices.Clone(e.Deleted)
	}
	if len(missed.DeletedKeys) > 0 || missed.MapVersion > next.Import.GetMapVersion() || missed.ArchiveCount > next.Import.GetArchiveCount() ||
		missed.IsSwitchSupersededBy(next.Import) {
		e.MissedImports = append(slices.Clip(e.MissedImports), missed)
	}
	if state.MapFile != next.Import.GetMapFile() {
		e.keepPartTombstones()
	}
}

// keepPartTombstones adds the tombstones of a switched part to e.MissedImports, and reports whether they were absent.
// It precedes those of a later log, whose importer deletes the files that its own map lacks.
func (e *Entry) keepPartTombstones() bool {
	state := e.GetVolume().GetImport()
	if !state.GetIsSwitched() || len(e.Deleted) == 0 {
		return false
	}
	return e.addMissedImport(&protocol.ImportState{Source: state.Source, MapFile: state.MapFile, PartTombstones: slices.Clone(e.Deleted)})
}

// keepRecordedDeletes is keepPartTombstones for the recorded deletes of any part or archive. They need no map.
func (e *Entry) keepRecordedDeletes() bool {
	state := e.GetVolume().GetImport()
	return len(state.GetDeletedKeys()) > 0 &&
		e.addMissedImport(&protocol.ImportState{Source: state.Source, DeletedKeys: state.DeletedKeys, DeletedCookies: state.DeletedCookies})
}

// addMissedImport reports whether e.MissedImports lacked missed.
func (e *Entry) addMissedImport(missed *protocol.ImportState) bool {
	isNew := !slices.ContainsFunc(e.MissedImports, func(kept *protocol.ImportState) bool { return proto.Equal(kept, missed) })
	if isNew {
		e.MissedImports = append(slices.Clip(e.MissedImports), missed)
	}
	return isNew
}

// KeepPartTombstones adds to Entry.MissedImports the recorded deletes of a volume that the metadata lacks, and its tombstones if it is a switched part.
func (c *Catalog) KeepPartTombstones(volume uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[volume]
	if hasNewTombstones := entry.keepPartTombstones(); entry.keepRecordedDeletes() || hasNewTombstones {
		c.unsynced[volume] = true
	}
}

// ListMissedImports returns each Entry.MissedImports, by part. The states must not be modified.
func (c *Catalog) ListMissedImports() map[uint32][]*protocol.ImportState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	states := map[uint32][]*protocol.ImportState{}
	for part, entry := range c.entries {
		if len(entry.MissedImports) > 0 {
			states[part] = entry.MissedImports
		}
	}
	return states
}

// RemoveMissedImport removes a result of ListMissedImports.
func (c *Catalog) RemoveMissedImport(part uint32, state *protocol.ImportState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[part]
	if index := slices.Index(entry.GetMissedImports(), state); index >= 0 {
		entry.MissedImports, c.unsynced[part] = slices.Concat(entry.MissedImports[:index], entry.MissedImports[index+1:]), true
	}
}
