package catalog

import "github.com/mosaic-lens/smalti/internal/log/history"

// indexPositionFileName has the layout of positionFileName, and a value of history.PositionRegister.
const indexPositionFileName = "index-history"

// LoadIndexPositions returns the intact values of SyncIndexPosition. It must precede the first call of that.
func (c *Catalog) LoadIndexPositions() ([]*history.Position, error) {
	c.indexPositionMutex.Lock()
	defer c.indexPositionMutex.Unlock()
	return c.indexPositionFile.load()
}

// SyncIndexPosition is SyncPosition for the log of the name index. It needs cluster version 5.
func (c *Catalog) SyncIndexPosition(position *history.Position) error {
	c.indexPositionMutex.Lock()
	defer c.indexPositionMutex.Unlock()
	return c.indexPositionFile.store(position, true)
}

// AllocateIndexPosition extends the file of SyncIndexPosition to both slots, so that this needs no space on a full disk. It needs cluster version 5.
func (c *Catalog) AllocateIndexPosition() error {
	c.indexPositionMutex.Lock()
	defer c.indexPositionMutex.Unlock()
	content, err := c.indexPositionFile.read()
	if err != nil || len(content) >= 2*slotSize {
		return err
	}
	return c.indexPositionFile.writeAt(make([]byte, 2*slotSize-len(content)), int64(len(content)), false)
}
