// Package catalog keeps on each disk of a volume server what that server has learned from the
// metadata nodes: its position in their history, and the volumes of the disk's replicas. The
// position exposes metadata that is older than the disk. The volumes allow a rebuild of lost metadata.
package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

const (
	// volumesFileName is a sequence of frames, each with an Update.
	volumesFileName = "volumes"
	// minRewriteCount is the number of obsolete entries below which the file is not rewritten.
	minRewriteCount = 256
	// tombstonesPerEntry take about as much space as an entry.
	tombstonesPerEntry = 64
	// recordedDeletesPerEntry take about as much space as the entry of a volume of 13,000 files.
	recordedDeletesPerEntry = 128
	// bitmapWordsPerEntry, listedKeysPerEntry and pinsPerEntry each take about as much space as the frame of one tombstone.
	bitmapWordsPerEntry, listedKeysPerEntry, pinsPerEntry = 16, 32, 4
	// maxRepeatedWeight is that of the largest entry that is appended for a new reservation or compaction grant.
	maxRepeatedWeight = 32
	// minTombstoneSyncGap bounds the syncs that deletes alone cause, whatever their rate and the number of their volumes.
	minTombstoneSyncGap = 300 * time.Millisecond
)

// Catalog is safe for concurrent use. Only Open and the methods that take fileMutex or indexPositionMutex wait for the disk.
type Catalog struct {
	mutex    sync.Mutex
	entries  map[uint32]*Entry // By volume.
	unsynced map[uint32]bool
	// unsyncedTombstones has the next Update.DeletedFiles, and the new tombstones of the entries in unsynced.
	unsyncedTombstones []uint64
	// unsyncedPins has the files of the next Update.PinnedDigests.
	unsyncedPins []uint64

	importSettings, unsyncedImportSettings *protocol.ImportSettings
	collections                            collectionRecords

	marks markSet

	// indexPositionMutex keeps the frequent syncs of indexPositionFile and those of the other files from waiting for each other.
	indexPositionMutex sync.Mutex
	indexPositionFile  positionFile

	// fileMutex is taken before mutex.
	fileMutex    sync.Mutex
	positionFile positionFile
	volumesFile  file
	// fileSize and the counts describe the intact frames of volumesFile.
	fileSize       int64
	fileEntryCount int
	fileMarkCount  int
	hasDamagedTail bool
	// hasUnsyncedFrames is also set after Open, since the previous process may have ended before its sync.
	hasUnsyncedFrames bool
	// paddedSize includes the zeros after the frames.
	paddedSize                   int64
	syncTime, rewriteRetryTime   time.Time
	generation, syncedGeneration uint64
	loadedPosition               *history.Position
	pendingRewrite               *rewriteState // nil unless a rewrite is in progress.
	dropMarkerPaths              []string
}

// Open reads the catalog in directory, and returns the positions that it has. Damage is not an error,
// since the metadata nodes supply the content again.
func Open(system *diskguard.Guard, directory string) (*Catalog, []*history.Position, error) {
	c := &Catalog{
		entries: map[uint32]*Entry{}, unsynced: map[uint32]bool{},
		marks:        markSet{pages: map[uint32]map[uint32]*markPage{}, countByVolume: map[uint32]int{}, unwritten: map[uint32][]uint32{}},
		positionFile: positionFile{file: file{system: system, path: filepath.Join(directory, positionFileName)}},
		volumesFile:  file{system: system, path: filepath.Join(directory, volumesFileName)},

		indexPositionFile: positionFile{file: file{system: system, path: filepath.Join(directory, indexPositionFileName)}},
	}
	positions, positionErr := c.positionFile.load()
	position, volumesErr := c.loadVolumes()
	if c.loadedPosition, c.generation = position, c.syncedGeneration; position != nil {
		positions = append(positions, position)
	}
	return c, positions, errors.Join(positionErr, volumesErr, c.loadDropMarkers())
}

