package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/journal"
)

// This file describes what the archive proves about a log. It includes the files that lead to no restore point.

// IgnoreErrorsOfNamedFiles returns a copy of files in which only those without a name are unavailable. A name is
// evidence of a command even while its content cannot be read.
func IgnoreErrorsOfNamedFiles(files []File) []File {
	files = slices.Clone(files)
	for index, file := range files {
		if file.Name != "" {
			files[index].Err = nil
		}
	}
	return files
}

// CheckAvailable fails if one of files could not be examined, and so may be the newest.
func CheckAvailable(files []File) error {
	for _, file := range files {
		if file.Err != nil {
			return fmt.Errorf("file %s of the index's archive is unavailable: %w", file.ID, file.Err)
		}
	}
	return nil
}

// CheckNewestPoint fails if a file proves a command after the newest restore point, in its history or in a later one.
func (c Catalog) CheckNewestPoint() error {
	for _, history := range slices.Backward(c) {
		restorable := history.Summarize().Sequence
		if saved := history.getLastSavedSequence(); saved > restorable {
			return fmt.Errorf("the archive has files up to %s, but lacks an earlier file that this state needs", Point{history.id, saved})
		} else if restorable > 0 {
			break
		}
	}
	return nil
}

// getLastSavedSequence is GetLastSequence without the checkpoints that lack their last page, as after an interruption.
func (h *History) getLastSavedSequence() (sequence uint64) {
	for _, c := range h.checkpoints {
		if c.pageCount > 0 {
			sequence = max(sequence, c.sequence)
		}
	}
	for _, s := range h.segments {
		sequence = max(sequence, s.lastSequence)
	}
	return sequence
}

// ID returns the history id.
func (h *History) ID() int64 { return h.id }

// HasFile reports whether isSelected holds for a file of the history.
func (h *History) HasFile(isSelected func(fileid.ID) bool) bool {
	for _, file := range h.listAllFiles() {
		if isSelected(file.ID) {
			return true
		}
	}
	return false
}

// GetLastSequence returns the highest sequence in any file, or 0.
func (h *History) GetLastSequence() (sequence uint64) {
	for _, c := range h.checkpoints {
		sequence = max(sequence, c.sequence)
	}
	for _, s := range h.segments {
		sequence = max(sequence, s.lastSequence)
	}
	return sequence
}

// GetLastSaveTime returns the time of the newest file, or the zero time.
func (h *History) GetLastSaveTime() (saveTime time.Time) {
	for _, file := range h.listAllFiles() {
		if file.ModifyTime.After(saveTime) {
			saveTime = file.ModifyTime
		}
	}
	return saveTime
}

// ReadLastSegment returns the commands of the segment that ends last, if there is one.
func (h *History) ReadLastSegment(ctx context.Context, storage Storage) ([]journal.Record, error) {
	var last segment
	for _, s := range h.segments {
		if s.lastSequence > last.lastSequence {
			last = s
		}
	}
	if last.lastSequence == 0 {
		return nil, nil
	}
	return readSegment(ctx, storage, last)
}
