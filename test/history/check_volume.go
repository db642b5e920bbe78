package history

import (
	"cmp"
	"slices"
	"time"
)

// checkVolume checks the operations on one volume and on its files.
func (c *checker) checkVolume(operations []*Operation) {
	c.checkUniqueKeys(operations)
	c.checkVolumeLifetime(operations)
	c.checkLocations(operations)
	for fileOperations := range groupByFile(operations) {
		c.checkFile(fileOperations)
	}
}

func isGrantedAssign(o *Operation) bool { return o.Kind == Assign && o.Outcome == OK }

// checkUniqueKeys checks that no two assigns overlap in their key ranges.
func (c *checker) checkUniqueKeys(operations []*Operation) {
	assigns := filterOperations(operations, isGrantedAssign)
	slices.SortFunc(assigns, func(a, b *Operation) int { return cmp.Compare(a.Key, b.Key) })
	for i := 1; i < len(assigns); i++ {
		if previous := assigns[i-1]; assigns[i].Key < previous.Key+uint64(previous.Count) {
			c.addViolation(DuplicateFileID, nil, previous, assigns[i])
		}
	}
}

// checkVolumeLifetime checks that a volume is known from its first assign. An
// empty volume may be removed, but then its id must never be seen again.
func (c *checker) checkVolumeLifetime(operations []*Operation) {
	provesExistence := func(o *Operation) bool { return o.Outcome == OK && o.Kind != Delete && o.Kind != Move }
	creation := findFirstToEnd(operations, provesExistence)
	if creation == nil {
		return
	}
	removal := findFirstToEnd(operations, func(o *Operation) bool {
		return o.Kind == LookupVolume && o.Outcome == NotFound && o.Start > creation.End
	})
	if removal == nil {
		return
	}
	switch later := findFirstToEnd(operations, func(o *Operation) bool { return provesExistence(o) && o.Start > removal.End }); {
	case later == nil:
	case later.Kind == Assign:
		c.addViolation(ReusedVolumeID, nil, creation, removal, later)
	default:
		c.addViolation(UnknownVolume, nil, creation, removal, later)
	}
}

// checkLocations checks the replica sets that assigns and lookups returned.
func (c *checker) checkLocations(operations []*Operation) {
	answers := filterOperations(operations, func(o *Operation) bool {
		return o.Kind != Move && o.Outcome == OK && o.Replicas != ReplicaSet{}
	})
	moves := filterOperations(operations, func(o *Operation) bool { return o.Kind == Move })
	for _, move := range moves {
		if move.Outcome == OK {
			c.checkMove(move, moves, answers)
		}
	}

	// An answer that shares no server with the one before it describes another
	// volume, unless moves or a repair can have replaced every replica.
	if len(moves) > 1 {
		return
	}
	slices.SortFunc(answers, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	for i := 1; i < len(answers); i++ {
		previous, o := answers[i-1], answers[i]
		if !slices.ContainsFunc(o.Replicas[:], previous.Replicas.contains) && o.End < c.getRepairStart(previous.Start) {
			c.addViolation(ReusedVolumeID, nil, previous, o)
			return
		}
	}
}

// getRepairStart returns the start of the first repair that had not ended at
// the given time, or never.
func (c *checker) getRepairStart(after time.Duration) time.Duration {
	start := never
	for _, fault := range c.history.Faults {
		if fault.CausesRepair && fault.End > after {
			start = min(start, fault.Start)
		}
	}
	return start
}

// checkMove checks that every answer after an acknowledged move names the
// destination and not the source, until a move or a repair may have undone that.
func (c *checker) checkMove(move *Operation, moves, answers []*Operation) {
	source, destination := move.Replicas[0], move.Replicas[1]
	undoStart := getFirstStart(moves, func(o *Operation) bool {
		mayFollow := o != move && (o.End > move.Start || !o.Outcome.IsDefinite())
		return mayFollow && (o.Replicas[0] == destination || o.Replicas[1] == source)
	})
	undoStart = min(undoStart, c.getRepairStart(move.Start))
	for _, o := range answers {
		if o.Start > move.End && o.End < undoStart && (o.Replicas.contains(source) || !o.Replicas.contains(destination)) {
			c.addViolation(StaleLocation, moves, move, o)
			return
		}
	}
}
