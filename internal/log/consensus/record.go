package consensus

import "fmt"

// Write is one record of the write-ahead log. It is immutable, so any goroutine
// may encode it. Each record repeats all state that is not a slot's value, so a
// record is obsolete once it is not the last one and a durable snapshot covers
// its LastSlot.
//
// It is encoded with the primitives of encoding.go:
//
//	version | disks | position | incarnation | truncated
//	        | node count × (promised ballot | first unchosen slot) | count | count × entry
type Write struct {
	// Position grows by one with each write.
	Position uint64
	// LastSlot is the highest slot that the write has a value for, or zero.
	LastSlot Slot

	incarnation uint64 // zero while the node recovers
	truncated   Slot
	disks       []DiskVersion
	lanes       []laneRecord
	entries     []Entry // a later entry overwrites an earlier one
}

type laneRecord struct {
	promised      Ballot
	firstUnchosen Slot
}

const recordVersion = 1

// NewBootstrapWrite returns the first record of each node of a new log. Its disk versions
// supersede those of every log with a lower recoveryCount.
func NewBootstrapWrite(nodeCount int, recoveryCount uint32) *Write {
	write := &Write{Position: 1, incarnation: uint64(recoveryCount)<<32 + 1}
	for lane := range nodeCount {
		write.disks = append(write.disks, DiskVersion{Incarnation: write.incarnation})
		write.lanes = append(write.lanes, laneRecord{firstUnchosen: findSlotAbove(0, NodeID(lane), Slot(nodeCount))})
	}
	return write
}

// AppendTo appends the encoding of w to buffer.
func (w *Write) AppendTo(buffer []byte) []byte {
	e := encoder{buffer}
	e.putUint(recordVersion)
	e.putDisks(w.disks)
	e.putUint(w.Position)
	e.putUint(w.incarnation)
	e.putSlot(w.truncated)
	for _, lane := range w.lanes {
		e.putBallot(lane.promised)
		e.putSlot(lane.firstUnchosen)
	}
	e.putEntries(w.entries)
	return e.buffer
}

func decodeWrite(record []byte) (*Write, error) {
	d := decoder{data: record}
	d.readVersion(recordVersion)
	write := &Write{
		disks:       d.readDisks(),
		Position:    d.readBounded("position", maxCounter),
		incarnation: d.readBounded("incarnation", maxCounter),
		truncated:   d.readSlot(),
		lanes:       make([]laneRecord, d.nodeCount),
	}
	for lane := range d.nodeCount {
		write.lanes[lane] = laneRecord{d.readBallot(), d.readLaneSlot(lane)}
	}
	write.setEntries(d.readEntries())
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("decode consensus record: %w", err)
	}
	return write, nil
}

func (w *Write) setEntries(entries []Entry) {
	w.entries = entries
	for _, entry := range entries {
		w.LastSlot = max(w.LastSlot, entry.Last)
	}
}
