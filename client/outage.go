package client

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// A breaker opens once minLostCallCount calls have ended without an answer, and none has had one for minOutageDuration.
	minLostCallCount  = 16
	minOutageDuration = timeouts.Promised
	// outageLifetime is how long a failed attempt keeps a breaker open. It exceeds the interval between two failures of a probe.
	outageLifetime = timeouts.Promised + maxRetryDelay
	// maxProbeCount is well below the size of a busy caller's connection pool.
	maxProbeCount = 32
	// maxFailedFileCount is the number of files that must fail before the other files of their volume count as failing.
	maxFailedFileCount = 64
)

// failingQueueTimeout is how long an attempt waits in a limiter for failing dependencies, before its call checks the dependency again.
const failingQueueTimeout = timeouts.Request

// errDeferred is the result of an attempt that found no room in such a limiter. It is transient, and no evidence for a breaker.
var errDeferred = rpc.Errorf(rpc.Unavailable, "earlier attempts for this volume have failed, and too many such attempts are in progress")

// deferIfRefused converts the result of a limiter for failing dependencies. An outage fills those without any overload.
func deferIfRefused(err error) error {
	if errors.Is(err, errRefused) {
		return errDeferred
	}
	return err
}

// callKind selects a breaker. The kinds fail independently: reads can work while uploads do not.
type callKind int

const (
	// callUnguarded has no breaker. It is for a call that continues a transfer.
	callUnguarded callKind = iota
	callAssign
	callLookup
	callToken
	callUpload
	// callStream is an upload whose source sets its pace. Its breaker never opens, and only limits memory.
	callStream
	callRead
	callDelete
	callKindCount
)

// dependency is what calls of one kind need, and can fail while the rest of the cluster works.
type dependency struct {
	// volume is 0 for a call that is not bound to one.
	volume uint32
	// name is a token, a collection or another key of the call site's choice.
	name string
	rack string
}

// callScope describes a call to its breaker.
type callScope struct {
	kind callKind
	dependency
	// fileKey is set if the call can fail for its file alone.
	fileKey uint32
}

// newFileScope returns the scope of a call to the replicas of id. The ids of uploads are new, so those fail with their volume.
func newFileScope(kind callKind, id fileid.ID) callScope {
	scope := callScope{kind: kind, dependency: dependency{volume: id.Volume}}
	if kind == callRead || kind == callDelete {
		scope.fileKey = id.Key()
	}
	return scope
}

// outageGuard keeps an outage from filling a gateway's memory, and the connection pools of its callers. See journal/outage-recovery.md.
type outageGuard struct {
	isDisconnected func(context.Context) bool
	// budgets has the memory that the callers of each kind hold while they wait, or nil.
	budgets [callKindCount]*bufferpool.Budget
	// isLowOnConnections is nil without WatchConnections.
	isLowOnConnections func() bool
}

// ServeRemoteCallers is for the packages of this module, and must precede all calls. It lets the circuit
// breakers refuse calls, and ends the retries of a call once isDisconnected returns true for its context.
func (c *Client) ServeRemoteCallers(isDisconnected func(context.Context) bool) {
	c.outages = &outageGuard{isDisconnected: isDisconnected}
}

// WatchMemory is for the packages of this module, and follows ServeRemoteCallers. Calls do not wait
// for a failing dependency while the budget of their callers has used bufferpool.ShareFailing.
func (c *Client) WatchMemory(reads, uploads *bufferpool.Budget) {
	c.outages.budgets = [callKindCount]*bufferpool.Budget{callRead: reads, callUpload: uploads, callStream: uploads}
}

// WatchConnections is for the packages of this module, and follows ServeRemoteCallers. While isLowOnConnections returns true,
// a delete is retried only for timeouts.Promised. No memory budget bounds the deletes that wait, and each holds its caller's connection.
func (c *Client) WatchConnections(isLowOnConnections func() bool) {
	c.outages.isLowOnConnections = isLowOnConnections
}

func (g *outageGuard) mustFreeConnection(kind callKind) bool {
	return kind == callDelete && g.isLowOnConnections != nil && g.isLowOnConnections()
}

