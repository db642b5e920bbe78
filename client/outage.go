package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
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
)

// callKind selects a breaker. The kinds fail independently: reads can work while uploads do not.
type callKind int

const (
	// callUnguarded has no breaker. It is for a call that continues a transfer, or whose source sets its pace.
	callUnguarded callKind = iota
	callAssign
	callLookup
	callToken
	callUpload
	callRead
	callDelete
	callKindCount
)

// callScope describes a call to its breaker. volume is 0 for a call that is not bound to one.
type callScope struct {
	kind   callKind
	volume uint32
}

// outageGuard keeps an outage from filling the connection pools of a gateway's callers. See journal/outage-recovery.md.
type outageGuard struct {
	isDisconnected func(context.Context) bool
	breakers       [callKindCount]breaker
}

// ServeRemoteCallers is for the packages of this module, and must precede all calls. It enables the circuit
// breakers, and ends the retries of a call once isDisconnected returns true for its context.
func (c *Client) ServeRemoteCallers(isDisconnected func(context.Context) bool) {
	c.outages = &outageGuard{isDisconnected: isDisconnected}
}

// getBreaker returns nil if g is nil or the kind has no breaker.
func (g *outageGuard) getBreaker(kind callKind) *breaker {
	if g == nil || kind == callUnguarded {
		return nil
	}
	return &g.breakers[kind]
}

// isAbandoned reports whether the caller of a call that began at startTime has left. One that has closed
// only its own side of the connection looks the same, so each call may outlast the failure of a node.
func (g *outageGuard) isAbandoned(ctx context.Context, startTime time.Time) bool {
	return g != nil && time.Since(startTime) >= timeouts.Promised && g.isDisconnected(ctx)
}

// breaker is a circuit breaker. Failed attempts alone never open it: while callers wait for the retries, those hide
// the outage. An open breaker refuses calls at once, except for the probes, which are retried as usual.
// The first answer closes it. The methods of a nil breaker admit every call.
type breaker struct {
	// isFailing is set from a failed attempt until the next answer. While it is clear, no call takes the mutex.
	isFailing atomic.Bool

	mutex                             sync.Mutex
	firstFailureTime, lastFailureTime time.Time
	lostCallCount                     int
	probeCount                        int
	probeCountsByVolume               map[uint32]int
}

// run returns the result of call, which passes the result of each attempt to recordAttempt, or refuses it.
func (b *breaker) run(volume uint32, call func() error) error {
	if b == nil {
		return call()
	}
	if b.isFailing.Load() {
		if isProbe, err := b.admit(volume); err != nil {
			return err
		} else if isProbe {
			defer b.endProbe(volume)
		}
	}
	err := call()
	if rpc.CodeOf(err).IsNodeSpecific() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.lostCallCount++
	}
	return err
}

// admit starts up to maxProbeCount probes, and as many for further volumes, so that one unavailable volume cannot keep the breaker open.
func (b *breaker) admit(volume uint32) (isProbe bool, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	duration := time.Since(b.firstFailureTime)
	if !b.isFailing.Load() || b.lostCallCount < minLostCallCount || duration < minOutageDuration || time.Since(b.lastFailureTime) > outageLifetime {
		return false, nil
	}
	if b.probeCount >= maxProbeCount && (b.probeCountsByVolume[volume] > 0 || len(b.probeCountsByVolume) >= maxProbeCount) {
		// The errors of the probes are not repeated, because they can name the files of other callers.
		return false, rpc.Errorf(rpc.Unavailable, "not sent, because all such calls have failed for %v; run \"smalti status\"", duration.Round(time.Second))
	}
	if b.probeCountsByVolume == nil {
		b.probeCountsByVolume = map[uint32]int{}
	}
	b.probeCount++
	b.probeCountsByVolume[volume]++
	return true, nil
}

func (b *breaker) endProbe(volume uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.probeCount--
	if b.probeCountsByVolume[volume]--; b.probeCountsByVolume[volume] == 0 {
		delete(b.probeCountsByVolume, volume)
	}
}

func (b *breaker) recordAttempt(err error) {
	switch {
	case b == nil:
	case rpc.CodeOf(err).IsNodeSpecific():
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.lastFailureTime = time.Now(); !b.isFailing.Swap(true) {
			b.firstFailureTime, b.lostCallCount = b.lastFailureTime, 0
		}
	case b.isFailing.Load():
		b.isFailing.Store(false)
	}
}
