package storage

import "errors"

// Discard turns the files of keys into garbage, and frees the keys. It is for uploads that can no longer
// be committed. It first invalidates their records, so that neither a replay nor a rebuild of the index restores them.
func (r *ReplicaStore) Discard(keys []uint32) error {
	for hasChanged := false; ; hasChanged = true { // Compaction may move a record meanwhile.
		var requests []*request
		for _, key := range keys {
			e, err := r.findEntry(key)
			if err == nil && e.state == stateStored {
				requests = append(requests, &request{operation: operationDiscard, key: key, source: e.location})
				err = r.invalidateRecord(key, e)
			}
			if err != nil {
				return err
			}
		}
		if len(requests) == 0 {
			if !hasChanged {
				return nil
			}
			return r.saveCheckpoint()
		}
		if err := r.syncLog(); err != nil {
			return err
		}
		if err := r.committer.commitAll(requests); err != nil {
			return err
		}
	}
}

// invalidateRecord overwrites the marker of the record of e, unless its header is already invalid or unreadable.
func (r *ReplicaStore) invalidateRecord(key uint32, e entry) error {
	rec, err := r.readFileRecord(key, e, 0)
	if errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	rec.release()
	s, err := r.findSegment(e.location)
	if err != nil {
		return err
	}
	return s.records.writeAt(e.location.offset(), zeroPage[:1]) // The first byte of a marker is odd.
}

// DiscardCopies is like Discard, but changes only the index, so the files may reappear after a crash. It is for saved
// files that other replicas hold, and needs no I/O for each file.
func (r *ReplicaStore) DiscardCopies(keys []uint32) error {
	requests := make([]*request, len(keys))
	for i, key := range keys {
		requests[i] = &request{operation: operationDiscard, key: key}
	}
	return r.committer.commitAll(requests)
}
