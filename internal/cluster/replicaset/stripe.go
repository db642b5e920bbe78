package replicaset

// StripeState says how much of a volume's active stripe is known to be intact and reachable.
type StripeState uint8

const (
	// StripeUnreadable is also the state of a volume without a stripe.
	StripeUnreadable StripeState = iota
	// StripeDegraded means that enough shards to decode remain, but not all.
	StripeDegraded
	// StripeComplete means that all shards remain.
	StripeComplete
)

// CanDecode reports whether shardCount distinct shards restore a stripe with dataCount data shards.
func CanDecode(shardCount, dataCount int) bool { return shardCount >= dataCount }

// GetStripeState returns the state of a stripe with intactCount of its shardCount shards, of which dataCount decode it.
func GetStripeState(intactCount, dataCount, shardCount int) StripeState {
	switch {
	case intactCount >= shardCount:
		return StripeComplete
	case CanDecode(intactCount, dataCount):
		return StripeDegraded
	}
	return StripeUnreadable
}

// KeepsContent reports whether enough content remains without the source of the learner at learnerIndex. A move
// needs this beside CanCompleteMove, since all index replicas of a volume read one stripe, and so are no independent copies.
func (s Set[R]) KeepsContent(learnerIndex int, isIntact Predicate, stripe StripeState) bool {
	learner := s[learnerIndex].Membership()
	fullCount, hasIndex := 0, false
	for index := range s {
		switch member := s[index].Membership(); {
		case member.ID == learner.Replaces && member.IsIndex:
			return true
		case member.ID == learner.Replaces || !isIntact(index):
		case member.IsIndex:
			hasIndex = true
		default:
			fullCount++
		}
	}
	switch {
	case learner.IsIndex:
		return hasIndex && stripe == StripeComplete
	case hasIndex && stripe != StripeUnreadable:
		return HasCopyQuorum(fullCount + 1)
	}
	return HasCopyQuorum(fullCount)
}

// CountTolerableFailures returns how many more disks a volume can lose, whichever they are, and keep the content of every file; or
// -1 if some is unavailable now. fullCount counts its intact, reachable full replicas, and spareShardCount is the number of such
// shards minus the data shards. A disk may have both a replica and a shard, so the two are never added.
func CountTolerableFailures(fullCount, spareShardCount int) int {
	return max(fullCount-1, spareShardCount, -1)
}
