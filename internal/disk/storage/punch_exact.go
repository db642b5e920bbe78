package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// The cost of a gap between two records is in the bytes that a compaction copies in the same disk time (journal/reclaim-deadline.md).
const (
	punchCostBytes       = 1 << 20
	paddingReadCostBytes = 384 << 10
	// compactionOverheadBytes stands for the syncs and the new files of a compaction.
	compactionOverheadBytes = 8 << 20
	maxPaddingLength        = 2 * vfs.PageSize
)

// ErrNeedsCompaction is the result of PunchGarbage for a replica that is changing, or that is cheaper to compact.
var ErrNeedsCompaction = errors.New("only a compaction removes the garbage")

// contentVersion changes with every write, discard and delete.
type contentVersion struct {
	segment        uint32
	writeCount     uint64
	tombstoneCount int
}

// punchHistory is the result of PunchGarbage. It is in memory, so the first call of a process checks every gap.
type punchHistory struct {
	// version had no content outside its live files.
	version contentVersion
	// keys are the deleted files whose records are zeros.
	keys bitmap.Bitmap
}

func (r *ReplicaStore) getContentVersionLocked() contentVersion {
	return contentVersion{r.tail.segment(), r.writeCount, r.totals.tombstoneCount}
}

// GetPunchState reports whether PunchGarbage has run since the last write of a file, and also since the last delete.
func (r *ReplicaStore) GetPunchState() (isIncremental, isComplete bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	punched, version := r.punched.Load(), r.getContentVersionLocked()
	isIncremental = punched != nil && punched.version.segment == version.segment && punched.version.writeCount == version.writeCount && r.isSettledLocked()
	return isIncremental, isIncremental && punched.version == version && len(r.deferred.keys) == 0
}

// isSettledLocked is false while a write or a compaction is unfinished.
func (r *ReplicaStore) isSettledLocked() bool {
	return len(r.segments) == 1 && len(r.writers) == 0 && r.tail == r.logEnd
}

// PunchGarbage durably overwrites with zeros all content outside the live files, and frees its whole pages. It requires ReleaseTombstones.
// The garbage in shared pages remains in Stats.GarbageBytes. After a crash or an error, every live file is intact.
func (r *ReplicaStore) PunchGarbage(ctx context.Context, throttle Throttle) error {
	if !r.compactionMutex.TryLock() {
		return ErrNeedsCompaction
	}
	defer r.compactionMutex.Unlock()
	r.writeDeferredTombstones()
	r.mutex.RLock()
	if !r.isSettledLocked() || len(r.deferred.keys) > 0 {
		r.mutex.RUnlock()
		return ErrNeedsCompaction
	}
	s, next := r.segments[0], &punchHistory{version: r.getContentVersionLocked()}
	recordsEnd, chunksEnd := r.logEnd, makeLocation(s.number, s.chunksEnd)
	r.mutex.RUnlock()
	isIncremental, _ := r.GetPunchState()
	if isIncremental {
		next.keys = slices.Clone(r.punched.Load().keys)
	}
	files, err := r.listUnpunchedFiles(&next.keys)
	if err != nil {
		return err
	}
	gaps, hasDeletedChunks := findGaps(files, makeLocation(s.number, 0), recordsEnd, isIncremental)
	files = slices.DeleteFunc(files, func(file keyedEntry) bool { return file.state != stateStored })
	// The holes destroy tombstone records too, so the catalog and the index must have their keys.
	if !isPunchingCheaper(gaps, files) || !r.canFreeTombstones() {
		return ErrNeedsCompaction
	}
	if err := r.syncCheckpoint(); err != nil {
		return err
	}
	for _, g := range gaps {
		if err := throttle(ctx, g.getCostBytes()); err != nil {
			return err
		}
		if err := r.punchGap(s, g); err != nil {
			return err
		}
	}
	if chunksEnd.offset() > 0 && (hasDeletedChunks || !isIncremental) {
		if err := r.punchChunkGarbage(s, files, chunksEnd); err != nil {
			return err
		}
	}
	if err := s.records.syncHoles(); err != nil {
		return err
	}
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if _, err := r.measureFile(&s.records); err != nil {
		return err
	}
	r.punched.Store(next)
	return nil
}

