// Package replicaset defines the roles of a volume's replicas, their failure domains, and every
// quorum. It is pure: the caller supplies the facts, such as which replicas have answered.
//
// A volume always has VoterCount voters. A move adds a learner that replaces a voter, or that
// replaces another learner. A voter and the learners that replace it, directly or not, form a
// chain, so a volume has VoterCount chains. Removing a voter promotes its learner.
//
//	Decision         Needs
//	upload           Quorum initial voters
//	delete           Quorum chains, one of them represented by its voter
//	drop             Quorum voters
//	move record      Quorum voters; only then does the learner acknowledge deletes
//	move completion  the learner, and Quorum intact copies besides its source
//	confirmation     every replica of Quorum chains, or all voters
//
// A confirmation therefore includes a replica of each upload, delete, drop and move record.
package replicaset

const (
	// VoterCount is the number of replicas that a volume is created with, and has outside of moves.
	VoterCount = 3
	// Quorum is a majority of VoterCount.
	Quorum = VoterCount/2 + 1
)

// Role says in which quorums a replica counts.
type Role uint8

const (
	// InitialVoter is a replica that the volume was created with. Only these vote on uploads.
	InitialVoter Role = iota
	// Voter is a former learner, whose move has completed.
	Voter
	// Learner is the target of a move in progress.
	Learner
)

// IsVoter reports whether r is InitialVoter or Voter.
func (r Role) IsVoter() bool { return r == InitialVoter || r == Voter }

// IsLearner reports whether r is Learner.
func (r Role) IsLearner() bool { return r == Learner }

// Member has the stored fields of a replica from which its role follows.
type Member struct {
	// ID counts from 1 in each volume, and is never reused.
	ID uint32
	// Replaces is the id of the replica that this one is taking over from, or 0.
	Replaces uint32
	// IsIndex is set if the replica reads its files from the volume's stripe. It changes no role and no quorum.
	IsIndex bool
}

// Role returns the role of m.
func (m Member) Role() Role {
	switch {
	case m.Replaces != 0:
		return Learner
	case IsInitial(m.ID):
		return InitialVoter
	default:
		return Voter
	}
}

// IsInitial reports whether the volume was created with replicaID, which may have been removed
// since. Only such a replica can have content that was never committed.
func IsInitial(replicaID uint32) bool { return replicaID <= VoterCount }

// HasAddedReplica reports whether a volume whose next unused replica id is nextReplicaID has ever had a learner.
func HasAddedReplica(nextReplicaID uint32) bool { return nextReplicaID > VoterCount+1 }
