package names

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// The index remembers a retry during about a million later ones, in at most 30 MB. First attempts take no space.
const (
	retryListCount     = 1 << 16
	maxRetryListLength = 32
)

// hashInvocation requires a guard with an attempt. Each key of a DeleteObjects gets its own hash.
func hashInvocation(operation *schema.Operation) uint64 {
	return xxh3.HashSeed(makeFenceKey(operation), operation.Guard.Attempt.InvocationId)
}

func makeRetryKey(invocationHash uint64) []byte {
	return makeNumberedKey(retryTable, invocationHash%retryListCount, "")
}

// recordAttempt returns false if a later attempt of operation came first, which proves that its caller has given up on it.
func (t *transaction) recordAttempt(operation *schema.Operation) bool {
	attempt := operation.Guard.GetAttempt()
	if attempt == nil || t.getGuardSequence() == 0 || !operation.HasFence() {
		return true
	}
	hash := hashInvocation(operation)
	key, retries := makeRetryKey(hash), new(schema.RetryList)
	t.readRow(key, retries)
	highestNumber := uint32(1)
	if index := slices.IndexFunc(retries.Attempts, func(retry *schema.Attempt) bool { return retry.InvocationId == hash }); index >= 0 {
		highestNumber = retries.Attempts[index].Number
		retries.Attempts = slices.Delete(retries.Attempts, index, index+1)
	}
	if attempt.Number > highestNumber {
		newest := retries.Attempts[max(0, len(retries.Attempts)-maxRetryListLength+1):]
		t.writeRow(key, &schema.RetryList{Attempts: append(newest, &schema.Attempt{InvocationId: hash, Number: attempt.Number})})
	}
	return attempt.Number >= highestNumber
}
