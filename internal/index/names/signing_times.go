package names

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// maxPromptDelayMs covers the resolution of a signed date, which is 1 s, and a node's pause.
	maxPromptDelayMs = 5000
	// maxProxiedDelayMs covers only that resolution and the network, since a proxy is known to have had the request.
	maxProxiedDelayMs = 2000
	// maxDelayJitterMs is how much two delays of one client can differ by that resolution and by its network.
	maxDelayJitterMs = 2000
	// With maxSigningTimeCount, the index remembers a write during about a million later ones.
	maxSigningTimeCount = 16
	// A refusal must outlast its client's backoff and second upload.
	maxLateRefusalCount   = 256
	lateRefusalLifetimeMs = 15 * 60 * 1000
)

// hashSubject identifies the object or the part of operation within its fence. It returns 0 for other operations.
func hashSubject(operation *schema.Operation) uint32 {
	return uint32(hashFencedName(operation) >> 32)
}

// hashBucketName differs from the hashes of objects, since no bucket has the id 0.
func hashBucketName(name string) uint64 { return hashName(0, name) }

// hashChangedBucket returns 0 unless operation creates, configures or deletes a bucket.
// It hashes the name, since a late change also applies to a new bucket of that name.
func (t *transaction) hashChangedBucket(operation *schema.Operation) uint64 {
	if creation := operation.GetCreateBucket(); creation != nil {
		return hashBucketName(creation.Name)
	}
	if id := cmp.Or(operation.GetConfigureBucket().GetBucketId(), operation.GetDeleteBucket().GetBucketId()); id != 0 {
		if bucket := t.getBucket(id); bucket != nil {
			return hashBucketName(bucket.Name)
		}
	}
	return 0
}

// readSigningTimes returns the fence that has the signed dates of the object, part or bucket with nameHash.
func (t *transaction) readSigningTimes(nameHash uint64) (key []byte, fence *schema.Fence, subject uint32) {
	key, fence = makeHashedFenceKey(nameHash), new(schema.Fence)
	t.readRow(key, fence)
	return key, fence, uint32(nameHash >> 32)
}

// recordBucketSigningTime does not use the fence that all buckets share, which would keep the dates of only a few.
func (t *transaction) recordBucketSigningTime(operation *schema.Operation) {
	if nameHash := t.hashChangedBucket(operation); nameHash != 0 {
		key, fence, subject := t.readSigningTimes(nameHash)
		t.recordSigningTime(fence, subject, operation)
		t.writeRow(key, fence)
	}
}

// recordSigningTime adds operation to the latest writes of fence. A write without a signed date has the log time.
func (t *transaction) recordSigningTime(fence *schema.Fence, subject uint32, operation *schema.Operation) {
	t.dropExpiredRefusals(fence)
	signingTime := uint32(t.state.TimeMs / 1000)
	if subject == 0 {
		return
	}
	if request := operation.Guard.GetSignedRequest(); request != nil {
		signingTime = request.SigningTimeUnix
	}
	if index := findSigningTime(fence, subject); index >= 0 {
		signingTime = max(signingTime, uint32(fence.SigningTimes[index]))
		fence.SigningTimes = slices.Delete(fence.SigningTimes, index, index+1)
	}
	fence.SigningTimes = appendBounded(fence.SigningTimes, uint64(subject)<<32|uint64(signingTime), maxSigningTimeCount)
}

func findSigningTime(fence *schema.Fence, subject uint32) int {
	return slices.IndexFunc(fence.SigningTimes, func(packed uint64) bool { return uint32(packed>>32) == subject })
}

func isLate(request *schema.SignedRequest) bool {
	return request.GetDelayMs() > maxPromptDelayMs || request.GetIsProxied() && request.ArrivalDelayMs > maxProxiedDelayMs
}

// makeRefusalKey returns the key of the fence that has the refusals of the call of request.
func makeRefusalKey(request *schema.SignedRequest) []byte {
	return makeHashedFenceKey(request.ContentId)
}

