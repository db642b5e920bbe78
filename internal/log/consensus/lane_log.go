package consensus

import (
	"iter"
	"slices"
	"sort"
)

// laneLog holds the entries of one lane, sorted and disjoint. There may be gaps
// between them. All slots passed to its methods belong to the lane.
type laneLog struct {
	stride  Slot // distance between the lane's slots: the node count
	entries []Entry
}

// search returns the index of the first entry that ends at or after slot.
func (l *laneLog) search(slot Slot) int {
	if count := len(l.entries); count == 0 || l.entries[count-1].Last < slot {
		return count
	}
	return sort.Search(len(l.entries), func(index int) bool { return l.entries[index].Last >= slot })
}

// scan yields the entries from slot on, the first one clipped to start at slot.
func (l *laneLog) scan(slot Slot) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, entry := range l.entries[l.search(slot):] {
			entry.First = max(entry.First, slot)
			if !yield(entry) {
				return
			}
		}
	}
}

// copyRange returns the entries in [start, end), clipped to it, until they
// exceed maxBytes. next is the first slot left out, or zero if none is.
func (l *laneLog) copyRange(start, end Slot, maxBytes int) (entries []Entry, next Slot) {
	size := 0
	for entry := range l.scan(start) {
		if entry.First >= end {
			break
		}
		if size > maxBytes {
			return entries, entry.First
		}
		entry.Last = min(entry.Last, end-l.stride)
		entries = append(entries, entry)
		size += entry.size()
	}
	return entries, 0
}

// put overwrites the slots that run covers. run has no gaps. A no-op range that
// it overlaps in part is split.
func (l *laneLog) put(run ...Entry) {
	first, last := run[0].First, run[len(run)-1].Last
	start := l.search(first)
	end := start
	for end < len(l.entries) && l.entries[end].First <= last {
		end++
	}
	if start < end {
		if head := l.entries[start]; head.First < first {
			head.Last = first - l.stride
			run = slices.Concat([]Entry{head}, run)
		}
		if tail := l.entries[end-1]; tail.Last > last {
			tail.First = last + l.stride
			run = slices.Concat(run, []Entry{tail})
		}
	}
	l.entries = slices.Replace(l.entries, start, end, run...)
}

// merge puts entry in each of its slots that is empty or has a lower ballot, and
// appends the parts that it put to stored.
func (l *laneLog) merge(stored []Entry, entry Entry) []Entry {
	storedCount := len(stored)
	for existing := range l.scan(entry.First) {
		if existing.First > entry.Last {
			break
		}
		if existing.Ballot.Compare(entry.Ballot) < 0 {
			continue
		}
		if existing.First > entry.First {
			stored = append(stored, Entry{entry.First, existing.First - l.stride, entry.Ballot, entry.Batch})
		}
		entry.First = existing.Last + l.stride
	}
	if entry.First <= entry.Last {
		stored = append(stored, entry)
	}
	for _, part := range stored[storedCount:] {
		l.put(part)
	}
	return stored
}

// discardBefore removes all slots below slot.
func (l *laneLog) discardBefore(slot Slot) {
	l.entries = slices.Delete(l.entries, 0, l.search(slot))
	if len(l.entries) > 0 {
		l.entries[0].First = max(l.entries[0].First, slot)
	}
}

// findGap returns the first slot from start on that has no entry.
func (l *laneLog) findGap(start Slot) Slot {
	for entry := range l.scan(start) {
		if entry.First != start {
			break
		}
		start = entry.Last + l.stride
	}
	return start
}

// HasAcceptedBatch reports whether matches holds for a batch in the log.
func (c *Core) HasAcceptedBatch(matches func(Slot, ProcessID) bool) bool {
	for _, lane := range c.lanes {
		for entry := range lane.log.scan(0) {
			if entry.Batch != nil && matches(entry.First, entry.Batch.Origin) {
				return true
			}
		}
	}
	return false
}