func (g *outageGuard) isLowOnMemory(kind callKind) bool {
	return g.budgets[kind] != nil && !g.budgets[kind].HasRoom(bufferpool.ShareFailing)
}

// failureRun describes the failures since the last answer.
type failureRun struct {
	firstFailureTime, lastFailureTime time.Time
	lostCallCount                     int
}

func (r *failureRun) isRecent() bool { return time.Since(r.lastFailureTime) <= outageLifetime }

func (r *failureRun) isLasting() bool { return time.Since(r.firstFailureTime) >= minOutageDuration }

func (r *failureRun) isOutage() bool {
	return r.lostCallCount >= minLostCallCount && r.isLasting() && r.isRecent()
}

// dependencyFailure is the failureRun of one dependency.
type dependencyFailure struct {
	failureRun
	fileKeys map[uint32]bool
	// runningCount counts the calls that will notice a recovery.
	runningCount int
}

func (f *dependencyFailure) isExpired() bool { return f.runningCount == 0 && !f.isRecent() }

// breaker is a circuit breaker for each dependency of one kind of call. Failed attempts alone never open it: while callers
// wait for the retries, those hide the outage. An open breaker refuses calls at once, except for the probes, which are
// retried as usual. The first answer closes it.
//
// Only the failures of its own dependency can refuse a call. If all calls of the kind fail, the
// calls of other dependencies are still sent, but are retried only for minOutageDuration.
type breaker struct {
	// isFailing is set from a failed attempt until the next answer, and hasFailures while failures
	// has an entry. While both are clear, no call takes the mutex.
	isFailing, hasFailures atomic.Bool

	mutex      sync.Mutex
	total      failureRun
	failures   map[dependency]*dependencyFailure
	sweepTime  time.Time
	probeCount int
}

// guardedCall is a call with all of its attempts. The methods of one without a breaker record nothing.
type guardedCall struct {
	scope   callScope
	breaker *breaker
	// guard is nil without ServeRemoteCallers.
	guard     *outageGuard
	startTime time.Time
	// failure, unless nil, counts the call as running.
	failure                  *dependencyFailure
	isProbe, hasShortRetries bool
}

// startCall refuses the call, or returns one that the caller must finish.
func (c *Client) startCall(scope callScope) (guardedCall, error) {
	call := guardedCall{scope: scope, guard: c.outages, startTime: time.Now()}
	if scope.kind == callUnguarded {
		return call, nil
	}
	call.breaker = &c.breakers[scope.kind]
	if call.guard == nil || !call.breaker.isFailing.Load() && !call.breaker.hasFailures.Load() {
		return call, nil
	}
	err := call.admit()
	return call, err
}

func (c *guardedCall) admit() error {
	b := c.breaker
	b.mutex.Lock()
	defer b.mutex.Unlock()
	failure := b.findFailureLocked(c.scope)
	isOpen := b.isFailing.Load() && b.total.isOutage() || failure != nil && failure.isOutage()
	switch {
	case c.mustFreeMemory(failure):
		c.hasShortRetries = true
	case !isOpen || c.scope.kind == callStream:
	case b.probeCount < maxProbeCount:
		b.probeCount++
		c.isProbe = true
	default:
		c.hasShortRetries = true
	}
	if c.hasShortRetries && failure != nil && failure.runningCount > 0 {
		// The errors of the probes are not repeated, because they can name the files of other callers.
		duration := time.Since(failure.firstFailureTime).Round(time.Second)
		return rpc.Errorf(rpc.Unavailable, "not sent, because all such calls have failed for %v; run \"smalti status\"", duration)
	}
	c.setFailureLocked(failure)
	return nil
}

func (c *guardedCall) setFailureLocked(failure *dependencyFailure) {
	if c.failure != nil {
		c.failure.runningCount--
	}
	if c.failure = failure; failure != nil {
		failure.runningCount++
	}
}

// finish takes the result of the last attempt.
func (c *guardedCall) finish(err error) {
	isLost := rpc.CodeOf(err).IsNodeSpecific()
	if c.breaker == nil || !isLost && !c.isProbe && c.failure == nil {
		return
	}
	b := c.breaker
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if c.isProbe {
		b.probeCount--
	}
	if isLost {
		b.total.lostCallCount++
	}
	if isLost && c.failure != nil {
		c.failure.lostCallCount++
	}
	c.setFailureLocked(nil)
}

