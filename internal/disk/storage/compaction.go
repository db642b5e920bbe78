package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// Compaction commits this much at a time, which bounds its memory and what an
// upload in the same batch waits for.
const (
	moveBatchBytes     = 256 << 10
	moveBatchFileCount = 1024
)

// compaction empties the old segments of a replica into a new one.
type compaction struct {
	replica  *ReplicaStore
	throttle Throttle
	// firstSegment is the new segment; all lower ones are old.
	firstSegment uint32
	// chunksMovedAt is the end of the log once no open writer had an old chunk.
	// A file record before it may refer to old chunks even if it is new.
	chunksMovedAt location
	// writebackEnd is the offset in the new segment up to which writeback has started.
	writebackEnd int64
	// isResumed is set if firstSegment is from an earlier compaction.
	isResumed bool
	// unreadableKeys are skipped. readFault is the error of the last one.
	unreadableKeys bitmap.Bitmap
	readFault      error

	moves     []*request
	records   []record // the buffers of moves
	moveBytes int
}

// UnreadableFilesError is the result of a compaction that has kept its old segments because of read faults.
type UnreadableFilesError struct {
	// Keys must be readable, replaced or deleted before a compaction can finish.
	Keys  []uint32
	Cause error
}

func (e *UnreadableFilesError) Error() string {
	return fmt.Sprintf("%d files cannot be moved; the last, key %d: %v", len(e.Keys), e.Keys[len(e.Keys)-1], e.Cause)
}

func (e *UnreadableFilesError) Unwrap() error { return e.Cause }

// Compact frees the space of deleted and replaced files and abandoned uploads,
// while the replica serves reads and appends. If
// it fails or the process crashes, every file is intact in its old or its new
// location, and a later call does the rest.
//
// On a disk without space for a copy of the live files, it alternates between
// punching holes in the old segments and moving what fits.
func (r *ReplicaStore) Compact(ctx context.Context, throttle Throttle) error {
	return r.CompactDownTo(ctx, throttle, 0)
}

// CompactDownTo is Compact, but stops after finishing an interrupted compaction if that leaves at most maxGarbageBytes.
func (r *ReplicaStore) CompactDownTo(ctx context.Context, throttle Throttle, maxGarbageBytes int64) error {
	r.compactionMutex.Lock()
	defer r.compactionMutex.Unlock()
	r.writeDeferredTombstones()
	c := &compaction{replica: r, throttle: throttle}
	err := c.run(ctx)
	if err == nil && c.isResumed && r.GetStats().GarbageBytes > maxGarbageBytes {
		c = &compaction{replica: r, throttle: throttle}
		err = c.run(ctx)
	}
	if errors.Is(err, ErrNoSpace) || errors.Is(err, ErrUnreadable) || errors.Is(err, errRetained) {
		// Holes need no new file, which a full XFS refuses, and no measurement, which misses a quota.
		err = errors.Join(err, r.punchAllGarbage())
	}
	if err != nil {
		return fmt.Errorf("compact replica %v: %w", r.id, err)
	}
	return nil
}

func (c *compaction) run(ctx context.Context) error {
	r := c.replica
	unloggedTombstoneCount := r.unloggedTombstoneCount.Load()
	if err := c.checkSpaceForWriters(); err != nil {
		return err
	}
	if err := c.startSegment(); err != nil {
		return err
	}
	if err := c.moveOpenWriters(ctx); err != nil {
		return err
	}
	files, tombstones, err := c.listOldFiles()
	for err == nil && len(files) > 0 {
		if err = c.moveWhatFits(ctx, files); err == nil {
			files, tombstones, err = c.listOldFiles()
		}
	}
	if err != nil {
		return err
	}
	if len(tombstones) > 0 && r.canFreeTombstones() {
		tombstones = nil
	}
	if err := c.copyTombstones(tombstones); err != nil {
		return err
	}
	// This syncs the moves, and spares the next start their replay.
	if err := r.saveCheckpoint(); err != nil {
		return err
	}
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	if err := cmp.Or(r.checkOpen(), r.checkFullyScanned()); err != nil {
		return err
	}
	if err := r.removeSegmentsBefore(c.firstSegment); err != nil {
		return err
	}
	r.isCompacted.Store(true)
	r.unloggedTombstoneCount.Add(-unloggedTombstoneCount)
	if err := r.packIndex(); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return nil
}

