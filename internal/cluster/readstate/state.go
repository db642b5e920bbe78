// Package readstate decides whether the metadata's record of a key may be told to a client. After a
// restart of a majority the log may lack its last commands, and a rebuild lacks what only absent
// disks have. Where the replicas cannot rule that out, the answer is 503 until an operator's waiver.
//
// The package is pure. Metadata nodes apply it to lookups, and volume servers to reads.
package readstate

import "github.com/mosaic-lens/smalti/internal/cluster/protocol"

// State is how much of a volume's metadata is proven. The states are in order of increasing proof.
type State uint8

const (
	// Lost volumes have neither a replica nor a shard on a disk that a server lists.
	Lost State = iota
	// Unconfirmed volumes may lack any commit or delete.
	Unconfirmed
	// Incomplete volumes have every delete, but were rebuilt without a disk that may have further files.
	Incomplete
	// Undecodable volumes have no full replica, and too few shards on the disks that servers list. Only the files in those shards can be read.
	Undecodable
	// Disputed volumes have live files whose ids a diverged history deleted.
	Disputed
	// Confirmed volumes have every delete, and every commit that a replica does not call into question.
	Confirmed
	// Waived volumes answer like confirmed ones, because an operator has accepted what may be lost.
	Waived
)

func (s State) String() string {
	return [...]string{"lost", "unconfirmed", "incomplete", "undecodable", "disputed", "confirmed", "waived"}[s]
}

// IsWaiting reports whether s refuses keys until replicas return or an operator acts.
func (s State) IsWaiting() bool { return s < Confirmed }

// Volume has the facts from which a State follows.
type Volume struct {
	// LacksAllDisks is set if the disk of every replica and shard is missing or declared lost.
	LacksAllDisks bool
	// LacksShards is the condition of Undecodable. A read need not set it: the read of an absent shard fails.
	LacksShards bool
	// HasQuorum is set if enough replicas have confirmed the volume since the last restart of a majority or rebuild.
	HasQuorum bool
	// HasDisputedFiles is set if one of protocol.Volume.DisputedKeys is not deleted.
	HasDisputedFiles bool
	// MayLackFiles and IsWaived are as in protocol.Volume.
	MayLackFiles, IsWaived bool
}

// State returns the state of v. A waiver does not cover a later restart, so it replaces no quorum.
func (v Volume) State() State {
	switch {
	case v.LacksAllDisks:
		return Lost
	case !v.HasQuorum:
		return Unconfirmed
	case v.MayLackFiles:
		return Incomplete
	case v.LacksShards:
		return Undecodable
	case v.IsWaived:
		return Waived
	case v.HasDisputedFiles:
		return Disputed
	}
	return Confirmed
}

// Key has the facts about one key.
type Key struct {
	// Recorded is the state of the key in the metadata.
	Recorded protocol.FileState
	// IsDisputed is set if the key is one of protocol.Volume.DisputedKeys.
	IsDisputed bool
	// MayBeSaved is the result of the function MayBeSaved. It is false if the log has every commit of the volume.
	MayBeSaved bool
}

// Answer is what a client is told about a key.
type Answer uint8

// The answers. All but the first two have status 503.
const (
	Found Answer = iota
	NotFound
	RefuseLost
	RefuseUnconfirmed
	RefuseIncomplete
	RefuseDisputed
	RefuseUncommitted
	RefuseWithoutLog
)

// Decide returns the answer for key in a volume with state s.
func (s State) Decide(key Key) Answer {
	isSaved := key.Recorded == protocol.FileState_FILE_STATE_SAVED
	switch {
	case key.Recorded == protocol.FileState_FILE_STATE_DELETED:
		return NotFound
	case s == Lost:
		return RefuseLost
	case s == Unconfirmed:
		return RefuseUnconfirmed
	case isSaved && key.IsDisputed && s != Waived:
		return RefuseDisputed
	case isSaved:
		return Found
	case s == Incomplete:
		return RefuseIncomplete
	case key.MayBeSaved:
		return RefuseUncommitted
	}
	return NotFound
}