// shouldEndRetries reports whether the caller has left, or the call may wait no longer. A caller that has
// closed only its own side of the connection looks the same, so each call may outlast the failure of a node.
func (c *guardedCall) shouldEndRetries(ctx context.Context, lastErr error) bool {
	if c.guard == nil || time.Since(c.startTime) < timeouts.Promised {
		return false
	}
	if c.hasShortRetries || c.guard.isDisconnected(ctx) || c.guard.mustFreeConnection(c.scope.kind) {
		return true
	}
	if errors.Is(lastErr, errDeferred) {
		return c.guard.isLowOnMemory(c.scope.kind) // Without attempts, the failure of the dependency is not recent.
	}
	if c.failure == nil {
		return false
	}
	c.breaker.mutex.Lock()
	defer c.breaker.mutex.Unlock()
	return c.mustFreeMemory(c.breaker.findFailureLocked(c.scope))
}

// mustFreeMemory needs the mutex. failure may be nil.
func (c *guardedCall) mustFreeMemory(failure *dependencyFailure) bool {
	return failure != nil && failure.isLasting() && failure.isRecent() && c.guard.isLowOnMemory(c.scope.kind)
}

func (c *guardedCall) recordAttempt(err error) {
	b := c.breaker
	if b == nil || errors.Is(err, errDeferred) {
		return
	}
	if !rpc.CodeOf(err).IsNodeSpecific() {
		b.recordAnswer(c.scope)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if !b.isFailing.Swap(true) {
		b.total = failureRun{firstFailureTime: now}
	}
	b.total.lastFailureTime = now
	if isDependencyFailure(err) {
		c.setFailureLocked(b.recordFailureLocked(c.scope))
	}
}

// isDependencyFailure is false for a stale location, for a refusal in this client's queues, and for an error of the caller's reader.
func isDependencyFailure(err error) bool {
	return isTransient(err) && rpc.CodeOf(err) != rpc.Misdirected
}

func (b *breaker) recordAnswer(scope callScope) {
	if b.isFailing.Load() {
		b.isFailing.Store(false)
	}
	if !b.hasFailures.Load() {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.findFailureLocked(scope) != nil {
		delete(b.failures, scope.dependency)
	}
	b.sweepLocked()
}

// recordStall counts an attempt that is still running as failed.
func (b *breaker) recordStall(scope callScope) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.recordFailureLocked(scope)
}

// isDependencyFailing reports whether the last attempt of a call like scope has failed.
func (b *breaker) isDependencyFailing(scope callScope) bool {
	if !b.hasFailures.Load() {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.findFailureLocked(scope) != nil
}

// findFailureLocked returns nil unless a failure covers scope.
func (b *breaker) findFailureLocked(scope callScope) *dependencyFailure {
	failure := b.failures[scope.dependency]
	if failure == nil || failure.isExpired() || len(failure.fileKeys) < maxFailedFileCount && !failure.fileKeys[scope.fileKey] {
		return nil
	}
	return failure
}

func (b *breaker) recordFailureLocked(scope callScope) *dependencyFailure {
	failure, now := b.failures[scope.dependency], time.Now()
	if failure == nil || failure.isExpired() {
		if b.failures == nil {
			b.failures = map[dependency]*dependencyFailure{}
		}
		failure = &dependencyFailure{failureRun: failureRun{firstFailureTime: now}, fileKeys: map[uint32]bool{}}
		b.failures[scope.dependency] = failure
	}
	if failure.lastFailureTime = now; len(failure.fileKeys) < maxFailedFileCount {
		failure.fileKeys[scope.fileKey] = true
	}
	b.sweepLocked()
	return failure
}

// sweepLocked removes the expired failures at most once in outageLifetime, and updates hasFailures.
func (b *breaker) sweepLocked() {
	if time.Since(b.sweepTime) >= outageLifetime {
		b.sweepTime = time.Now()
		maps.DeleteFunc(b.failures, func(_ dependency, failure *dependencyFailure) bool { return failure.isExpired() })
	}
	b.hasFailures.Store(len(b.failures) > 0)
}
