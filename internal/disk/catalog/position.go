package catalog

import (
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

const (
	// positionFileName has two slots, each with one frame. Unsynced writes go to one slot only, so a
	// power loss leaves the other intact.
	positionFileName = "history"
	slotSize         = 4096
	// positionSyncInterval bounds how far the stored position lags after a power loss, at a cost of 0.2 syncs a second.
	positionSyncInterval = 5 * time.Second
)

type positionFile struct {
	file
	nextSlot int64
	written  *history.Position
	isSynced bool
	syncTime time.Time
}

// load returns the positions in the intact slots.
func (f *positionFile) load() (positions []*history.Position, err error) {
	content, err := f.read()
	for slot := 0; slot < 2 && slot*slotSize < len(content); slot++ {
		position := new(history.Position)
		if decodeFrame(content[slot*slotSize:], position) == 0 {
			continue
		}
		if len(positions) == 0 || history.ComparePositions(position, positions[0]) > 0 {
			f.nextSlot = int64(1 - slot)
		}
		positions = append(positions, position)
	}
	return positions, err
}

// StorePosition writes position so that it survives a crash of the process, and syncs it if that is due.
func (c *Catalog) StorePosition(position *history.Position) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	return c.positionFile.store(position, time.Since(c.positionFile.syncTime) >= positionSyncInterval)
}

// SyncPosition makes position, or a later one, durable.
func (c *Catalog) SyncPosition(position *history.Position) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	return c.positionFile.store(position, true)
}

func (f *positionFile) store(position *history.Position, isSyncDue bool) error {
	if history.ComparePositions(position, f.written) < 0 {
		position = f.written // Another caller has overtaken this one.
	}
	if position == f.written && (f.isSynced || !isSyncDue) {
		return nil
	}
	frame := encodeFrame(position)
	err := f.writeAt(frame, f.nextSlot*slotSize, isSyncDue)
	if f.hasBadSector || errors.Is(err, diskguard.ErrBadSector) {
		err = vfs.WriteFileAtomic(f.system, f.path, frame)
		f.hasBadSector, f.nextSlot, isSyncDue = err != nil, 0, true
	}
	if err != nil {
		return err
	}
	if f.written, f.isSynced = position, isSyncDue; isSyncDue {
		f.nextSlot, f.syncTime = 1-f.nextSlot, time.Now()
	}
	return nil
}