// listUnpunchedFiles returns, in log order, the live files and the deleted ones outside punchedKeys, to which it adds those.
func (r *ReplicaStore) listUnpunchedFiles(punchedKeys *bitmap.Bitmap) (files []keyedEntry, err error) {
	var retentionErr error
	err = r.scanAllEntries(func(key uint32, e entry) {
		if r.findRetainedFile(key, e) != nil {
			retentionErr = errRetained
		} else if e.state == stateStored {
			files = append(files, keyedEntry{key, e})
		} else if e.state == stateLost {
			retentionErr = ErrNeedsCompaction // Its record may be anywhere.
		} else if e.state == stateDeleted && e.recordLength > 0 && !punchedKeys.Contains(key) {
			punchedKeys.Add(key)
			files = append(files, keyedEntry{key, e})
		}
	})
	slices.SortFunc(files, func(a, b keyedEntry) int { return cmp.Compare(a.location, b.location) })
	return files, cmp.Or(err, retentionErr)
}

// gap is a range of a record file between two live records.
type gap struct {
	byteRange
	hasDeletedFile bool
}

// mayBePadding is true of a gap that is cheaper to read than to overwrite.
func (g gap) mayBePadding() bool { return !g.hasDeletedFile && g.length <= maxPaddingLength }

func (g gap) getCostBytes() int {
	if g.mayBePadding() {
		return paddingReadCostBytes
	}
	return punchCostBytes
}

// findGaps returns those between start and end, or with isIncremental only those that have one of the deleted files.
func findGaps(files []keyedEntry, start, end location, isIncremental bool) (gaps []gap, hasDeletedChunks bool) {
	current := gap{byteRange: byteRange{start: start}}
	endGap := func(at location) {
		if at = min(at, end); at > current.start && (current.hasDeletedFile || !isIncremental) {
			current.length = int64(at - current.start)
			gaps = append(gaps, current)
		}
	}
	for _, file := range files {
		if file.state == stateStored {
			endGap(file.location)
			current = gap{byteRange: byteRange{start: max(current.start, file.location+location(file.recordLength))}}
		} else {
			current.hasDeletedFile, hasDeletedChunks = true, hasDeletedChunks || file.chunkPageCount > 0
		}
	}
	endGap(end)
	return gaps, hasDeletedChunks
}

func isPunchingCheaper(gaps []gap, liveFiles []keyedEntry) bool {
	savedBytes := int64(compactionOverheadBytes)
	for _, file := range liveFiles {
		savedBytes += file.getStoredBytes()
	}
	for _, next := range gaps {
		savedBytes -= int64(next.getCostBytes())
	}
	return savedBytes >= 0
}

func (r *ReplicaStore) punchGap(s *segment, g gap) error {
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if err := cmp.Or(r.checkOpen(), r.checkFullyScanned()); err != nil {
		return err
	}
	if g.mayBePadding() {
		content := make([]byte, g.length)
		if _, err := s.records.random.readAvailable(g.start.offset(), content); err != nil || !slices.ContainsFunc(content, func(b byte) bool { return b != 0 }) {
			return err
		}
	}
	// fallocate(2) zeroes the partial blocks at both ends.
	return s.records.use(func(file vfs.File) error { return file.PunchHole(g.start.offset(), g.length) })
}

func (r *ReplicaStore) punchChunkGarbage(s *segment, liveFiles []keyedEntry, end location) error {
	_, chunks, err := r.listRanges(liveFiles)
	if err != nil {
		return err
	}
	slices.SortFunc(chunks, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	r.filesMutex.Lock()
	err = cmp.Or(r.checkOpen(), r.checkFullyScanned())
	if err == nil {
		err = r.punchBetween(&s.chunks, s.number, chunks, end)
	}
	r.filesMutex.Unlock()
	if err != nil {
		return err
	}
	return s.chunks.syncHoles()
}

// syncHoles makes the holes durable, which sync omits in a file without writes.
func (f *segmentFile) syncHoles() error {
	f.isDirty.Store(true)
	return f.sync()
}
