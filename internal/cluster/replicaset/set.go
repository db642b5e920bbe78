package replicaset

// Replica is a caller's representation of a replica.
type Replica interface{ Membership() Member }

// Set is the current replicas of one volume. It is a conversion of the caller's slice,
// so an index means the same in both. No method allocates.
type Set[R Replica] []R

// Predicate reports a fact about the replica at an index of a Set.
type Predicate = func(index int) bool

// FindSuccessor returns the index of the learner that replaces the replica with id, or -1.
func (s Set[R]) FindSuccessor(id uint32) int {
	for index := range s {
		if member := s[index].Membership(); member.Role().IsLearner() && member.Replaces == id {
			return index
		}
	}
	return -1
}

// IsMoving reports whether replica is the source or the target of a move.
func (s Set[R]) IsMoving(replica R) bool {
	member := replica.Membership()
	return member.Role().IsLearner() || s.FindSuccessor(member.ID) >= 0
}

// CountVoters returns the number of voters for which isCounted holds.
func (s Set[R]) CountVoters(isCounted Predicate) (voterCount int) {
	for index := range s {
		if s[index].Membership().Role().IsVoter() && isCounted(index) {
			voterCount++
		}
	}
	return voterCount
}

// HasAllInitialVoters reports whether every replica that has voted on uploads is still a voter.
func (s Set[R]) HasAllInitialVoters() bool {
	return s.CountVoters(func(index int) bool { return s[index].Membership().Role() == InitialVoter }) == VoterCount
}

// countChains returns the numbers of chains in which isCounted holds for any replica, and for all.
func (s Set[R]) countChains(isCounted Predicate) (anyCount, allCount int) {
	for voterIndex := range s {
		if !s[voterIndex].Membership().Role().IsVoter() {
			continue
		}
		holdsForAny, holdsForAll := false, true
		// The bound on length ends a cycle, which a set from the network can form by repeating an id.
		for index, length := voterIndex, 0; index >= 0 && length < len(s); index, length = s.FindSuccessor(s[index].Membership().ID), length+1 {
			holds := isCounted(index)
			holdsForAny, holdsForAll = holdsForAny || holds, holdsForAll && holds
		}
		if holdsForAny {
			anyCount++
		}
		if holdsForAll {
			allCount++
		}
	}
	return anyCount, allCount
}
