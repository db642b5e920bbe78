package replicaset

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// maxAddedCount bounds the learners that a history adds. With 4, every voter can be in a move while one of them is chained.
const maxAddedCount = 4

// idSet has bit i for the replica with id i.
type idSet uint16

func (ids idSet) contains(id uint32) bool { return ids>>id&1 != 0 }

func (ids idSet) String() string {
	var list []int
	for ; ids != 0; ids &= ids - 1 {
		list = append(list, bits.TrailingZeros16(uint16(ids)))
	}
	return fmt.Sprint(list)
}

// configuration is the membership of a volume at one epoch.
type configuration struct {
	set         testSet
	ids, voters idSet
	nextID      uint32
	successors  []*configuration
}

func (c *configuration) String() string { return fmt.Sprint(c.set) }

func (c *configuration) selectIDs(ids idSet) Predicate {
	return func(index int) bool { return ids.contains(c.set[index].ID) }
}

func (c *configuration) listSubsets() iter.Seq[idSet] {
	return func(yield func(idSet) bool) {
		for subset := c.ids; yield(subset) && subset != 0; {
			subset = (subset - 1) & c.ids
		}
	}
}

// listConfigurations returns every reachable configuration, starting with that of a new volume.
// Its transitions are the actions ADD_REPLICA and REMOVE_REPLICA of package metadata.
func listConfigurations() (configurations []*configuration) {
	visited := map[string]*configuration{}
	var visit func(set testSet, nextID uint32) *configuration
	visit = func(set testSet, nextID uint32) *configuration {
		key := fmt.Sprint(set, nextID)
		if c := visited[key]; c != nil {
			return c
		}
		c := &configuration{set: set, nextID: nextID}
		visited[key], configurations = c, append(configurations, c)
		for index, replica := range set {
			c.ids |= 1 << replica.ID
			if replica.Replaces == 0 {
				c.voters |= 1 << replica.ID
			}
			successorIndex := set.FindSuccessor(replica.ID)
			if successorIndex < 0 && nextID <= VoterCount+maxAddedCount {
				c.successors = append(c.successors, visit(append(slices.Clone(set), testReplica{ID: nextID, Replaces: replica.ID}), nextID+1))
			}
			if set.IsMoving(replica) {
				next := slices.Clone(set)
				if successorIndex >= 0 {
					next[successorIndex].Replaces = replica.Replaces
				}
				c.successors = append(c.successors, visit(slices.Delete(next, index, index+1), nextID))
			}
		}
		return c
	}
	visit(testSet{{ID: 1}, {ID: 2}, {ID: 3}}, VoterCount+1)
	return configurations
}

// rules are the predicates under test. All are monotonic: a superset of a quorum is a quorum.
type rules struct {
	upload                                 func(storedCount int) bool
	delete, drop, moveRecord, confirmation func(testSet, Predicate) bool
	completion                             func(testSet, int, Predicate) bool
}

func newRules() rules {
	return rules{
		upload: HasUploadQuorum, delete: testSet.HasDeleteQuorum, drop: testSet.HasDropQuorum,
		moveRecord: testSet.IsMoveRecorded, confirmation: testSet.HasConfirmationQuorum, completion: testSet.CanCompleteMove,
	}
}

// checkUploads fails if a configuration can be confirmed without a holder of a saved file, or a move
// leaves a single intact copy. A replica copies a file only when the completion of a move requires it.
func (r rules) checkUploads(initial *configuration) error {
	type state struct {
		*configuration
		holders idSet
	}
	var pending []state
	for holders := range initial.listSubsets() {
		if r.upload(bits.OnesCount16(uint16(holders))) {
			pending = append(pending, state{initial, holders})
		}
	}
	for visited := map[state]bool{}; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		if visited[current] {
			continue
		}
		visited[current] = true
		if r.confirmation(current.set, current.selectIDs(^current.holders)) {
			return fmt.Errorf("upload: %v is confirmed without the holders %v", current.set, current.holders)
		}
		for _, next := range current.successors {
			promoted := next.voters &^ current.voters
			if promoted == 0 {
				pending = append(pending, state{next, current.holders & next.ids})
				continue
			}
			learnerIndex := slices.IndexFunc(current.set, func(replica testReplica) bool { return promoted.contains(replica.ID) })
			for intact := range current.listSubsets() {
				if !r.completion(current.set, learnerIndex, current.selectIDs(intact)) {
					continue
				}
				if bits.OnesCount16(uint16(intact&next.ids)) < 2 {
					return fmt.Errorf("completion: %v becomes %v with the intact replicas %v", current.set, next, intact)
				}
				pending = append(pending, state{next, (current.holders | intact) & next.ids})
			}
		}
	}
	return nil
}

// checkTombstones fails if metadata that is restored to some configuration can be confirmed without a replica that has
// acknowledged a later delete or drop. isFollowed selects the changes that the restore may lose.
//
// A replica syncs a membership change only for the record of a move, and then refuses metadata that lacks the learner.
func (r rules) checkTombstones(restored *configuration, isFollowed func(from, to *configuration) bool) error {
	var confirmations []idSet
	for ids := range restored.listSubsets() {
		if r.confirmation(restored.set, restored.selectIDs(ids)) {
			confirmations = append(confirmations, ids)
		}
	}
	// permitted has the replicas that can acknowledge a delete, although no confirming replica has synced anything.
	type state struct {
		*configuration
		permitted idSet
	}
	for _, confirming := range confirmations {
		visited := map[state]bool{}
		for pending := []state{{restored, restored.ids}}; len(pending) > 0; pending = pending[1:] {
			current := pending[0]
			if current.permitted |= current.voters; r.moveRecord(current.set, current.selectIDs(^confirming)) {
				current.permitted |= current.ids
			}
			if visited[current] {
				continue
			}
			visited[current] = true
			if r.delete(current.set, current.selectIDs(current.permitted&^confirming)) {
				return fmt.Errorf("delete: %v confirm %v, and miss a delete in %v", confirming, restored, current.set)
			}
			if r.drop(current.set, current.selectIDs(^confirming)) {
				return fmt.Errorf("drop: %v confirm %v, and miss a drop in %v", confirming, restored, current.set)
			}
			for _, next := range current.successors {
				if isFollowed(current.configuration, next) {
					pending = append(pending, state{next, current.permitted})
				}
			}
		}
	}
	return nil
}

func keepsVoters(from, to *configuration) bool { return from.voters == to.voters }

// checkAvailability fails if the loss of any one replica prevents a decision.
func (r rules) checkAvailability(c *configuration) error {
	for _, lost := range c.set {
		isUp := c.selectIDs(^(1 << lost.ID))
		isAvailable := r.upload(VoterCount-1) && r.delete(c.set, isUp) && r.drop(c.set, isUp) && r.moveRecord(c.set, isUp) && r.confirmation(c.set, isUp)
		for index, replica := range c.set {
			isAvailable = isAvailable && (replica.Replaces == 0 || replica == lost || r.completion(c.set, index, isUp))
		}
		if !isAvailable {
			return fmt.Errorf("availability: %v lacks a quorum without replica %d", c, lost.ID)
		}
	}
	return nil
}

func (r rules) checkAll(configurations []*configuration) error {
	for _, c := range configurations {
		if err := r.checkAvailability(c); err != nil {
			return err
		}
		if err := r.checkTombstones(c, keepsVoters); err != nil {
			return err
		}
	}
	return r.checkUploads(configurations[0])
}