func (c *Catalog) loadVolumes() (position *history.Position, err error) {
	content, err := c.volumesFile.read()
	c.paddedSize, c.hasDamagedTail = int64(len(content)), c.volumesFile.hasBadSector
	c.hasUnsyncedFrames = len(content) > 0
	for end := int64(len(bytes.TrimRight(content, "\x00"))); c.fileSize < end; {
		var update Update
		frameSize := decodeFrame(content[c.fileSize:], &update)
		if frameSize == 0 {
			c.hasDamagedTail = true
			c.fileSize += int64(findNextUpdate(content[c.fileSize:end]))
			continue
		}
		for _, entry := range update.Entries {
			upgradeEntry(entry, c.entries[entry.Volume.GetId()], update.Position)
			if id := entry.Volume.GetId(); entry.VerifiedReplica != 0 && !entry.KeepsMarks || entry.Volume.IsDropped() || c.entries[id].isOfOtherVolume(entry.Volume) {
				c.DropMarks(id)
			}
			c.entries[entry.Volume.GetId()] = entry
		}
		if update.Marks != nil {
			c.loadMarks(update.Marks)
		}
		c.syncedGeneration = cmp.Or(update.Generation, c.syncedGeneration)
		c.importSettings = c.importSettings.SelectNewer(update.ImportSettings)
		c.collections.stored = c.collections.stored.Merge(update.Collections...)
		for _, file := range update.DeletedFiles {
			volume, key := protocol.UnpackFile(file)
			if c.entries[volume] == nil {
				c.entries[volume] = &Entry{Volume: &protocol.Volume{Id: volume}}
			}
			c.addTombstoneLocked(volume, key)
		}
		c.loadPins(update.PinnedDigests)
		position = cmp.Or(update.Position, position)
		c.fileSize, c.fileEntryCount = c.fileSize+int64(frameSize), c.fileEntryCount+update.countEntries()
	}
	return position, err
}

// findNextUpdate returns the next offset above 0 at which the frame of an Update may start, or len(data).
// It tests the first tag, since a checksum at every offset would take quadratic time.
func findNextUpdate(data []byte) int {
	fields := new(Update).ProtoReflect().Descriptor().Fields()
	for offset := 1; offset+frameHeaderSize < len(data); offset++ {
		if number, wireType, _ := protowire.ConsumeTag(data[offset+frameHeaderSize:]); wireType == protowire.BytesType && fields.ByNumber(number) != nil {
			return offset
		}
	}
	return len(data)
}

func (u *Update) countEntries() (entryCount int) {
	for _, entry := range u.Entries {
		entryCount += entry.getWeight()
	}
	return entryCount + len(u.Collections) + (len(u.DeletedFiles)+tombstonesPerEntry-1)/tombstonesPerEntry + (len(u.PinnedDigests)+pinsPerEntry-1)/pinsPerEntry
}

// getWeight returns the number of ordinary entries that take as much space as e.
func (e *Entry) getWeight() int {
	deleteCount := len(e.Volume.GetImport().GetDeletedKeys())
	return 1 + deleteCount/recordedDeletesPerEntry + (len(e.Deleted)+len(e.SavedKeys.GetBitmap()))/bitmapWordsPerEntry +
		len(e.UncommittedKeys)/listedKeysPerEntry + len(e.PinnedDigests)/pinsPerEntry
}

// PutVolume records volume, which must not be modified afterwards, unless the catalog has its epoch or a later one.
// A drop must be known to be that of the entry's volume. A volume with another secret replaces the entry.
func (c *Catalog) PutVolume(volume *protocol.Volume) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.entries[volume.Id]
	switch {
	case previous.isOfOtherVolume(volume):
		previous = nil
		c.DropMarks(volume.Id)
	case volume.Epoch <= previous.GetVolume().GetEpoch():
		return
	case previous != nil && previous.getWeight() > maxRepeatedWeight && isEquivalentSuccessor(previous.Volume, volume):
		previous.Volume = volume
		return
	case volume.IsDropped():
		// A drop stands for all tombstones.
		volume = proto.CloneOf(volume)
		volume.Secret, previous = previous.GetVolume().GetSecret(), nil
		c.DropMarks(volume.Id)
	}
	entry := cmp.Or(previous, new(Entry))
	if void := bitmap.New(volume.DisputedKeys); len(void) > 0 {
		entry.Deleted = bitmap.Bitmap(entry.Deleted).Subtract(void.Subtract(bitmap.New(entry.Volume.GetDisputedKeys())))
	}
	entry.recordInitialDisks(volume)
	entry.Volume = volume
	c.entries[volume.Id], c.unsynced[volume.Id] = entry, true
}

