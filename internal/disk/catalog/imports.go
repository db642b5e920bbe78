package catalog

import (
	"slices"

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
