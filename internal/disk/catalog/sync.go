package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

const (
	// reserveSize is the least number of zeros after the last frame, into which a full disk can still append tombstones.
	reserveSize = 64 << 10
	// rewriteRetryDelay follows a rewrite that found no space.
	rewriteRetryDelay = 10 * time.Second
)

// Sync is SyncNow, but may leave changes other than those of entries to a call after minTombstoneSyncGap.
func (c *Catalog) Sync(getPosition func() *history.Position) error {
	return c.syncAfterGap(getPosition, minTombstoneSyncGap)
}

// SyncNow makes all earlier changes durable, with the position that getPosition returns after them.
func (c *Catalog) SyncNow(getPosition func() *history.Position) error {
	return c.syncAfterGap(getPosition, 0)
}

func (c *Catalog) syncAfterGap(getPosition func() *history.Position, minGap time.Duration) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	isRewrite := c.needsRewrite() && (c.hasDamagedTail || !c.isRewriteLarge())
	update, tombstones := c.takeUnsynced(isRewrite || time.Since(c.syncTime) >= minGap)
	if update == nil && !isRewrite {
		return nil
	}
	c.syncTime = time.Now()
	var err error
	if isRewrite {
		if err = c.rewrite(getPosition); vfs.ClassifyError(err) == vfs.ClassNoSpace {
			c.rewriteRetryTime, isRewrite, err = time.Now().Add(rewriteRetryDelay), false, nil
		}
	}
	if !isRewrite && update != nil {
		update.Position = getPosition()
		frame := encodeFrame(update)
		if err = c.extendReserve(len(frame)); err == nil || vfs.ClassifyError(err) == vfs.ClassNoSpace && !c.needsIndexReserve(len(frame)) {
			err = c.appendFrame(frame, update.countEntries(), 0, true)
		}
	}
	if err != nil {
		c.restoreUnsynced(cmp.Or(update, new(Update)), tombstones)
		c.recordFailure(err)
		return err
	}
	c.syncedGeneration = cmp.Or(update.GetGeneration(), c.syncedGeneration)
	c.removeDropMarkers()
	return nil
}

func (c *Catalog) recordFailure(err error) {
	c.hasDamagedTail = c.hasDamagedTail || vfs.ClassifyError(err) != vfs.ClassNoSpace
}

func (c *Catalog) needsRewrite() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	markCount, entryCount := c.marks.getCount(), c.sumWeightsLocked()
	return len(c.entries) > 0 && c.pendingRewrite == nil && !time.Now().Before(c.rewriteRetryTime) &&
		(c.hasDamagedTail || c.fileEntryCount > 2*entryCount+markCount/marksPerEntry+minRewriteCount || c.fileMarkCount > 2*markCount+minRewriteMarkCount)
}

// isRewriteLarge reports whether a sync leaves the rewrite of an intact file to Compact.
func (c *Catalog) isRewriteLarge() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.marks.getCount()+c.sumWeightsLocked()*marksPerEntry > maxBlockingRewriteMarkCount
}

func (c *Catalog) sumWeightsLocked() (entryCount int) {
	for _, entry := range c.entries {
		entryCount += entry.getWeight()
	}
	return entryCount + c.collections.stored.Len()
}

// startRewrite gives each entry its own frame, so damage takes only the entries that it touches.
func (c *Catalog) startRewrite(getPosition func() *history.Position) *rewriteState {
	var updates []*Update
	c.mutex.Lock()
	for volume := range c.entries {
		updates = append(updates, &Update{Entries: []*Entry{c.entries[volume].clone()}})
	}
	for _, settings := range c.collections.stored.List() {
		updates = append(updates, &Update{Collections: []*protocol.Collection{settings}})
	}
	if c.importSettings != nil {
		updates = append(updates, &Update{ImportSettings: c.importSettings})
	}
	c.mutex.Unlock()
	var content []byte
	entryCount := 0
	for _, update := range setRewritePosition(updates, getPosition()) {
		update.Generation = c.generation
		content, entryCount = append(content, encodeFrame(update)...), entryCount+update.countEntries()
	}
	c.pendingRewrite = &rewriteState{content: content, entryCount: entryCount}
	return c.pendingRewrite
}

// extendReserve makes room for a frame of frameSize bytes and for reserveSize more.
func (c *Catalog) extendReserve(frameSize int) error {
	missingSize := c.fileSize + int64(frameSize) + reserveSize - c.paddedSize
	if missingSize <= 0 {
		return nil
	}
	zeros := make([]byte, missingSize+reserveSize/4)
	err := c.volumesFile.writeAt(zeros, c.paddedSize, false)
	if err == nil {
		c.paddedSize += int64(len(zeros))
	}
	return err
}

func (c *Catalog) appendFrame(frame []byte, entryCount, markCount int, shouldSync bool) error {
	err := c.volumesFile.writeAt(frame, c.fileSize, shouldSync)
	if err == nil {
		c.fileSize, c.fileEntryCount = c.fileSize+int64(len(frame)), c.fileEntryCount+entryCount
		c.paddedSize, c.hasUnsyncedFrames = max(c.paddedSize, c.fileSize), !shouldSync
		c.fileMarkCount += markCount
		if state := c.pendingRewrite; state != nil {
			state.tail, state.tailEntryCount, state.tailMarkCount = append(state.tail, frame...), state.tailEntryCount+entryCount, state.tailMarkCount+markCount
		}
	}
	return err
}

// takeUnsynced returns the changes to append, or nil. Unless isDue is set, only a changed entry causes an append.
// tombstones also has the new ones that are in the entries of update.
func (c *Catalog) takeUnsynced(isDue bool) (update *Update, tombstones []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	generation, pins := c.generation, c.takeUnsyncedPinsLocked()
	if len(c.unsynced) == 0 && len(pins) == 0 && c.unsyncedImportSettings == nil && len(c.collections.unsynced) == 0 && (generation == 0 || generation == c.syncedGeneration) &&
		(!isDue || len(c.unsyncedTombstones) == 0 && !c.hasUnsyncedFrames) {
		return nil, nil
	}
	// An entry has its own tombstones, and may have voided earlier ones.
	update = &Update{Generation: generation, PinnedDigests: pins, DeletedFiles: slices.DeleteFunc(slices.Clone(c.unsyncedTombstones), func(file uint64) bool {
		volume, _ := protocol.UnpackFile(file)
		return c.unsynced[volume]
	})}
	for _, volume := range slices.Sorted(maps.Keys(c.unsynced)) {
		update.Entries = append(update.Entries, c.entries[volume].clone())
	}
	clear(c.unsynced)
	tombstones, c.unsyncedTombstones = c.unsyncedTombstones, nil
	update.ImportSettings, c.unsyncedImportSettings = c.unsyncedImportSettings, nil
	update.Collections, c.collections.unsynced = c.collections.unsynced, nil
	return update, tombstones
}

// restoreUnsynced leaves the volumes of an update that failed to the next sync.
func (c *Catalog) restoreUnsynced(update *Update, tombstones []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range update.Entries {
		c.unsynced[entry.Volume.Id] = true
	}
	c.unsyncedTombstones = append(tombstones, c.unsyncedTombstones...)
	c.unsyncedPins = slices.AppendSeq(c.unsyncedPins, maps.Keys(update.PinnedDigests))
	c.unsyncedImportSettings = cmp.Or(c.unsyncedImportSettings, update.ImportSettings)
	c.collections.unsynced = append(update.Collections, c.collections.unsynced...)
}
