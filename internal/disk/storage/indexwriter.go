package storage

import (
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	// An index is rewritten when it has more than this for each entry, besides its
	// first page. It must grow by a quarter to get there again, which amortizes the cost.
	maxIndexBytesPerEntry = 24
	// A rewrite leaves at most this for a file, and for a tombstone without a record.
	packedFileBytes      = 19
	packedTombstoneBytes = 5

	// entriesPerRun are collected before a rewrite encodes them.
	entriesPerRun = 8192
)

// blockAppender writes new blocks to consecutive sectors, and builds the directory of the next index.
type blockAppender struct {
	next index
	// sector follows the blocks in pending, which are not yet written.
	sector  uint32
	pending []byte
}

func newBlockAppender(file *cachedFile, s salt, firstSector uint32) *blockAppender {
	return &blockAppender{next: index{cachedFile: file, salt: s}, sector: max(firstSector, 1)}
}

// appendBlocks adds as many blocks as entries need, the first for the keys from firstKey on.
func (a *blockAppender) appendBlocks(firstKey uint32, entries []keyedEntry) error {
	for len(entries) > 0 {
		if len(a.next.blocks) == 0 {
			firstKey = 0
		}
		at := blockAddress{firstKey, a.sector}
		a.pending = append(a.pending, make([]byte, sectorSize)...)
		count := indexBlock(a.pending[len(a.pending)-sectorSize:]).encode(a.next.salt, at, entries)
		a.next.blocks, a.next.keyLimit = append(a.next.blocks, at), max(a.next.keyLimit, entries[count-1].key+1)
		firstKey, entries = entries[count-1].key+1, entries[count:]
		a.sector++
		if len(a.pending) == sectorsPerTransfer*sectorSize {
			if err := a.flush(nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// appendRun adds blocks for entries that follow all earlier ones.
func (a *blockAppender) appendRun(entries []keyedEntry) error {
	return a.appendBlocks(a.next.keyLimit, entries)
}

func (a *blockAppender) flush(trailer []byte) error {
	pending := a.pending
	a.pending = pending[:0]
	return a.next.writeAt(getSectorOffset(a.sector)-int64(len(pending)), pending, trailer)
}

// finish writes the remaining blocks and the directory.
func (a *blockAppender) finish() (*index, error) {
	next := a.next
	next.blocks, next.directorySector = slices.Clone(next.blocks), a.sector // without spare capacity
	return &next, a.flush(next.encodeDirectory())
}

// finishAfter is finish, except that it keeps the directory of previous if no block was added.
func (a *blockAppender) finishAfter(previous *index) (*index, error) {
	if a.sector != previous.getEndSector() {
		return a.finish()
	}
	next := *previous
	next.keyLimit = a.next.keyLimit
	return &next, nil
}

// writeIndex makes changes durable, and then advances the checkpoint. It requires
// filesMutex, and fails with ErrCorrupt if a block that it needs is unreadable.
func (r *ReplicaStore) writeIndex(changes map[uint32]entry, c checkpoint) error {
	x := r.index
	if x.isDamaged || x.getSize() > vfs.PageSize+int64(c.totals.fileCount+c.totals.tombstoneCount)*maxIndexBytesPerEntry {
		if err := r.rewriteIndex(changes, c); x.isDamaged || !errors.Is(err, ErrNoSpace) {
			return err
		}
	}
	if err := r.updateIndex(sortEntries(changes), c); !errors.Is(err, ErrUnreadable) {
		return err
	}
	return r.rewriteIndex(changes, c) // The bad sector may hold no block.
}

// updateIndex writes only the blocks that change. It does not sync the header or
// the file's name: without them, recovery replays more of the log.
func (r *ReplicaStore) updateIndex(changes []keyedEntry, c checkpoint) error {
	x := r.index
	if err := x.create(); err != nil {
		return err
	}
	appender := newBlockAppender(x.cachedFile, x.salt, x.getEndSector())
	appender.next.keyLimit = x.keyLimit
	if len(x.blocks) == 0 {
		if err := appender.appendRun(appendMerged(nil, nil, changes)); err != nil {
			return err
		}
	}
	scanner, block := x.newScanner(), make(indexBlock, sectorSize)
	defer scanner.release()
	var inBlock, merged []keyedEntry
	for number, at := range x.blocks {
		if inBlock, changes = x.splitChanges(changes, number); len(inBlock) == 0 {
			appender.next.blocks = append(appender.next.blocks, at)
			continue
		}
		entries, err := scanner.readEntries(number, number+1)
		if err != nil {
			return err
		}
		if merged = appendMerged(merged[:0], entries, inBlock); block.encode(x.salt, at, merged) < len(merged) {
			err = appender.appendBlocks(at.firstKey, merged)
		} else {
			appender.next.blocks = append(appender.next.blocks, at)
			appender.next.keyLimit = max(appender.next.keyLimit, inBlock[len(inBlock)-1].key+1)
			r.overwriteMutex.Lock()
			err = x.writeAt(getSectorOffset(at.sector), block)
			r.overwriteMutex.Unlock()
		}
		if err != nil {
			return err
		}
	}
	next, err := appender.finishAfter(x)
	if err != nil {
		return err
	}
	if err := next.sync(); err != nil {
		return err
	}
	r.setIndex(next)
	defer next.isPinned.Store(false) // A lost write of the header is harmless.
	return next.writeHeader(c)
}

// rewriteIndex replaces the file by one with full blocks, and no unused ones. A
// tombstone whose record is gone loses its location, or is freed if it is released.
func (r *ReplicaStore) rewriteIndex(changes map[uint32]entry, c checkpoint) error {
	x, logStart, isReleased := r.index, makeLocation(r.segments[0].number, 0), c.totals.tombstoneCount > 0 && r.canFreeTombstones()
	freedCount := 0
	err := r.replaceIndex(func(appender *blockAppender) (checkpoint, error) {
		err := x.mergeRuns(sortEntries(changes), func(run []keyedEntry) error {
			kept := run[:0]
			for _, e := range run {
				switch {
				case e.state != stateDeleted || e.location >= logStart:
					kept = append(kept, e)
				case isReleased:
					freedCount++
				default:
					kept = append(kept, keyedEntry{e.key, entry{state: stateDeleted}})
				}
			}
			return appender.appendRun(kept)
		})
		c.totals.tombstoneCount -= freedCount
		return c, err
	})
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.totals.tombstoneCount -= freedCount
	}
	return err
}

// mergeRuns calls visit with consecutive runs of all entries, with changes applied.
func (x *index) mergeRuns(changes []keyedEntry, visit func(run []keyedEntry) error) error {
	scanner := x.newScanner()
	defer scanner.release()
	var inBlock, run []keyedEntry
	for number := range x.blocks {
		entries, err := scanner.readEntries(number, len(x.blocks))
		if err != nil {
			return err
		}
		inBlock, changes = x.splitChanges(changes, number)
		if run = appendMerged(run, entries, inBlock); len(run) >= entriesPerRun {
			if err := visit(run); err != nil {
				return err
			}
			run = run[:0]
		}
	}
	return visit(appendMerged(run, nil, changes))
}

// indexSource appends all entries of a new index, and returns its checkpoint.
type indexSource func(*blockAppender) (checkpoint, error)

// replaceIndex durably and atomically replaces the file.
func (r *ReplicaStore) replaceIndex(source indexSource) error {
	temporary := r.disk.newCachedFile(r.id.String() + indexSuffix + vfs.TemporarySuffix)
	next, err := r.writeNewIndex(temporary, source)
	temporary.close()
	if err == nil {
		err = r.renameIndex(temporary.path, next)
	}
	if err != nil {
		return errors.Join(err, temporary.remove())
	}
	return r.disk.syncDirectory(r.disk.createdCount.Add(1))
}

func (r *ReplicaStore) writeNewIndex(file *cachedFile, source indexSource) (*index, error) {
	if err := file.create(); err != nil {
		return nil, err
	}
	appender := newBlockAppender(file, r.salt, 0)
	c, err := source(appender)
	if err != nil {
		return nil, err
	}
	next, err := appender.finish()
	if err == nil {
		err = next.writeHeader(c)
	}
	if err == nil {
		err = next.sync()
	}
	return next, err
}

// renameIndex closes the old file first, so that no lookup opens the new one with the old directory.
func (r *ReplicaStore) renameIndex(temporaryPath string, next *index) error {
	r.overwriteMutex.Lock()
	defer r.overwriteMutex.Unlock()
	previous := *r.index
	previous.close()
	err := r.disk.checkWrite(r.disk.options.FS.Rename(temporaryPath, previous.path))
	if err != nil {
		next = &previous
	}
	next.cachedFile = r.newEmptyIndex().cachedFile
	r.setIndex(next)
	return err
}

func (r *ReplicaStore) newEmptyIndex() *index {
	return &index{cachedFile: r.disk.newCachedFile(r.id.String() + indexSuffix), salt: r.salt}
}

func (r *ReplicaStore) setIndex(next *index) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disk.space.adjust(next.getSize() - r.index.getSize())
	r.index = next
	r.freeKeys.Store(nil) // It would keep the previous directory in memory.
}

// packIndex rewrites the index after a compaction, if that frees a page. It requires filesMutex.
func (r *ReplicaStore) packIndex() error {
	r.mutex.RLock()
	packedSize := 3*sectorSize + int64(r.totals.fileCount*packedFileBytes+r.countKeptTombstonesLocked()*packedTombstoneBytes)
	r.mutex.RUnlock()
	if r.index.getSize() <= alignUp(packedSize) {
		return nil
	}
	return r.runCheckpoint(r.rewriteIndex)
}
