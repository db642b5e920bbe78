package catalog

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/log/history"
)

const (
	// indexPositionFileName has the layout of positionFileName, and a value of history.PositionRegister.
	indexPositionFileName = "index-history"
	// indexPositionSyncInterval bounds how far the stored position of the name index lags after a power loss.
	indexPositionSyncInterval = time.Second
)

// LoadIndexPositions returns the intact values of StoreIndexPosition. It must precede the first call of that.
func (c *Catalog) LoadIndexPositions() ([]*history.Position, error) {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	return c.indexPositionFile.load()
}

// StoreIndexPosition is StorePosition for the log of the name index. It needs cluster version 5.
func (c *Catalog) StoreIndexPosition(position *history.Position) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	return c.indexPositionFile.store(position, time.Since(c.indexPositionFile.syncTime) >= indexPositionSyncInterval)
}
