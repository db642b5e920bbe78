package history

import (
	"cmp"
	"slices"
	"time"
)

// volumeState is what the checker keeps of one volume.
type volumeState struct {
	grantedKeys, deletedKeys keySet
	// fileOperations holds the operations on the files that are not settled.
	fileOperations []Operation
	// placements holds the moves, the volume lookups and the answers that name replicas.
	placements []Operation
	// Of the operations that prove the volume's existence, these are the first
	// to end and the last to start.
	firstProof, lastProof Operation
}

func newVolumeState() *volumeState { return &volumeState{grantedKeys: keySet{}, deletedKeys: keySet{}} }

func isGrantedAssign(o *Operation) bool { return o.Kind == Assign && o.Outcome == OK }

func provesExistence(o *Operation) bool { return o.Outcome == OK && o.Kind != Delete && o.Kind != Move }

// addOperation checks what o alone can show, and stores what other checks need of it.
func (c *Checker) addOperation(volume *volumeState, o *Operation) {
	if provesExistence(o) {
		if !provesExistence(&volume.firstProof) || o.End < volume.firstProof.End {
			volume.firstProof = *o
		}
		if o.Start >= volume.lastProof.Start {
			volume.lastProof = *o
		}
	}
	if o.Kind == LookupVolume || o.Replicas != (ReplicaSet{}) {
		volume.placements = append(volume.placements, *o)
	}
	switch {
	case isGrantedAssign(o):
		c.checkUniqueKeys(volume, o)
	case o.Kind == Assign || o.Kind == LookupVolume || o.Kind == Move:
	case volume.deletedKeys.contains(o.Key):
		c.checkDeletedFile(o)
	default:
		volume.fileOperations = append(volume.fileOperations, *o)
	}
}

// checkUniqueKeys checks that no other assign granted one of assign's keys.
func (c *Checker) checkUniqueKeys(volume *volumeState, assign *Operation) {
	isUnique := true
	for key := assign.Key; key < assign.Key+uint64(assign.Count); key++ {
		isUnique = isUnique && !volume.grantedKeys.contains(key)
		volume.grantedKeys.add(key)
	}
	if !isUnique {
		c.addViolation(DuplicateFileID, nil, assign)
	}
}

// checkVolume checks the existence and the locations of a volume.
func (c *Checker) checkVolume(volume *volumeState) {
	placements := listPointers(volume.placements)
	c.checkLocations(placements)
	c.checkVolumeLifetime(append(placements, &volume.firstProof, &volume.lastProof))
}

// checkVolumeLifetime checks that a volume is known from its first assign. An
// empty volume may be removed, but then its id must never be seen again.
func (c *Checker) checkVolumeLifetime(operations []*Operation) {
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
func (c *Checker) checkLocations(operations []*Operation) {
	answers := filterOperations(operations, func(o *Operation) bool {
		// A move that is not checked yet can explain an answer that ends after the horizon.
		return o.Kind != Move && o.Outcome == OK && o.Replicas != ReplicaSet{} && o.End < c.horizon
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
// the given time, or Never.
func (c *Checker) getRepairStart(after time.Duration) time.Duration {
	start := Never
	for _, fault := range c.latest.Faults {
		if fault.CausesRepair && fault.End > after {
			start = min(start, fault.Start)
		}
	}
	return start
}

// checkMove checks that every answer after an acknowledged move names the
// destination and not the source, until a move or a repair may have undone that.
func (c *Checker) checkMove(move *Operation, moves, answers []*Operation) {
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