// startSegment directs appends to an empty segment, unless an earlier compaction has left one to continue.
func (c *compaction) startSegment() error {
	r := c.replica
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.mutex.RLock()
	c.firstSegment, c.writebackEnd = r.tail.segment(), alignDown(r.tail.offset())
	c.isResumed = len(r.segments) > 1 && !r.needsNewSegment
	r.mutex.RUnlock()
	if err := r.checkOpen(); err != nil || c.isResumed {
		return err
	}
	c.firstSegment, c.writebackEnd = c.firstSegment+1, 0
	return r.appendSegment()
}

// checkSpaceForWriters fails if a copy of the unfinished uploads would take over half of the space that they can still use.
func (c *compaction) checkSpaceForWriters() error {
	r := c.replica
	r.mutex.RLock()
	uploadingBytes := r.uploadingBytes
	r.mutex.RUnlock()
	space, err := r.disk.space.measure(forUpload)
	if err == nil && uploadingBytes > space.FreeBytes/2 {
		return fmt.Errorf("%w: uploads in progress have %d bytes, over half of the %d free bytes", ErrNoSpace, uploadingBytes, space.FreeBytes)
	}
	return err
}

// moveOpenWriters moves the chunks of unfinished uploads, so that compaction never waits for one.
func (c *compaction) moveOpenWriters(ctx context.Context) error {
	r := c.replica
	for _, w := range r.listWriters() {
		for {
			hasMoved, err := c.moveWriterChunk(w)
			if err != nil {
				return err
			} else if !hasMoved {
				break
			}
			if err := c.pace(ctx, w.kind.getChunkSize()); err != nil {
				return err
			}
		}
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	c.chunksMovedAt = r.tail
	return nil
}

func (r *ReplicaStore) listWriters() []*Writer {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Collect(maps.Keys(r.writers))
}

// moveWriterChunk moves one old chunk, or returns false if the writer needs none. After an error, the writer keeps the old chunk.
func (c *compaction) moveWriterChunk(w *Writer) (hasMoved bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.IndexFunc(w.chunks, c.isOld)
	if w.err != nil || index < 0 {
		return false, nil
	}
	at, err := c.replica.copyChunk(w.getAllocatedChunkLocked(index))
	if err == nil {
		w.chunks[index] = at
	}
	return err == nil, err
}

func (c *compaction) pace(ctx context.Context, byteCount int) error {
	if err := ctx.Err(); err != nil || c.throttle == nil {
		return err
	}
	return c.throttle(ctx, byteCount)
}

func (c *compaction) isOld(at location) bool { return at != 0 && at.segment() < c.firstSegment }

// listOldFiles returns the files that may depend on an old segment, in log order, and all tombstones.
func (c *compaction) listOldFiles() (files []keyedEntry, tombstones []uint32, err error) {
	var retentionErr error
	err = c.replica.scanAllEntries(func(key uint32, e entry) {
		if c.replica.findRetainedFile(key, e) != nil {
			retentionErr = errRetained
		} else if e.state == stateDeleted {
			tombstones = append(tombstones, key)
		} else if c.isOld(e.location) || e.chunkPageCount > 0 && e.location < c.chunksMovedAt {
			files = append(files, keyedEntry{key, e})
		}
	})
	slices.SortFunc(files, func(a, b keyedEntry) int { return cmp.Compare(a.location, b.location) })
	return files, tombstones, cmp.Or(err, retentionErr)
}

// moveWhatFits tries to move at least one file that is not known to be unreadable, or fails. It stops when the
// free space has halved, whoever has used it, so that uploads continue and the disk keeps a part of its headroom.
func (c *compaction) moveWhatFits(ctx context.Context, files []keyedEntry) error {
	movable := slices.DeleteFunc(slices.Clone(files), func(file keyedEntry) bool { return c.unreadableKeys.Contains(file.key) })
	if len(movable) == 0 {
		return &UnreadableFilesError{slices.Collect(c.unreadableKeys.Keys()), c.readFault}
	}
	var neededBytes int64
	for _, file := range movable {
		neededBytes += file.getStoredBytes()
	}
	space, err := c.measureSpace(2*neededBytes, files)
	if err != nil {
		return err
	}
	defer c.discardMoves()
	minFreeBytes, hasMoved := space.FreeBytes/2, false
	for _, file := range movable {
		size := file.getStoredBytes()
		if size > space.FreeBytes || hasMoved && space.FreeBytes-size < minFreeBytes {
			continue
		}
		if err := c.moveFile(ctx, file); errors.Is(err, ErrUnreadable) {
			c.unreadableKeys.Add(file.key)
			c.readFault = err
		} else if err != nil {
			return err
		}
		hasMoved, space.FreeBytes = true, space.FreeBytes-size
		if len(c.moves) == 0 {
			if space, err = c.replica.disk.space.measure(forMaintenance); err != nil {
				return err
			}
		}
	}
	if !hasMoved {
		return fmt.Errorf("%w: none of the %d remaining files fits in %d bytes", ErrNoSpace, len(files), space.FreeBytes)
	}
	return c.commitMoves(ctx)
}

// measureSpace returns the free space. If that is below neededBytes, it first
// frees the parts of the old segments that files do not refer to.
func (c *compaction) measureSpace(neededBytes int64, files []keyedEntry) (Space, error) {
	account := &c.replica.disk.space
	space, err := account.measure(forMaintenance)
	if err != nil || space.FreeBytes >= neededBytes {
		return space, err
	}
	if err := c.punchGarbage(files); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return space, err
	}
	return account.measure(forMaintenance)
}

