package catalog

import (
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// GetGeneration returns the last Update.Generation, or 0.
func (c *Catalog) GetGeneration() uint64 {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	return c.syncedGeneration
}

// StartGeneration records the disk's new generation. If the file has an earlier one, the call
// syncs it. Otherwise the first sync does.
func (c *Catalog) StartGeneration(generation uint64) error {
	c.fileMutex.Lock()
	c.generation = generation
	position := c.loadedPosition
	c.fileMutex.Unlock()
	if c.GetGeneration() == 0 {
		return nil
	}
	return c.SyncNow(func() *history.Position { return position })
}
