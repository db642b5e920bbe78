package names

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// fenceCount bounds the rows of fences.
	fenceCount = 1 << 16
	// A write is overtaken by other names only if over maxRecentWriteCount of them pass its fence during its round trip.
	maxRecentWriteCount = 4
	// A reservation waits for its write during minReservationCommandCount commands, and twice as many as that write
	// has already waited, which exceed its round trip. maxReservationMs bounds the cost of a write that never returns.
	minReservationCommandCount = 128
	maxReservationMs           = 2000
)

// makeFenceKey requires operation.HasFence. Buckets, access keys and settings share one fence.
func makeFenceKey(operation *schema.Operation) []byte {
	return makeHashedFenceKey(hashFencedName(operation))
}

func makeHashedFenceKey(hash uint64) []byte { return makeNumberedKey(fenceTable, hash%fenceCount, "") }

// hashFencedName returns 0 unless operation writes an object or a part.
func hashFencedName(operation *schema.Operation) uint64 {
	if bucketID, name := getChangedName(operation); name != "" {
		return hashName(bucketID, name)
	} else if part := operation.GetPutPart(); part != nil {
		return xxh3.HashSeed(part.Upload.Id, uint64(part.Number))
	}
	return 0
}

// getGuardSequence returns the sequence of the command, or 0 while the index has no fences.
func (t *transaction) getGuardSequence() uint64 {
	if t.state.ClusterVersion < uint32(version.Cluster5) {
		return 0
	}
	return t.state.Sequence + 1
}

func (t *transaction) hasReservation(fence *schema.Fence) bool {
	endSequence := fence.ReservedSequence + minReservationCommandCount + 2*(fence.ReservedSequence-fence.FirstRefusalSequence)
	return fence.ReservedSequence != 0 && t.getGuardSequence() <= endSequence && !t.isDue(fence.ReservationEndTimeMs)
}

// breaksReservation reports whether operation has no guard, and would overtake a reserved write. Its sender is of an
// earlier release, which does not know OVERTAKEN, but repeats a batch that is refused as a whole. Like a write with
// a guard, the batch waits only for the reservations that precede its first refusal.
func (t *transaction) breaksReservation(operation *schema.Operation) bool {
	if operation.Guard != nil || t.getGuardSequence() == 0 || !operation.HasFence() {
		return false
	}
	fence := new(schema.Fence)
	return t.readRow(makeFenceKey(operation), fence) && t.hasReservation(fence) && t.getStartBound(operation) > fence.ReservedSequence
}

// getStartBound returns the sequence of a command before which operation had reached its sender.
func (t *transaction) getStartBound(operation *schema.Operation) uint64 {
	sequence := t.getGuardSequence()
	return min(cmp.Or(operation.Guard.GetFirstRefusalSequence(), t.batchRefusalSequence, sequence), sequence)
}

func findRecentWrite(fence *schema.Fence, subject uint32) int {
	return slices.IndexFunc(fence.RecentWrites, func(write *schema.RecentWrite) bool { return write.Subject == subject })
}

// getSubjectSequence returns the sequence of a command before which every applied write of subject had reached its sender.
func getSubjectSequence(fence *schema.Fence, subject uint32) uint64 {
	if index := findRecentWrite(fence, subject); index >= 0 {
		return fence.RecentWrites[index].Sequence
	}
	return fence.Sequence
}

// recordWrite raises the result of getSubjectSequence for subject to at least sequence, and lowers it for no subject.
func recordWrite(fence *schema.Fence, subject uint32, sequence uint64) {
	write := &schema.RecentWrite{Subject: subject, Sequence: max(sequence, getSubjectSequence(fence, subject))}
	if index := findRecentWrite(fence, subject); index >= 0 {
		fence.RecentWrites = slices.Delete(fence.RecentWrites, index, index+1)
	} else if len(fence.RecentWrites) >= maxRecentWriteCount {
		fence.Sequence, fence.RecentWrites = max(fence.Sequence, fence.RecentWrites[0].Sequence), fence.RecentWrites[1:]
	}
	fence.RecentWrites = append(fence.RecentWrites, write)
}

// passFence reports whether operation may be applied, and then moves its fence.
//
// A write passes only if its caller still waited after every applied write of its name had begun. So none of those can be
// what that caller did next. An operation without a guard, from an earlier release, always passes.
func (t *transaction) passFence(operation *schema.Operation) bool {
	sequence := t.getGuardSequence()
	if sequence == 0 || !operation.HasFence() {
		return true
	}
	key, fence, guard := makeFenceKey(operation), new(schema.Fence), operation.Guard
	t.readRow(key, fence)
	subject, startedBefore := hashSubject(operation), t.getStartBound(operation)
	isReserved := t.hasReservation(fence)
	if guard != nil {
		isBlocked := isReserved && startedBefore > fence.ReservedSequence
		if isBlocked || getSubjectSequence(fence, subject) > guard.BaseSequence {
			// Without a reservation, faster senders could overtake this one forever. The oldest write gets it.
			if guard.FirstRefusalSequence != 0 && (!isReserved || startedBefore < fence.FirstRefusalSequence) {
				fence.ReservedSequence, fence.ReservedId = sequence, guard.Id
				fence.FirstRefusalSequence, fence.ReservationEndTimeMs = startedBefore, t.state.TimeMs+maxReservationMs
				t.writeRow(key, fence)
			}
			return false
		}
	}
	if !isReserved || guard.GetId() == fence.ReservedId {
		fence.ReservedSequence, fence.ReservedId, fence.FirstRefusalSequence, fence.ReservationEndTimeMs = 0, 0, 0, 0
	}
	recordWrite(fence, subject, startedBefore)
	t.recordSigningTime(fence, subject, operation)
	t.writeRow(key, fence)
	t.recordBucketSigningTime(operation)
	return true
}
