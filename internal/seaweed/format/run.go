package format

import (
	"bytes"
	"cmp"
	"io"
	"iter"
	"slices"
)

const (
	// runSize is the length at which a run ends.
	runSize = 4 << 20
	// MaxLoadSize is the size of the largest run that is read into memory. A longer one is a single needle.
	MaxLoadSize = 16 << 20
	// maxGapSize is what a hard disk reads in less time than it takes to seek.
	maxGapSize = 1 << 20
)

// Run is needles that are close together in the .dat file, in the order of their offsets.
type Run struct {
	Entries []Entry

	replica    *Replica
	start, end int64
	loaded     *bytes.Reader
	// isRead is set by Load, after which a pass over the data of a needle needs no disk.
	isRead bool
}

// SplitIntoRuns sorts entries of the replica by offset, and groups them.
func (r *Replica) SplitIntoRuns(entries []Entry) iter.Seq[*Run] {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.offset, b.offset) })
	return func(yield func(*Run) bool) {
		for rest := entries; len(rest) > 0; {
			run := &Run{replica: r, start: rest[0].offset, end: rest[0].offset + r.GetRecordSize(rest[0])}
			count := 1
			for ; count < len(rest) && run.Size() < runSize; count++ {
				end := rest[count].offset + r.GetRecordSize(rest[count])
				if rest[count].offset-run.end > maxGapSize || end-run.start > MaxLoadSize {
					break
				}
				run.end = max(run.end, end)
			}
			if run.Entries, rest = rest[:count], rest[count:]; !yield(run) {
				return
			}
		}
	}
}

// Size returns the length of the run in the .dat file.
func (r *Run) Size() int64 { return r.end - r.start }

// Load reads the run into memory, or only into the page cache if it exceeds MaxLoadSize. If that fails, each needle
// is read by itself, so a bad sector costs one file.
func (r *Run) Load() {
	if r.isRead = true; r.Size() > MaxLoadSize {
		buffer := make([]byte, runSize)
		for offset := r.start; offset < r.end && readExactly(r.replica.data, buffer[:min(runSize, r.end-offset)], offset) == nil; {
			offset += runSize
		}
		return
	}
	if buffer := make([]byte, r.Size()); readExactly(r.replica.data, buffer, r.start) == nil {
		r.loaded = bytes.NewReader(buffer)
	}
}

// ReadNeedle parses the needle of one of the run's entries. Its errors are ErrDamaged.
// After Load, it decodes a needle of an erasure-coded volume again if its data is corrupt.
func (r *Run) ReadNeedle(e Entry) (*Needle, error) {
	var source io.ReaderAt = r.replica.data
	if r.loaded != nil {
		source = shiftedReader{r.loaded, r.start}
	}
	needle, err := r.replica.parseNeedle(source, e)
	if r.replica.shards != nil && !e.IsDeleted() && (err != nil || r.isRead && needle.verify() != nil) {
		if repaired := r.replica.repairNeedle(e); repaired != nil {
			return repaired, nil
		}
	}
	return needle, err
}

// shiftedReader has the bytes of source from the offset start on.
type shiftedReader struct {
	source io.ReaderAt
	start  int64
}

func (s shiftedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return s.source.ReadAt(buffer, offset-s.start)
}
