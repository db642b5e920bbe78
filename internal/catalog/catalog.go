// Package catalog keeps on each disk of a volume server what that server has learned from the
// metadata nodes: its position in their history, and the volumes of the disk's replicas. The
// position exposes metadata that is older than the disk. The volumes allow a rebuild of lost metadata.
package catalog

import (
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/history"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

const (
	// volumesFileName is a sequence of frames, each with an Update.
	volumesFileName = "volumes"
	// minRewriteCount is the number of obsolete entries below which the file is not rewritten.
	minRewriteCount = 256
)

// Catalog is safe for concurrent use. Only Open, StorePosition and Sync wait for the disk.
type Catalog struct {
	mutex    sync.Mutex
	entries  map[uint32]*Entry // Immutable, by volume.
	unsynced map[uint32]bool

	// fileMutex is taken before mutex.
	fileMutex    sync.Mutex
	positionFile positionFile
	volumesFile  file
	// fileSize and fileEntryCount describe the intact frames of volumesFile.
	fileSize       int64
	fileEntryCount int
	hasDamagedTail bool
}

// Open reads the catalog in directory, and returns the positions that it has. Damage is not an error,
// since the metadata nodes supply the content again.
func Open(system vfs.FS, directory string) (*Catalog, []*history.Position, error) {
	c := &Catalog{
		entries: map[uint32]*Entry{}, unsynced: map[uint32]bool{},
		positionFile: positionFile{file: file{system: system, path: filepath.Join(directory, positionFileName)}},
		volumesFile:  file{system: system, path: filepath.Join(directory, volumesFileName)},
	}
	positions, positionErr := c.positionFile.load()
	position, volumesErr := c.loadVolumes()
	if position != nil {
		positions = append(positions, position)
	}
	return c, positions, errors.Join(positionErr, volumesErr)
}

func (c *Catalog) loadVolumes() (position *history.Position, err error) {
	content, err := c.volumesFile.read()
	for {
		var update Update
		frameSize := decodeFrame(content[c.fileSize:], &update)
		if frameSize == 0 {
			c.hasDamagedTail = c.fileSize < int64(len(content))
			return position, err
		}
		for _, entry := range update.Entries {
			c.entries[entry.Volume.GetId()] = entry
		}
		position = cmp.Or(update.Position, position)
		c.fileSize, c.fileEntryCount = c.fileSize+int64(frameSize), c.fileEntryCount+len(update.Entries)
	}
}

// PutVolume records volume, which must not be modified afterwards, unless the catalog has its epoch or a later one.
func (c *Catalog) PutVolume(volume *protocol.Volume) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.entries[volume.Id]; volume.Epoch > previous.GetVolume().GetEpoch() {
		if len(volume.Replicas) == 0 {
			previous = nil // A drop stands for all tombstones.
		}
		c.putLocked(&Entry{Volume: volume, VerifiedReplica: previous.GetVerifiedReplica(), Deleted: previous.GetDeleted()})
	}
}

func (c *Catalog) putLocked(entry *Entry) {
	c.entries[entry.Volume.Id], c.unsynced[entry.Volume.Id] = entry, true
}

// HasVolume reports whether PutVolume has recorded a volume.
func (c *Catalog) HasVolume(id uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[id] != nil
}

// MarkVerified sets Entry.VerifiedReplica of a volume that the catalog has.
func (c *Catalog) MarkVerified(volume, replica uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.entries[volume]; previous != nil && previous.VerifiedReplica != replica {
		c.putLocked(&Entry{Volume: previous.Volume, VerifiedReplica: replica, Deleted: previous.Deleted})
	}
}

// SetDeleted sets Entry.Deleted of a volume that the catalog has.
func (c *Catalog) SetDeleted(volume uint32, deleted []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.entries[volume]; previous != nil && !slices.Equal(previous.Deleted, deleted) {
		c.putLocked(&Entry{Volume: previous.Volume, VerifiedReplica: previous.VerifiedReplica, Deleted: slices.Clone(deleted)})
	}
}

// ListEntries returns the entries in no particular order. The caller must not modify them.
func (c *Catalog) ListEntries() []*Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.entries))
}

// Sync makes all earlier changes of entries durable, with the position that getPosition returns after them.
func (c *Catalog) Sync(getPosition func() *history.Position) (err error) {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	entries, isRewrite := c.takeUnsynced()
	if len(entries) == 0 {
		return nil
	}
	frame := encodeFrame(&Update{Position: getPosition(), Entries: entries})
	if isRewrite {
		c.fileSize, c.fileEntryCount = 0, 0
		err = vfs.WriteFileAtomic(c.volumesFile.system, c.volumesFile.path, frame)
	} else {
		err = c.volumesFile.writeAt(frame, c.fileSize, true)
	}
	c.fileSize, c.fileEntryCount, c.hasDamagedTail = c.fileSize+int64(len(frame)), c.fileEntryCount+len(entries), err != nil
	return err
}

// takeUnsynced returns the entries to append, or all of them if the file needs a rewrite.
func (c *Catalog) takeUnsynced() (entries []*Entry, isRewrite bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer clear(c.unsynced)
	if c.hasDamagedTail || c.fileEntryCount > 2*len(c.entries)+minRewriteCount {
		return slices.Collect(maps.Values(c.entries)), true
	}
	for volume := range c.unsynced {
		entries = append(entries, c.entries[volume])
	}
	return entries, false
}
