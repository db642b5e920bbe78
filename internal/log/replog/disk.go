package replog

import (
	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/log/wal"
)

// segmentSummary describes a segment of the write-ahead log.
type segmentSummary struct {
	number   uint64
	lastSlot consensus.Slot
	size     int64
}

// disk is a node's write-ahead log. Each segment starts with a SegmentPreamble, and all other
// records are consensus writes.
type disk struct {
	directory string
	// writer and batch belong to the commit job while there is one.
	writer *wal.Writer
	batch  wal.Batch
	// segments is ordered oldest first. The last is open for commits if hasRotated.
	segments   []segmentSummary
	hasRotated bool
	isRemoving bool
}

// encodeBatch returns the next batch. A preamble makes it the first of a segment.
func (d *disk) encodeBatch(preamble *SegmentPreamble, write *consensus.Write) *wal.Batch {
	d.batch.Reset()
	if preamble != nil {
		d.batch.Append(func(buffer []byte) []byte { return appendMessage(buffer, preamble) })
	}
	d.batch.Append(write.AppendTo)
	return &d.batch
}

// startCommit writes all that the core has changed since the last commit started.
func (n *Node) startCommit() {
	write := n.core.TakeWrite()
	if write == nil {
		return
	}
	d := &n.disk
	commit := func() error { return d.writer.Commit(d.encodeBatch(nil, write)) }
	droppedCount := 0
	if !d.hasRotated || d.segments[len(d.segments)-1].size >= n.config.Limits.SegmentBytes {
		// Each write repeats all state but the slots, so a segment is obsolete with its slots.
		snapshotIndex := n.snapshots.base.Index
		for droppedCount < len(d.segments) && uint64(d.segments[droppedCount].lastSlot) <= snapshotIndex {
			droppedCount++
		}
		d.segments = append(d.segments[droppedCount:], segmentSummary{number: d.writer.Segment() + 1})
		d.hasRotated = true
		preamble := &SegmentPreamble{Identity: n.config.newIdentity(), SnapshotIndex: snapshotIndex}
		oldestSegment := d.segments[0].number
		commit = func() error { return d.writer.Rotate(d.encodeBatch(preamble, write), oldestSegment) }
	}
	n.startJob(JobCommit, commit, func() {
		segment := &d.segments[len(d.segments)-1]
		segment.lastSlot = max(segment.lastSlot, write.LastSlot)
		segment.size += int64(d.batch.Size())
		n.snapshots.writtenBytes += int64(d.batch.Size())
		n.core.MarkDurable()
		if droppedCount > 0 {
			n.removeSegments()
		}
	})
}

func (n *Node) removeSegments() {
	d := &n.disk
	if d.isRemoving {
		return // The next removal catches up.
	}
	d.isRemoving = true
	oldestSegment := d.segments[0].number
	n.startJob(JobBackground,
		func() error { return wal.RemoveSegments(n.config.FS, d.directory, oldestSegment) },
		func() { d.isRemoving = false })
}

type protobufMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func appendMessage(buffer []byte, message protobufMessage) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, message.SizeVT())...)
	_, _ = message.MarshalToSizedBufferVT(buffer[start:]) // Generated code fails only for extensions.
	return buffer
}
