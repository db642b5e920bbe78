package storage

import "errors"

// invalidateAfterReplacement makes q, which has the mode Replace or Rewrite, call invalidateReplacedRecord before it completes.
func (r *ReplicaStore) invalidateAfterReplacement(q *request) {
	key, done, replaced := q.header.key(), q.done, new(entry)
	q.replaced, q.done = replaced, func(info FileInfo, err error) {
		if err != nil || replaced.state != stateStored {
			done(info, err)
			return
		}
		r.disk.tasks.Go(func() {
			// The new record is durable, so a repeated request could not find the replaced one either.
			if err := r.invalidateReplacedRecord(key, *replaced, info, q.mode); err != nil {
				r.disk.options.Logger.Warn("a replaced record stays valid until the next compaction", "replica", r.id, "key", key, "error", err)
			}
			done(info, nil)
		})
	}
}

// invalidateReplacedRecord keeps a replay that lacks the record of current from restoring other content for key.
// After Rewrite, the key may still be discarded, which invalidates only its current record.
func (r *ReplicaStore) invalidateReplacedRecord(key uint32, replaced entry, current FileInfo, mode Mode) error {
	rec, err := r.readFileRecord(key, replaced, 0)
	if errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	previous := rec.header.getFileInfo()
	rec.release()
	if mode == Replace && previous.Digest == current.Digest && previous.Checksum == current.Checksum {
		return nil
	}
	// A start repeats the journaled writes that follow the checkpoint.
	if err := r.saveCheckpoint(); err != nil {
		return err
	}
	if err := r.invalidateRecord(key, replaced); err != nil {
		return err
	}
	return r.syncLog()
}
