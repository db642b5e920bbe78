// Package archive keeps the name index's checkpoints and journal as files of the cluster. The names of the
// files describe the whole archive, so that it can be read without the index. Numbers are decimal:
//
//	checkpoint-HISTORY-SEQUENCE-WRITER-PAGE-COUNT  one page in the format of package pebblestore
//	journal-HISTORY-FIRST-LAST                     these commands in the format of package journal
//	branch-HISTORY-FIRST-LAST-PARENT               the first segment after a restore of the point PARENT-(FIRST-1)
//
// HISTORY is schema.State.HistoryId. WRITER is random. PAGE starts at 0, and COUNT is 0 except in the
// last page. A command is the same on all nodes, so segments may overlap, and nodes may write at once.
// A branch, written from cluster version 5 on, gives a history restore points before it has a checkpoint of its own.
package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

const (
	pageNameFormat    = "checkpoint-%d-%d-%d-%d-%d"
	segmentNameFormat = "journal-%d-%d-%d"
	branchNameFormat  = "branch-%d-%d-%d-%d"
)

// File describes a file of the archive.
type File struct {
	ID         fileid.ID
	Name       string
	Size       int64
	ModifyTime time.Time
	// Err is set for a listed file that cannot be read at present. Such a file has only its ID, unless an earlier listing has read it.
	Err error
}

// Storage has the files. It is safe for concurrent use.
type Storage interface {
	// ListFiles may omit files, or set their Err. That can only make the last restore point older, and fewer files obsolete.
	ListFiles(context.Context) ([]File, error)
	SaveFile(ctx context.Context, name string, content []byte) error
	ReadFile(context.Context, fileid.ID) ([]byte, error)
	DeleteFile(context.Context, fileid.ID) error
}

// Point identifies a state of the index.
type Point struct {
	HistoryID int64
	Sequence  uint64
}

func (p Point) String() string { return fmt.Sprintf("%d-%d", p.HistoryID, p.Sequence) }

// ParsePoint is the inverse of Point.String.
func ParsePoint(text string) (p Point, err error) {
	if _, err := fmt.Sscanf(text, "%d-%d", &p.HistoryID, &p.Sequence); err != nil || p.String() != text || p.HistoryID <= 0 {
		return Point{}, fmt.Errorf("restore point is %q, expected HISTORY-SEQUENCE in decimal digits", text)
	}
	return p, nil
}

type segment struct {
	File
	firstSequence, lastSequence uint64
	// These are zero unless the segment is a branch.
	parentID int64
	parent   *History
}

type checkpoint struct {
	sequence, writer uint64
	pages            map[int]File
	// files also has the duplicates of pages, which a repeated upload leaves.
	files []File
	// pageCount is 0 until the last page exists.
	pageCount int
}

func (c *checkpoint) isComplete() bool { return c.pageCount > 0 && len(c.pages) == c.pageCount }

// History has the files with one history id, in ascending order of sequence.
type History struct {
	id          int64
	checkpoints []*checkpoint
	segments    []segment
}

// Catalog is a listing of the archive, in ascending order of history id.
type Catalog []*History

// LoadCatalog lists the available files of the archive.
func LoadCatalog(ctx context.Context, storage Storage) (Catalog, error) {
	files, err := storage.ListFiles(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the archive of the index: %w", err)
	}
	return NewCatalog(files), nil
}

// NewCatalog ignores the unavailable files, and the names that it does not know, which a later release may have written.
func NewCatalog(files []File) (catalog Catalog) {
	for _, file := range files {
		if file.Err == nil {
			catalog.addFile(file)
		}
	}
	slices.SortFunc(catalog, func(a, b *History) int { return cmp.Compare(a.id, b.id) })
	for _, history := range catalog {
		slices.SortStableFunc(history.checkpoints, func(a, b *checkpoint) int { return cmp.Compare(a.sequence, b.sequence) })
		slices.SortStableFunc(history.segments, func(a, b segment) int { return cmp.Compare(a.firstSequence, b.firstSequence) })
		for index, s := range history.segments {
			if s.parentID != 0 {
				history.segments[index].parent = catalog.GetHistory(s.parentID)
			}
		}
	}
	return catalog
}

// GetHistory returns an empty history if the archive has no file with id.
func (c Catalog) GetHistory(id int64) *History {
	if index := slices.IndexFunc(c, func(h *History) bool { return h.id == id }); index >= 0 {
		return c[index]
	}
	return &History{id: id}
}

