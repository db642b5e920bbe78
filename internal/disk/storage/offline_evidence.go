package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// ReplicaEvidence is what the files of a replica show before their recovery, which discards an index that is ahead of the log.
type ReplicaEvidence struct {
	ID ReplicaID
	// Stored and Deleted are the keys in the index file.
	Stored, Deleted bitmap.Bitmap
	// IsEmpty is set if the files are those of a replica that never had a record.
	IsEmpty bool
	// Gap is nil if the log has every byte up to the checkpoint of an intact index, or IsEmpty is set.
	Gap error
}

func (r *ReplicaStore) collectEvidence() ReplicaEvidence {
	evidence := ReplicaEvidence{ID: r.id}
	loaded, c, err := r.index.load()
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) && r.tail.segment() == 1 {
			recordsSize, recordsErr := r.segments[0].records.getSize()
			chunksSize, _ := r.segments[0].chunks.getSize() // Only a streamed upload creates the file.
			evidence.IsEmpty = recordsErr == nil && recordsSize+chunksSize == 0
		}
		if !evidence.IsEmpty {
			evidence.Gap = fmt.Errorf("no intact index shows that replica %v has all its files: %w", r.id, err)
		}
		return evidence
	}
	damagedBlocks, err := loaded.scan(func(key uint32, e entry) {
		if e.state == stateDeleted {
			evidence.Deleted.Add(key)
		} else {
			evidence.Stored.Add(key)
		}
	})
	if len(damagedBlocks) > 0 {
		err = fmt.Errorf("%d blocks of the index of replica %v are damaged", len(damagedBlocks), r.id)
	}
	evidence.Gap = errors.Join(err, r.checkSegments(c.logLocation))
	return evidence
}

// checkSegments fails unless the record files have consecutive numbers, and reach checkpointed.
func (r *ReplicaStore) checkSegments(checkpointed location) error {
	sizes, firstNumber := map[uint32]int64{}, max(checkpointed.segment(), 1)
	for _, s := range r.segments {
		size, err := s.records.getSize()
		if err != nil {
			return err
		}
		sizes[s.number], firstNumber = size, min(firstNumber, s.number)
	}
	for number := firstNumber; number <= max(r.tail, checkpointed).segment(); number++ {
		switch size, exists := sizes[number]; {
		case !exists:
			return fmt.Errorf("%s is missing", formatSegmentName(r.id, number, segmentSuffix))
		case number == checkpointed.segment() && size < checkpointed.offset():
			return fmt.Errorf("%s has %d bytes, expected at least %d", formatSegmentName(r.id, number, segmentSuffix), size, checkpointed.offset())
		}
	}
	return nil
}