// moveFile copies a file's bytes and checksums without verifying them, so a
// corrupt block stays detectable and the other blocks stay readable.
func (c *compaction) moveFile(ctx context.Context, file keyedEntry) error {
	move := &request{operation: operationMove, key: file.key, source: file.location}
	rec, err := c.replica.readFileRecord(file.key, file.entry, int(file.recordLength))
	c.records = append(c.records, rec)
	if err != nil && !isUnrecoverable(err) {
		return err
	}
	if err == nil && len(rec.prefetched) == rec.header.payloadLength() {
		move.header, move.payload = rec.header, [][]byte{rec.prefetched}
		if rec.header.chunkCount() > 0 {
			if err := c.commitWithChunks(ctx, move); err != nil {
				return err
			}
			return c.commitMoves(ctx)
		}
	}
	c.moves = append(c.moves, move)
	c.moveBytes += int(file.recordLength)
	if c.moveBytes >= moveBatchBytes || len(c.moves) >= moveBatchFileCount {
		return c.commitMoves(ctx)
	}
	return nil
}

// isUnrecoverable reports whether a record is damaged, as opposed to an I/O
// error, after which its bytes may still be there.
func isUnrecoverable(err error) bool {
	return errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrUnreadable)
}

// commitWithChunks copies the old chunks of a file, updates its header, and commits move. After a failure it frees the copies.
func (c *compaction) commitWithChunks(ctx context.Context, move *request) (err error) {
	r, h := c.replica, move.header
	var copies []byteRange
	defer func() {
		if err != nil {
			for _, pages := range copies {
				_ = r.freeChunkPages(pages) // After an error, the pages remain as garbage.
			}
		}
	}()
	for index := range h.chunkCount() {
		source := h.getChunk(index)
		if !c.isOld(source.location) {
			continue
		}
		if err := c.pace(ctx, source.length); err != nil {
			return err
		}
		at, err := r.copyChunk(source)
		if err != nil && !isUnrecoverable(err) {
			return err
		}
		h.setChunkLocation(index, at)
		copies = append(copies, h.getChunk(index).getPages())
	}
	if err := r.syncChunks(); err != nil {
		return err
	}
	return r.committer.commitAll([]*request{move})
}

// commitMoves submits the collected requests and waits until they are visible.
func (c *compaction) commitMoves(ctx context.Context) error {
	defer c.discardMoves()
	if err := c.pace(ctx, c.moveBytes); err != nil {
		return err
	}
	if err := c.replica.committer.commitAll(c.moves); err != nil {
		return err
	}
	return c.startWriteback()
}

// startWriteback sends the moved records to the device, so that no sync meets many of them at once.
func (c *compaction) startWriteback() error {
	r := c.replica
	r.mutex.RLock()
	segments, end := r.segments, alignDown(r.tail.offset())
	r.mutex.RUnlock()
	start := c.writebackEnd
	if c.writebackEnd = end; start >= end || len(segments) == 0 {
		return nil
	}
	return segments[len(segments)-1].records.startWriteback(start, end-start)
}

func (c *compaction) discardMoves() {
	for i := range c.records {
		c.records[i].release()
	}
	c.moves, c.records, c.moveBytes = nil, c.records[:0], 0
}

// copyTombstones keeps the log sufficient to rebuild the index.
func (c *compaction) copyTombstones(keys []uint32) error {
	if _, err := c.measureSpace(computeTombstoneBytes(len(keys)), nil); err != nil {
		return err
	}
	var copies []*request
	for part := range slices.Chunk(keys, maxTombstonesPerRecord) {
		h, payload := encodeTombstones(part)
		copies = append(copies, &request{operation: operationCopy, header: h, payload: payload})
	}
	return c.replica.committer.commitAll(copies)
}
