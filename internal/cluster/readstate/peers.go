package readstate

import "slices"

// Report is what a replica knows of a key without asking the log. The values are on the wire.
type Report uint8

const (
	// ReportOtherSet is that of a server that is silent, lacks the replica, or knows another replica set than the caller.
	ReportOtherSet Report = iota
	// ReportIncomplete is that of a replica that may lack a tombstone of an earlier coordinator.
	ReportIncomplete
	// ReportInDoubt is that of a key that only the log can decide: it is disputed, or the replica has begun to delete it.
	ReportInDoubt
	// ReportDeleted is that of a key with a tombstone.
	ReportDeleted
	// ReportUnverified is that of a key that is not deleted, and of which the replica has no verified copy.
	ReportUnverified
	// ReportVerified is that of a saved file that is not deleted, and of which the replica has a verified copy.
	ReportVerified
)

// ReplicaKey has the facts from which a Report follows.
type ReplicaKey struct {
	// IsInSet is set if the replica is open, and knows the caller's replica set as the current one.
	IsInSet bool
	// IsSettled is set if the replica knows that no earlier set can serve a read, and that no delete of one can still be committed.
	IsSettled bool
	// HasAllTombstones is set if the replica has loaded its file states, and has every change up to its cursor.
	// It need not be confirmed: the reports of all replicas are a confirmation quorum.
	HasAllTombstones bool
	// HasDeleteIntent is set once the replica has begun to coordinate a delete of the key, whatever the outcome.
	HasDeleteIntent                   bool
	IsDisputed, IsDeleted, IsVerified bool
}

// Report returns what the replica tells a peer about k.
func (k ReplicaKey) Report() Report {
	switch {
	case !k.IsInSet:
		return ReportOtherSet
	case !k.IsSettled || !k.HasAllTombstones:
		return ReportIncomplete
	case k.IsDeleted:
		return ReportDeleted
	case k.HasDeleteIntent || k.IsDisputed:
		return ReportInDoubt
	case k.IsVerified:
		return ReportVerified
	}
	return ReportUnverified
}

// DecideFromPeers returns Found, NotFound or RefuseWithoutLog. reports has one element for each
// replica of the volume, learners included, and each was made after the read arrived.
func DecideFromPeers(reports []Report) Answer {
	var hasReport [ReportVerified + 1]bool
	for _, report := range reports {
		if report > ReportVerified {
			return RefuseWithoutLog
		}
		hasReport[report] = true
	}
	switch {
	case hasReport[ReportOtherSet] || hasReport[ReportIncomplete]:
		return RefuseWithoutLog
	case hasReport[ReportDeleted]:
		return NotFound
	case hasReport[ReportVerified] && !hasReport[ReportInDoubt]:
		return Found
	}
	return RefuseWithoutLog
}

// HasSupersededReplica reports whether one of the replicas that have answered knows a higher fencing token for another than that one has.
// tokens[i][j] is the token that replica i knows for replica j. tokens[i] is empty if replica i runs release 0.4.0.
func HasSupersededReplica(tokens [][]uint64) bool {
	for index, own := range tokens {
		if index < len(own) && slices.ContainsFunc(tokens, func(known []uint64) bool { return index < len(known) && known[index] > own[index] }) {
			return true
		}
	}
	return false
}

// String describes why r keeps a read from succeeding, for an error message.
func (r Report) String() string {
	switch r {
	case ReportIncomplete:
		return "may lack a tombstone, or has outage-reads off or an expired outage-read-lease"
	case ReportInDoubt:
		return "has the file as disputed, or has begun to delete it"
	case ReportDeleted:
		return "has the file's tombstone"
	case ReportUnverified:
		return "has no verified copy"
	case ReportVerified:
		return "has a verified copy"
	default:
		return "does not answer for this replica set"
	}
}