// checkSigningTime returns false if operation is late and was signed before an applied write of its object, part or bucket.
//
// Either a proxy has kept it after its caller gave up, or that caller's clock is slow. Only in the second case does
// the refusal cause another attempt, which is as late as the first. So such an attempt passes.
func (t *transaction) checkSigningTime(operation *schema.Operation) bool {
	request := operation.Guard.GetSignedRequest()
	if !isLate(request) || t.getGuardSequence() == 0 || !operation.HasFence() {
		return true
	}
	if creation := operation.GetCreateBucket(); creation != nil && t.readRow(makeBucketNameKey(creation.Name), new(schema.BucketName)) {
		return true // It changes nothing, and some clients send it before each upload.
	}
	_, fence, subject := t.readSigningTimes(cmp.Or(hashFencedName(operation), t.hashChangedBucket(operation)))
	if index := findSigningTime(fence, subject); index < 0 || request.SigningTimeUnix >= uint32(fence.SigningTimes[index]) {
		return true
	}
	return t.passOrRecordRefusal(&schema.LateRefusal{
		Request: request, AttemptNumber: operation.Guard.Attempt.GetNumber(), EndTimeMs: t.state.TimeMs + lateRefusalLifetimeMs,
	})
}

// passOrRecordRefusal returns true if current follows a refusal of its call, and otherwise records current, once.
// A refusal covers all keys of the call, since each attempt of a DeleteObjects can meet later writes of other keys.
func (t *transaction) passOrRecordRefusal(current *schema.LateRefusal) bool {
	key, fence := makeRefusalKey(current.Request), new(schema.Fence)
	t.readRow(key, fence)
	t.dropExpiredRefusals(fence)
	if slices.ContainsFunc(fence.LateRefusals, func(earlier *schema.LateRefusal) bool { return isReplyToRefusal(current, earlier) }) {
		return true
	}
	if !slices.ContainsFunc(fence.LateRefusals, func(earlier *schema.LateRefusal) bool { return isSameRequest(current, earlier) }) {
		fence.LateRefusals = appendBounded(fence.LateRefusals, current, maxLateRefusalCount)
		t.writeRow(key, fence)
	}
	return false
}

func isSameRequest(a, b *schema.LateRefusal) bool {
	return a.AttemptNumber == b.AttemptNumber && a.Request.GetContentId() == b.Request.GetContentId() &&
		a.Request.GetSigningTimeUnix() == b.Request.GetSigningTimeUnix() && a.Request.GetArrivalDelayMs() == b.Request.GetArrivalDelayMs()
}

// isReplyToRefusal reports whether current can be what the client of earlier has sent after its refusal. A proxy's
// repetition of earlier has no later date or number, and an attempt that was kept together with it has a shorter delay.
func isReplyToRefusal(current, earlier *schema.LateRefusal) bool {
	request, refused := current.Request, earlier.Request
	isLaterAttempt := request.SigningTimeUnix > refused.GetSigningTimeUnix() ||
		request.SigningTimeUnix == refused.GetSigningTimeUnix() && current.AttemptNumber > earlier.AttemptNumber
	// The refusal of a proxied request with a short delay does not let one with a long delay pass.
	isFarLater := refused.GetDelayMs() <= maxPromptDelayMs && request.ArrivalDelayMs > maxPromptDelayMs+maxDelayJitterMs
	return request.ContentId == refused.GetContentId() && isLaterAttempt && !isFarLater &&
		request.ArrivalDelayMs >= refused.GetArrivalDelayMs()-maxDelayJitterMs
}

func (t *transaction) dropExpiredRefusals(fence *schema.Fence) {
	fence.LateRefusals = slices.DeleteFunc(fence.LateRefusals, func(refusal *schema.LateRefusal) bool { return t.isDue(refusal.EndTimeMs) })
}

// appendBounded drops the first elements of list beyond maxLength.
func appendBounded[T any](list []T, element T, maxLength int) []T {
	return append(list[max(0, len(list)-maxLength+1):], element)
}