func (c *Catalog) addHistory(id int64) *History {
	history := c.GetHistory(id)
	if !slices.Contains(*c, history) {
		*c = append(*c, history)
	}
	return history
}

func (c *Catalog) addFile(file File) {
	var (
		historyID, parentID            int64
		sequence, lastSequence, writer uint64
		pageIndex, pageCount           int
	)
	if _, err := fmt.Sscanf(file.Name, segmentNameFormat+"\n", &historyID, &sequence, &lastSequence); err == nil {
		history := c.addHistory(historyID)
		history.segments = append(history.segments, segment{File: file, firstSequence: sequence, lastSequence: lastSequence})
	} else if _, err := fmt.Sscanf(file.Name, branchNameFormat+"\n", &historyID, &sequence, &lastSequence, &parentID); err == nil && parentID < historyID {
		history := c.addHistory(historyID)
		history.segments = append(history.segments, segment{File: file, firstSequence: sequence, lastSequence: lastSequence, parentID: parentID})
	} else if _, err := fmt.Sscanf(file.Name, pageNameFormat+"\n", &historyID, &sequence, &writer, &pageIndex, &pageCount); err == nil {
		history := c.addHistory(historyID)
		index := slices.IndexFunc(history.checkpoints, func(c *checkpoint) bool { return c.sequence == sequence && c.writer == writer })
		if index < 0 {
			index = len(history.checkpoints)
			history.checkpoints = append(history.checkpoints, &checkpoint{sequence: sequence, writer: writer, pages: map[int]File{}})
		}
		owner := history.checkpoints[index]
		owner.pages[pageIndex], owner.files, owner.pageCount = file, append(owner.files, file), max(owner.pageCount, pageCount)
	}
}

// findCheckpoint returns the last complete checkpoint up to maxSequence, or nil.
func (h *History) findCheckpoint(maxSequence uint64) *checkpoint {
	for _, c := range slices.Backward(h.checkpoints) {
		if c.sequence <= maxSequence && c.isComplete() {
			return c
		}
	}
	return nil
}

// Summary describes the last state of a history that can be restored. Its sequence is 0 if there is none.
type Summary struct {
	Point
	// SaveTime is when its last file was saved.
	SaveTime                      time.Time
	CheckpointBytes, JournalBytes int64
	SegmentCount                  int
	// HasInheritedCheckpoint is set if the checkpoint belongs to an earlier history.
	HasInheritedCheckpoint bool
}

// Summarize returns the last state that can be restored.
func (h *History) Summarize() Summary {
	summary := Summary{Point: Point{HistoryID: h.id}}
	path := h.findPath(math.MaxUint64)
	if path == nil {
		return summary
	}
	summary.Sequence, summary.SaveTime = path.getLastSequence(), path.base.pages[0].ModifyTime
	summary.HasInheritedCheckpoint = !slices.Contains(h.checkpoints, path.base)
	for _, page := range path.base.pages {
		summary.CheckpointBytes += page.Size
	}
	for _, s := range path.segments {
		summary.SaveTime = s.ModifyTime
		summary.JournalBytes += s.Size
		summary.SegmentCount++
	}
	return summary
}

// ListObsoleteFiles returns the files that precede the second-last checkpoint of a history, with those of
// its parent. Other histories stay, since one may be the only copy of an index that was replaced by mistake.
func (c Catalog) ListObsoleteFiles(historyID, parentHistoryID int64) []File {
	history := c.GetHistory(historyID)
	kept := history.findCheckpoint(math.MaxUint64)
	if kept != nil {
		kept = history.findCheckpoint(kept.sequence - 1)
	}
	if kept == nil {
		return nil
	}
	return append(history.listFilesBefore(kept.sequence), c.GetHistory(parentHistoryID).listAllFiles()...)
}

func (h *History) listAllFiles() []File { return h.listFilesBefore(math.MaxUint64) }

func (h *History) listFilesBefore(sequence uint64) (files []File) {
	for _, c := range h.checkpoints {
		if c.sequence < sequence {
			files = append(files, c.files...)
		}
	}
	for _, s := range h.segments {
		if s.lastSequence <= sequence {
			files = append(files, s.File)
		}
	}
	return files
}
