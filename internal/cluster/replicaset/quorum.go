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

// IsVoterMajority reports whether any two sets of voterCount voters intersect.
func IsVoterMajority(voterCount int) bool { return voterCount >= Quorum }

// HasVoterMajority reports whether isCounted holds for Quorum voters.
func (s Set[R]) HasVoterMajority(isCounted Predicate) bool {
	return IsVoterMajority(s.CountVoters(isCounted))
}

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

// CanRollBackMove reports whether copyCount other replicas with all of a learner's files permit its removal. One suffices
// if blocksCopy is set: the learner is empty, lost, full or shadowed, and only its removal lets another disk take a copy.
func CanRollBackMove(copyCount int, blocksCopy bool) bool {
	return HasCopyQuorum(copyCount) || blocksCopy && copyCount > 0
}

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

// CanHideRequest reports whether absentCount replicas or servers may include all that synced an acknowledged request.
func CanHideRequest(absentCount int) bool { return absentCount >= Quorum }

// GetSettingsQuorum returns how many of the cluster's serverCount volume servers must sync a setting before its acknowledgement.
func GetSettingsQuorum(serverCount int) int { return min(Quorum, serverCount) }
