package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// writeQueue is a double buffer: while one Write is being synced, the next one
// accumulates, and each has the votes that wait for it.
type writeQueue struct {
	position uint64 // of the last Write taken or replayed

	isRequired bool // whether the next Write is worth an fsync
	entries    []Entry
	entryBytes int
	nextVotes  []envelope

	active      *Write
	activeSince time.Duration
	activeVotes []envelope

	lastLatency time.Duration
}

// envelope is a payload with its destination.
type envelope struct {
	to      NodeID
	payload payload
}

// persistEntries adds entries, which are already in their lane's log, to the
// next Write.
func (c *Core) persistEntries(entries []Entry) {
	c.writes.isRequired = c.writes.isRequired || len(entries) > 0
	c.writes.entries = append(c.writes.entries, entries...)
	c.writes.entryBytes += sumSizes(entries)
}

// isBacklogged reports whether the disk is so far behind that new entries must be
// dropped, as if the network had lost them.
func (c *Core) isBacklogged() bool {
	return c.writes.entryBytes > c.limits.unwrittenBytes
}

// sendWhenDurable sends vote once all required writes so far are durable.
func (c *Core) sendWhenDurable(to NodeID, vote payload) {
	const maxHeldVotes = 1 << 16
	switch w := &c.writes; {
	case len(w.nextVotes)+len(w.activeVotes) >= maxHeldVotes:
		// The disk has stopped and peers keep retransmitting: drop the vote.
	case w.isRequired:
		w.nextVotes = append(w.nextVotes, envelope{to, vote})
	case w.active != nil:
		w.activeVotes = append(w.activeVotes, envelope{to, vote})
	default:
		c.send(to, vote)
	}
}

// TakeWrite returns the next record, or nil if there is none or the previous one
// is not yet durable.
func (c *Core) TakeWrite() *Write {
	w := &c.writes
	if !w.isRequired || w.active != nil {
		return nil
	}
	w.position++
	write := &Write{
		Position:  w.position,
		truncated: c.truncated,
		disks:     slices.Clone(c.disks),
		lanes:     make([]laneRecord, len(c.lanes)),
	}
	if c.phase == PhaseVoting {
		write.incarnation = c.disks[c.self].Incarnation
	}
	for index, lane := range c.lanes {
		write.lanes[index] = laneRecord{lane.promised, lane.firstUnchosen}
	}
	write.setEntries(w.entries)

	w.active, w.activeSince = write, c.now
	w.activeVotes, w.nextVotes = w.nextVotes, w.activeVotes
	w.isRequired, w.entries, w.entryBytes = false, nil, 0
	return write
}

// MarkDurable reports that the last Write is synced. After a failed write or
// sync the driver must discard the Core instead.
func (c *Core) MarkDurable() {
	w := &c.writes
	if own := &c.disks[c.self]; c.phase == PhaseVoting && w.active.incarnation == own.Incarnation {
		own.Position = w.active.Position
	}
	for _, vote := range w.activeVotes {
		c.send(vote.to, vote.payload)
	}
	clear(w.activeVotes)
	w.active, w.activeVotes, w.lastLatency = nil, w.activeVotes[:0], c.now-w.activeSince
}

// estimateWriteLatency returns the duration of the last write, or the age of the
// current one if that is longer.
func (c *Core) estimateWriteLatency() time.Duration {
	if c.writes.active == nil {
		return c.writes.lastLatency
	}
	return max(c.writes.lastLatency, c.now-c.writes.activeSince)
}

// ReplayRecord restores one durable record, oldest first, and returns its
// LastSlot. The core retains record.
func (c *Core) ReplayRecord(record []byte) (Slot, error) {
	write, err := decodeWrite(record)
	if err != nil {
		return 0, err
	}
	if len(write.lanes) != len(c.lanes) {
		return 0, fmt.Errorf("record is for a cluster of %d nodes, expected %d", len(write.lanes), len(c.lanes))
	}
	c.writes.position, c.truncated, c.disks = write.Position, write.truncated, write.disks
	c.disks[c.self] = DiskVersion{write.incarnation, write.Position}
	for index, lane := range c.lanes {
		lane.promised, lane.firstUnchosen = write.lanes[index].promised, write.lanes[index].firstUnchosen
	}
	for _, entry := range write.entries {
		if entry.Last > c.applied {
			c.getLane(entry.First).log.put(entry)
		}
	}
	c.frontier = max(c.frontier, write.LastSlot)
	return write.LastSlot, nil
}

// Start ends the replay. A node that replayed no record, or whose records do not
// continue its snapshot, recovers from its peers.
func (c *Core) Start(now time.Duration) error {
	c.now = now
	isIntact := c.disks[c.self].Incarnation != 0 && c.truncated <= c.applied
	c.truncated = 0
	c.resetToSnapshot(c.applied)
	for _, lane := range c.lanes {
		if lane.log.findGap(lane.firstUndelivered) < lane.firstUnchosen {
			isIntact = false
		}
	}

	c.probes.sentAt = now - c.timing.heartbeat
	if isIntact {
		c.enterPhase(PhaseChecking)
		return nil
	}
	if len(c.lanes) == 1 {
		return errors.New("log is empty or incomplete, and a cluster of one node has no peer to recover it from")
	}
	for _, lane := range c.lanes {
		lane.firstUnchosen = lane.firstUndelivered
	}
	c.startRecovery()
	return nil
}
