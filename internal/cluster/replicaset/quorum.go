package replicaset

// HasUploadQuorum reports whether storedCount synced copies permit the commit of an upload.
// Only initial voters store one: every other replica has a key floor above all keys.
func HasUploadQuorum(storedCount int) bool { return storedCount >= Quorum }

// HasDeleteQuorum reports whether the replicas that have synced a tombstone permit its acknowledgement.
// A learner counts for its chain, and must not report a sync before its move is recorded; see IsMoveRecorded.
// One voter is always among them, so that all voters can confirm the volume without a learner.
func (s Set[R]) HasDeleteQuorum(hasSynced Predicate) bool {
	chainCount, _ := s.countChains(hasSynced)
	return chainCount >= Quorum && s.CountVoters(hasSynced) > 0
}

// HasVoterMajority reports whether isCounted holds for Quorum voters.
func (s Set[R]) HasVoterMajority(isCounted Predicate) bool { return s.CountVoters(isCounted) >= Quorum }

// HasDropQuorum reports whether the replicas that have synced all tombstones permit the drop of the
// volume, after which every delete is acknowledged. No learner counts: its move may not be recorded.
func (s Set[R]) HasDropQuorum(hasSynced Predicate) bool { return s.HasVoterMajority(hasSynced) }

// IsMoveRecorded reports whether the replicas that have synced the addition of a learner permit it to acknowledge
// deletes. Every confirmation then includes a voter that refuses metadata from before the move.
func (s Set[R]) IsMoveRecorded(hasSynced Predicate) bool { return s.HasVoterMajority(hasSynced) }

// HasConfirmationQuorum reports whether the replicas that have compared themselves with the log include
// one that has each saved file and acknowledged delete. No replica is excused, whatever became of its disk.
func (s Set[R]) HasConfirmationQuorum(hasConfirmed Predicate) bool {
	_, chainCount := s.countChains(hasConfirmed)
	return chainCount >= Quorum || s.CountVoters(hasConfirmed) == VoterCount
}

// HasCopyQuorum reports whether copyCount intact copies of a saved file permit the removal of another one.
func HasCopyQuorum(copyCount int) bool { return copyCount >= Quorum }

// CanCompleteMove reports whether the source of the learner at learnerIndex may be removed. It counts
// copies, not chains: each intact replica has every live file on a disk of its own, whatever its role.
func (s Set[R]) CanCompleteMove(learnerIndex int, isIntact Predicate) bool {
	learner := s[learnerIndex].Membership()
	if !learner.Role().IsLearner() || !isIntact(learnerIndex) {
		return false
	}
	copyCount := 0
	for index := range s {
		if s[index].Membership().ID != learner.Replaces && isIntact(index) {
			copyCount++
		}
	}
	return HasCopyQuorum(copyCount)
}
