package catalog

import "github.com/mosaic-lens/smalti/internal/protocol"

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
