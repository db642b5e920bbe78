package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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

	moves     []*request
	records   []record // the buffers of moves
	moveBytes int
}

// Compact frees the space of deleted and replaced files and abandoned uploads,
// while the replica serves reads and appends. If
// it fails or the process crashes, every file is intact in its old or its new
// location, and a later call does the rest.
//
// On a disk without space for a copy of the live files, it alternates between
// punching holes in the old segments and moving what fits.
func (r *ReplicaStore) Compact(ctx context.Context, throttle Throttle) error {
	r.compactionMutex.Lock()
	defer r.compactionMutex.Unlock()
	c := &compaction{replica: r, throttle: throttle}
	if err := c.run(ctx); err != nil {
		return fmt.Errorf("compact replica %v: %w", r.id, err)
	}
	return nil
}

func (c *compaction) run(ctx context.Context) error {
	r := c.replica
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
	if err := r.packIndex(); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return nil
}

// startSegment directs appends to an empty segment.
func (c *compaction) startSegment() error {
	r := c.replica
	r.filesMutex.Lock()
	defer r.filesMutex.Unlock()
	r.mutex.RLock()
	tail := r.tail
	isEmpty := len(r.segments) > 1 && tail.offset() == 0 && r.segments[len(r.segments)-1].chunksEnd == 0
	r.mutex.RUnlock()
	if err := r.checkOpen(); err != nil || isEmpty {
		c.firstSegment = tail.segment() // left by an attempt that moved nothing
		return err
	}
	c.firstSegment = tail.segment() + 1
	return r.appendSegment()
}

// moveOpenWriters moves the chunks of unfinished uploads, so that compaction
// never waits for one. An upload whose chunks do not fit on the disk fails.
func (c *compaction) moveOpenWriters(ctx context.Context) error {
	r := c.replica
	r.mutex.RLock()
	writers := slices.Collect(maps.Keys(r.writers))
	r.mutex.RUnlock()
	for _, w := range writers {
		for c.moveWriterChunk(w) {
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

// moveWriterChunk moves one old chunk, or returns false if the writer needs none.
func (c *compaction) moveWriterChunk(w *Writer) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.IndexFunc(w.chunks, c.isOld)
	if w.err != nil || index < 0 {
		return false
	}
	w.chunks[index], w.err = c.replica.copyChunk(w.getAllocatedChunkLocked(index))
	return true
}

func (c *compaction) pace(ctx context.Context, byteCount int) error {
	if err := ctx.Err(); err != nil || c.throttle == nil {
		return err
	}
	return c.throttle(ctx, byteCount)
}

func (c *compaction) isOld(at location) bool { return at != 0 && at.segment() < c.firstSegment }

// listOldFiles returns the files that may depend on an old segment, in log order, and the tombstones to keep.
func (c *compaction) listOldFiles() (files []keyedEntry, tombstones []uint32, err error) {
	keepsTombstones := !c.replica.releasesTombstones.Load()
	err = c.replica.scanAllEntries(func(key uint32, e entry) {
		if e.state == stateDeleted {
			if keepsTombstones {
				tombstones = append(tombstones, key)
			}
		} else if c.isOld(e.location) || e.chunkPageCount > 0 && e.location < c.chunksMovedAt {
			files = append(files, keyedEntry{key, e})
		}
	})
	slices.SortFunc(files, func(a, b keyedEntry) int { return cmp.Compare(a.location, b.location) })
	return files, tombstones, err
}

// moveWhatFits moves at least one file or fails. It fills at most half of the
// free space, or one file, so that uploads continue.
func (c *compaction) moveWhatFits(ctx context.Context, files []keyedEntry) error {
	var neededBytes int64
	for _, file := range files {
		neededBytes += file.getStoredBytes()
	}
	space, err := c.measureSpace(2*neededBytes, files)
	if err != nil {
		return err
	}
	defer c.discardMoves()
	var movedBytes int64
	for _, file := range files {
		size := file.getStoredBytes()
		if size > space.FreeBytes || movedBytes > 0 && movedBytes+size > space.FreeBytes/2 {
			continue
		}
		if err := c.moveFile(ctx, file); err != nil {
			return err
		}
		movedBytes += size
	}
	if movedBytes == 0 {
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
		if err := c.moveChunks(ctx, rec.header); err != nil {
			return err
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

// moveChunks moves the old chunks of a file, and updates its header.
func (c *compaction) moveChunks(ctx context.Context, h header) error {
	for index := range h.chunkCount() {
		source := h.getChunk(index)
		if !c.isOld(source.location) {
			continue
		}
		if err := c.pace(ctx, source.length); err != nil {
			return err
		}
		at, err := c.replica.copyChunk(source)
		if err != nil && !isUnrecoverable(err) {
			return err
		}
		h.setChunkLocation(index, at)
	}
	if h.chunkCount() == 0 {
		return nil
	}
	return c.replica.syncChunks()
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
	if c.writebackEnd = end; start == end || len(segments) == 0 {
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