// isEquivalentSuccessor reports whether next is the epoch after previous, and changes nothing that a recovery reads.
// After a skipped epoch, another disk may have a later epoch than previous with an outdated state.
func isEquivalentSuccessor(previous, next *protocol.Volume) bool {
	expected := proto.CloneOf(previous)
	expected.Epoch, expected.CompactingReplica, expected.CompactionGrant = previous.Epoch+1, next.CompactingReplica, next.CompactionGrant
	return proto.Equal(expected, next)
}

// HasVolume reports whether PutVolume has recorded a volume.
func (c *Catalog) HasVolume(id uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[id] != nil
}

// MarkVerified sets Entry.VerifiedReplica of a volume that the catalog has, which replaces its commit marks.
func (c *Catalog) MarkVerified(volume, replica uint32) { c.markVerified(volume, replica, false) }

// MarkVerifiedWithMarks is MarkVerified, but sets Entry.KeepsMarks.
func (c *Catalog) MarkVerifiedWithMarks(volume, replica uint32) {
	c.markVerified(volume, replica, true)
}

// AreMarksObsolete reports whether MarkVerified has replaced the marks of replica.
func (c *Catalog) AreMarksObsolete(volume, replica uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[volume]
	return entry.GetVerifiedReplica() == replica && !entry.GetKeepsMarks()
}

func (c *Catalog) markVerified(volume, replica uint32, keepsMarks bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[volume]; entry != nil && entry.VerifiedReplica != replica {
		entry.VerifiedReplica, entry.KeepsMarks, c.unsynced[volume] = replica, keepsMarks, true
		if !keepsMarks {
			c.DropMarks(volume)
		}
	}
}

// SetUncommitted sets Entry.UncommittedKeys of a volume that the catalog has.
func (c *Catalog) SetUncommitted(volume uint32, uncommitted bitmap.Bitmap) {
	keys := slices.Collect(uncommitted.Keys())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[volume]; entry != nil && !slices.Equal(entry.UncommittedKeys, keys) {
		entry.UncommittedKeys, c.unsynced[volume] = keys, true
	}
}

// IsVerified reports whether replica is Entry.VerifiedReplica.
func (c *Catalog) IsVerified(volume, replica uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[volume].GetVerifiedReplica() == replica
}

// AddTombstones adds to Entry.Deleted of a volume that the catalog has.
func (c *Catalog) AddTombstones(volume uint32, keys []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		if c.addTombstoneLocked(volume, key) {
			c.unsyncedTombstones = append(c.unsyncedTombstones, protocol.PackFile(volume, key))
		}
	}
}

func (c *Catalog) addTombstoneLocked(volume, key uint32) (isNew bool) {
	entry := c.entries[volume]
	if entry == nil || bitmap.Bitmap(entry.Deleted).Contains(key) {
		return false
	}
	(*bitmap.Bitmap)(&entry.Deleted).Add(key)
	delete(entry.PinnedDigests, key)
	return true
}

// ListTombstonesExcept returns the keys in Entry.Deleted that are not in known.
func (c *Catalog) ListTombstonesExcept(volume uint32, known bitmap.Bitmap) bitmap.Bitmap {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return bitmap.Bitmap(c.entries[volume].GetDeleted()).Subtract(known)
}

// ListEntries returns the entries in no particular order. The caller must not modify their volumes.
func (c *Catalog) ListEntries() (entries []*Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		entries = append(entries, entry.clone())
	}
	return entries
}

func (e *Entry) clone() *Entry {
	return &Entry{
		Volume: e.Volume, VerifiedReplica: e.VerifiedReplica, Deleted: slices.Clone(e.Deleted), UncommittedKeys: e.UncommittedKeys, RecoveryCount: e.RecoveryCount,
		KeepsMarks: e.KeepsMarks, MissedImports: e.MissedImports, PinnedDigests: maps.Clone(e.PinnedDigests), ComparedReplica: e.ComparedReplica,
		SavedKeys: e.SavedKeys, InitialDisks: maps.Clone(e.InitialDisks),
	}
}
