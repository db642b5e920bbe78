package catalog

import (
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// On a full disk, a full replica stores a tombstone in the record of its file. An index replica has
// no record, so the last indexReserveSize zeros of the catalog are only for SyncIndexTombstones.
const indexReserveSize = reserveSize * 3 / 4

// needsIndexReserve reports whether a frame of frameSize bytes would take a part of that reserve. It requires fileMutex.
func (c *Catalog) needsIndexReserve(frameSize int) bool {
	if c.fileSize+int64(frameSize)+indexReserveSize <= c.paddedSize {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry.Volume.HasIndexReplica() {
			return true
		}
	}
	return false
}

// SyncIndexTombstones follows a sync that found no space. It makes the tombstones of one volume durable, and
// no other change. The volume's entry must have been synced once, as it is before a replica is created.
func (c *Catalog) SyncIndexTombstones(volume uint32) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.mutex.Lock()
	entry := c.entries[volume]
	files := slices.DeleteFunc(slices.Clone(c.unsyncedTombstones), func(file uint64) bool {
		fileVolume, key := protocol.UnpackFile(file)
		return fileVolume != volume || !bitmap.Bitmap(entry.GetDeleted()).Contains(key)
	})
	// The next synced entry would void the tombstones of disputed keys.
	canSync := entry.GetVolume().HasIndexReplica() && len(entry.Volume.DisputedKeys) == 0 && !c.hasDamagedTail
	c.mutex.Unlock()
	if !canSync {
		return fmt.Errorf("the disk is full, and the tombstones of volume %d cannot be synced without its entry", volume)
	}
	if len(files) == 0 {
		return nil
	}
	update := &Update{DeletedFiles: files}
	if err := c.appendFrame(encodeFrame(update), update.countEntries(), 0, true); err != nil {
		c.recordFailure(err)
		return err
	}
	slices.Sort(files)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsyncedTombstones = slices.DeleteFunc(c.unsyncedTombstones, func(file uint64) bool {
		_, isSynced := slices.BinarySearch(files, file)
		return isSynced
	})
	return nil
}
