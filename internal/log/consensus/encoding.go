package consensus

import (
	"encoding/binary"
	"fmt"
	"time"
)

// The encoding shared by messages and records. Integers are unsigned varints,
// and a list starts with its length.
//
//	ballot = round | node | process (16 bytes)
//	entry  = first | last | ballot | kind | batch, unless kind is 0
//	kind   = 0 no-ops, 1 commutative batch, 2 batch with ordered commands
//	batch  = origin (16 bytes) | keys | data length | data
//	keys   = count | count × 8 bytes, little-endian
//	disks  = node count | node count × (incarnation | position)

const (
	entryKindNoOp = iota
	entryKindCommutative
	entryKindOrdered
)

// maxCounter bounds decoded slots, rounds and durations, so that arithmetic on
// them cannot overflow.
const maxCounter = 1 << 60

type encoder struct {
	buffer []byte
}

func (e *encoder) putUint(value uint64)            { e.buffer = binary.AppendUvarint(e.buffer, value) }
func (e *encoder) putCount(count int)              { e.putUint(uint64(count)) }
func (e *encoder) putSlot(slot Slot)               { e.putUint(uint64(slot)) }
func (e *encoder) putDuration(value time.Duration) { e.putUint(uint64(value)) }

func (e *encoder) putFlag(flag bool) {
	if flag {
		e.putUint(1)
	} else {
		e.putUint(0)
	}
}

func (e *encoder) putBallot(ballot Ballot) {
	e.putUint(ballot.Round)
	e.putUint(uint64(ballot.Node))
	e.buffer = append(e.buffer, ballot.Process[:]...)
}

func (e *encoder) putKeys(keys []uint64) {
	e.putCount(len(keys))
	for _, key := range keys {
		e.buffer = binary.LittleEndian.AppendUint64(e.buffer, key)
	}
}

func (e *encoder) putEntry(entry Entry) {
	e.putSlot(entry.First)
	e.putSlot(entry.Last)
	e.putBallot(entry.Ballot)
	switch {
	case entry.Batch == nil:
		e.putUint(entryKindNoOp)
		return
	case entry.Batch.HasOrdered:
		e.putUint(entryKindOrdered)
	default:
		e.putUint(entryKindCommutative)
	}
	e.buffer = append(e.buffer, entry.Batch.Origin[:]...)
	e.putKeys(entry.Batch.ConflictKeys)
	e.putCount(len(entry.Batch.Data))
	e.buffer = append(e.buffer, entry.Batch.Data...)
}

func (e *encoder) putEntries(entries []Entry) {
	e.putCount(len(entries))
	for _, entry := range entries {
		e.putEntry(entry)
	}
}

func (e *encoder) putDisks(disks []DiskVersion) {
	e.putCount(len(disks))
	for _, disk := range disks {
		e.putUint(disk.Incarnation)
		e.putUint(disk.Position)
	}
}

// decoder reads from data. After its first error it returns zero values, so the
// caller checks once, with finish. It allocates in proportion to len(data).
type decoder struct {
	data      []byte
	nodeCount Slot // set by readDisks, which comes first
	err       error
}

func (d *decoder) fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
	d.data = nil
}

func (d *decoder) finish() error {
	if len(d.data) > 0 {
		d.fail("%d trailing bytes", len(d.data))
	}
	return d.err
}

func (d *decoder) readUint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.fail("truncated or overlong integer")
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readBounded(name string, limit uint64) uint64 {
	value := d.readUint()
	if value > limit {
		d.fail("%s is %d, expected at most %d", name, value, limit)
		return 0
	}
	return value
}

// readCount reads the length of a list whose elements take at least minBytes.
func (d *decoder) readCount(minBytes int) int {
	count := d.readUint()
	if count > uint64(len(d.data)/minBytes) {
		d.fail("list of %d elements exceeds the remaining %d bytes", count, len(d.data))
		return 0
	}
	return int(count)
}

func (d *decoder) readBytes(count int) []byte {
	if count > len(d.data) {
		d.fail("field of %d bytes exceeds the remaining %d", count, len(d.data))
		return nil
	}
	field := d.data[:count:count]
	d.data = d.data[count:]
	return field
}

func (d *decoder) readVersion(expected uint64) {
	if version := d.readUint(); version != expected {
		d.fail("format version is %d, expected %d", version, expected)
	}
}

func (d *decoder) readFlag(name string) bool { return d.readBounded(name, 1) == 1 }

func (d *decoder) readSlot() Slot { return Slot(d.readBounded("slot", maxCounter)) }

func (d *decoder) readDuration() time.Duration {
	return time.Duration(d.readBounded("duration", maxCounter))
}

func (d *decoder) readNode() NodeID {
	return NodeID(d.readBounded("node id", uint64(d.nodeCount-1)))
}

// readLaneSlot reads a slot that must belong to lane.
func (d *decoder) readLaneSlot(lane Slot) Slot {
	slot := d.readSlot()
	d.checkLane(slot, lane)
	return slot
}

func (d *decoder) checkLane(slot, lane Slot) {
	if slot%d.nodeCount != lane%d.nodeCount {
		d.fail("slot %d is outside lane %d", slot, lane%d.nodeCount)
	}
}

func (d *decoder) readProcess() (process ProcessID) {
	copy(process[:], d.readBytes(len(process)))
	return process
}

func (d *decoder) readBallot() Ballot {
	return Ballot{Round: d.readBounded("round", maxCounter), Node: d.readNode(), Process: d.readProcess()}
}

func (d *decoder) readKeys() []uint64 {
	count := d.readCount(8)
	if count == 0 {
		return nil
	}
	keys, field := make([]uint64, count), d.readBytes(8*count)
	for index := range keys {
		keys[index] = binary.LittleEndian.Uint64(field[8*index:])
	}
	return keys
}

func (d *decoder) readEntry() Entry {
	first := d.readSlot()
	entry := Entry{First: first, Last: d.readLaneSlot(first), Ballot: d.readBallot()}
	kind := d.readBounded("entry kind", entryKindOrdered)
	if entry.Last < entry.First || kind != entryKindNoOp && entry.Last != entry.First {
		d.fail("entry of kind %d spans slots %d to %d", kind, entry.First, entry.Last)
	}
	if kind != entryKindNoOp {
		entry.Batch = &Batch{Origin: d.readProcess(), HasOrdered: kind == entryKindOrdered, ConflictKeys: d.readKeys()}
		entry.Batch.Data = d.readBytes(d.readCount(1))
	}
	return entry
}

func (d *decoder) readEntries() []Entry {
	const minEntryBytes = 21
	count := d.readCount(minEntryBytes)
	if count == 0 {
		return nil
	}
	entries := make([]Entry, count)
	for index := range entries {
		entries[index] = d.readEntry()
	}
	return entries
}

// readLaneEntries reads entries that must belong to the lane of slot.
func (d *decoder) readLaneEntries(slot Slot) []Entry {
	entries := d.readEntries()
	for _, entry := range entries {
		d.checkLane(entry.First, slot)
	}
	return entries
}

func (d *decoder) readDisks() []DiskVersion {
	count := d.readBounded("node count", MaxNodeCount)
	if count == 0 {
		d.fail("node count is 0")
	}
	d.nodeCount = Slot(max(count, 1))
	disks := make([]DiskVersion, d.nodeCount)
	for node := range disks {
		disks[node] = DiskVersion{d.readBounded("incarnation", maxCounter), d.readBounded("position", maxCounter)}
	}
	return disks
}
