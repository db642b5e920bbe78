package archive

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/mosaic-lens/smalti/internal/index/journal"
)

// SaveSegment saves the encoded commands from firstSequence up to last.
func SaveSegment(ctx context.Context, storage Storage, firstSequence uint64, last Point, records []byte) error {
	return storage.SaveFile(ctx, fmt.Sprintf(segmentNameFormat, last.HistoryID, firstSequence, last.Sequence), records)
}

// SaveBranch saves the encoded commands that follow the restore of parent, up to last.
func SaveBranch(ctx context.Context, storage Storage, parent, last Point, records []byte) error {
	return storage.SaveFile(ctx, fmt.Sprintf(branchNameFormat, last.HistoryID, parent.Sequence+1, last.Sequence, parent.HistoryID), records)
}

// CheckpointWriter saves the pages of one checkpoint, in order.
type CheckpointWriter struct {
	storage   Storage
	point     Point
	id        uint64
	pageIndex int
}

// NewCheckpointWriter returns a writer for the state at point.
func NewCheckpointWriter(storage Storage, point Point) *CheckpointWriter {
	return &CheckpointWriter{storage: storage, point: point, id: rand.Uint64()}
}

// SavePage may be repeated with the same page after an error.
func (w *CheckpointWriter) SavePage(ctx context.Context, page []byte, isLast bool) error {
	pageCount := 0
	if isLast {
		pageCount = w.pageIndex + 1
	}
	err := w.storage.SaveFile(ctx, fmt.Sprintf(pageNameFormat, w.point.HistoryID, w.point.Sequence, w.id, w.pageIndex, pageCount), page)
	if err == nil {
		w.pageIndex++
	}
	return err
}

// Reader reads the checkpoint and the commands that lead to one point.
type Reader struct {
	storage Storage
	*restorePath
}

// NewReader fails unless the archive has all files for point.
func NewReader(ctx context.Context, storage Storage, point Point) (*Reader, error) {
	catalog, err := LoadCatalog(ctx, storage)
	if err != nil {
		return nil, err
	}
	if path := catalog.GetHistory(point.HistoryID).findExactPath(point.Sequence); path != nil {
		return &Reader{storage, path}, nil
	}
	return nil, fmt.Errorf(`the archive has no restore point %s; see "smalti admin index restore-points"`, point)
}

// ListFiles returns the files that the reader may read.
func (r *Reader) ListFiles() (files []File) {
	for index := range r.base.pageCount {
		files = append(files, r.base.pages[index])
	}
	for _, s := range r.segments {
		files = append(files, s.File)
	}
	return files
}

// ReadPages sends the pages of the checkpoint, and closes pages.
func (r *Reader) ReadPages(ctx context.Context, pages chan<- []byte) error {
	defer close(pages)
	for index := range r.base.pageCount {
		page, err := readFile(ctx, r.storage, r.base.pages[index])
		if err != nil {
			return err
		}
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// ReadCommands calls apply with the commands after the checkpoint, in order.
func (r *Reader) ReadCommands(ctx context.Context, apply func([]journal.Record) error) error {
	sequence := r.base.sequence
	for _, s := range r.segments {
		records, err := readSegment(ctx, r.storage, s.segment)
		if err != nil {
			return err
		}
		if err := apply(records[sequence+1-s.firstSequence : s.endSequence+1-s.firstSequence]); err != nil {
			return err
		}
		sequence = s.endSequence
	}
	return nil
}

func readSegment(ctx context.Context, storage Storage, s segment) ([]journal.Record, error) {
	encoded, err := readFile(ctx, storage, s.File)
	if err != nil {
		return nil, err
	}
	records, _ := journal.DecodeRecords(encoded, s.firstSequence)
	if expectedCount := s.lastSequence - s.firstSequence + 1; uint64(len(records)) != expectedCount {
		return nil, fmt.Errorf("archive file %s has %d valid commands, expected %d", s.Name, len(records), expectedCount)
	}
	return records, nil
}

func readFile(ctx context.Context, storage Storage, file File) ([]byte, error) {
	content, err := storage.ReadFile(ctx, file.ID)
	if err != nil {
		return nil, fmt.Errorf("read archive file %s: %w", file.Name, err)
	}
	return content, nil
}
