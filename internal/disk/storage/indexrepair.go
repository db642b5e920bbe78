package storage

import "slices"

// rebuildBlocks reads the log for the entries of unreadable index blocks, and
// returns them. They stay in memory until a checkpoint replaces the index file.
// Meanwhile the replica serves every other key. It requires filesMutex.
func (r *ReplicaStore) rebuildBlocks(damaged []int) (map[uint32]entry, error) {
	x := r.index
	r.disk.options.Logger.Warn("rebuilding damaged index blocks from the log", "replica", r.id, "block_count", len(damaged))
	r.mutex.RLock()
	logEnd := r.logEnd // what is published later is in recentEntries
	r.mutex.RUnlock()
	rebuilt := map[uint32]entry{}
	var unscanned []byteRange
	for _, s := range r.segments {
		size, err := s.records.getSize()
		if err != nil {
			return nil, err
		}
		_, err = r.scanLog(&s.records, makeLocation(s.number, 0), min(makeLocation(s.number, size), logEnd), func(_ location, key uint32, next entry) error {
			if _, isDamaged := slices.BinarySearch(damaged, x.findBlock(key)); isDamaged {
				rebuilt[key] = rebuilt[key].applyRecord(next)
			}
			return r.checkOpen()
		}, func(skipped byteRange) { unscanned = append(unscanned, skipped) })
		if err != nil {
			return nil, err
		}
	}
	// No batch may span the change, because it would publish against a lost entry.
	err := r.committer.runBarrier(func() {
		for _, skipped := range unscanned {
			r.addUnscannedRange(skipped)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for key, e := range rebuilt {
			if _, isSuperseded := r.recentEntries[key]; !isSuperseded {
				r.setEntryLocked(key, e, e)
			}
		}
		r.index = x.dropBlocks(damaged)
		r.scheduleCheckpointLocked()
	})
	if err != nil {
		return nil, err
	}
	r.disk.options.Metrics.rebuiltIndexes.Inc()
	r.hasLostFiles.Store(true)
	return rebuilt, r.recountTotals()
}

// recountTotals requires filesMutex.
func (r *ReplicaStore) recountTotals() error { return r.scanAndRecount(func(uint32, entry) {}) }

// scanAndRecount visits the entries, and corrects the totals while batches continue. It requires filesMutex.
// Those of a checkpoint can be too high, if it was interrupted on a full disk, whose log has no record of a tombstone in the index.
func (r *ReplicaStore) scanAndRecount(visit func(key uint32, e entry)) error {
	var recounted totals
	snapshot, err := r.takeSnapshot()
	if err == nil {
		err = r.scanSnapshot(snapshot, func(key uint32, e entry) {
			recounted.addEntry(e, 1)
			visit(key, e)
		})
	}
	if err != nil || r.index != snapshot.index { // the scan has rebuilt blocks, and recounted
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totals.liveBytes += recounted.liveBytes - snapshot.totals.liveBytes
	r.totals.fileCount += recounted.fileCount - snapshot.totals.fileCount
	r.totals.tombstoneCount += recounted.tombstoneCount - snapshot.totals.tombstoneCount
	return nil
}

// TakeLossHint reports whether files may have left ListKeys through damage since the last call.
func (r *ReplicaStore) TakeLossHint() bool { return r.hasLostFiles.Swap(false) }
