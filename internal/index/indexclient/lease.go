package indexclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// maxInFlightCount limits the concurrent batches. Operations that arrive meanwhile share the next one.
	maxInFlightCount = 4
	// maxRenewalInterval also bounds the time that an idle client takes to notice an expired lease.
	maxRenewalInterval = 5 * time.Second
)

// Run holds a lease, from the first operation on, and sends the batches until ctx ends. It then closes the
// lease, which releases all claims. It may be called once.
func (c *Client) Run(ctx context.Context) {
	s := sender{Client: c, finishedBatches: make(chan finishedBatch)}
	for s.openLease(ctx) {
		s.serveLease(ctx)
	}
	c.failQueue(errStopped, true)
	if s.leaseID != 0 {
		closure := &schema.Command_CloseLease{CloseLease: &schema.CloseLease{LeaseId: s.leaseID, Nonce: s.nonce}}
		attempts := c.newSubmission(context.WithoutCancel(ctx), schema.NewCommand(closure))
		defer attempts.cancelAttempts()
		_, _ = c.submitCommand(attempts) // If this fails, the lease expires.
	}
}

// openLease returns false if ctx ends first.
func (s *sender) openLease(ctx context.Context) (isOpen bool) {
	nonce := rand.Uint64()
	attempts := s.newSubmission(ctx, schema.NewCommand(&schema.Command_OpenLease{OpenLease: &schema.OpenLease{Nonce: nonce}}))
	defer attempts.cancelAttempts()
	for s.leaseID != 0 && ctx.Err() == nil || s.waitForRequest(ctx) {
		result, err := s.submitCommand(attempts)
		if err == nil {
			s.leaseID, s.nonce, s.leaseDurationMs, s.renewalTime = result.LeaseId, nonce, result.LeaseDurationMs, attempts.resultStartTime
			s.incarnation = s.getIncarnation()
			return true
		}
		if !rpc.CodeOf(err).IsNodeSpecific() {
			s.failQueue(err, false)
		}
		async.Sleep(ctx, timeouts.Ping)
	}
	return false
}

// waitForRequest returns true once a caller waits for an operation, and false if ctx ends first.
func (c *Client) waitForRequest(ctx context.Context) bool {
	for ctx.Err() == nil {
		c.mutex.Lock()
		isWaiting := hasWaitingCaller(c.queue)
		c.mutex.Unlock()
		if isWaiting {
			return true
		}
		select {
		case <-c.hasWork:
		case <-ctx.Done():
		}
	}
	return false
}

func (c *Client) failQueue(err error, isStopped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.isStopped = isStopped; len(c.queue) > 0; {
		c.dequeueRequest().setOutcome(Result{}, err)
	}
}

// submitCommand makes one attempt, and converts a status other than OK to an error.
func (c *Client) submitCommand(attempts *submission) (*schema.Result, error) {
	command := attempts.command
	result, err := attempts.runAttempt()
	switch operationCount := len(command.GetBatch().GetOperations()); {
	case err != nil:
	case result.Status == schema.Status_LEASE_EXPIRED:
		err = rpc.Errorf(rpc.Unavailable, "%w", ErrLeaseExpired)
	case result.Status != schema.Status_OK:
		err = rpc.Errorf(rpc.Unavailable, "the name index refused a command with the status %v", result.Status)
	case len(result.Operations) != operationCount:
		err = rpc.Errorf(rpc.Internal, "the name index returned %d results for %d operations", len(result.Operations), operationCount)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastError = err
	// A restore lowers the sequence, and ends every lease.
	if err == nil && (result.Sequence > c.sequence || command.GetOpenLease() != nil) {
		c.sequence = result.Sequence
	}
	return result, err
}

// sender is the state of Run's goroutine.
type sender struct {
	*Client
	leaseID, nonce  uint64
	leaseDurationMs int64
	// renewalTime is the start of the last call that has opened or renewed the lease.
	// A failed batch resets it.
	renewalTime time.Time
	// incarnation is that of the index after the last call that has opened or renewed the lease.
	incarnation uint64
	// nextNumber continues across leases, so that release.minLowWaterMark stays comparable.
	nextNumber uint64
	// inFlightNumbers is ascending.
	inFlightNumbers []uint64
	finishedBatches chan finishedBatch
}

type finishedBatch struct {
	number    uint64
	startTime time.Time
	result    *schema.Result
	err       error
}

// serveLease returns when the lease must be replaced or ctx has ended, and no batch is in flight.
func (s *sender) serveLease(ctx context.Context) {
	renewalTimer := time.NewTimer(s.getRenewalInterval())
	defer renewalTimer.Stop()
	for isExpired, isRenewalDue := false, false; !isExpired && !s.takeDroppedReleasesFlag() && ctx.Err() == nil; {
		for s.startBatch(ctx, isRenewalDue) {
			isRenewalDue = false
			renewalTimer.Reset(s.getRenewalInterval())
		}
		select {
		case <-s.hasWork:
		case <-renewalTimer.C:
			isRenewalDue = true
		case finished := <-s.finishedBatches:
			s.inFlightNumbers = slices.DeleteFunc(s.inFlightNumbers, func(number uint64) bool { return number == finished.number })
			isExpired = errors.Is(finished.err, ErrLeaseExpired)
			if finished.err != nil {
				s.renewalTime = time.Time{}
			} else if finished.startTime.After(s.renewalTime) {
				s.renewalTime, s.incarnation = finished.startTime, s.getIncarnation()
			}
			if finished.err == nil && finished.result.LeaseDurationMs != s.leaseDurationMs {
				s.leaseDurationMs, isRenewalDue = finished.result.LeaseDurationMs, true
			}
		case <-ctx.Done():
		}
	}
	for range s.inFlightNumbers {
		<-s.finishedBatches
	}
	s.inFlightNumbers = nil
}

func (c *Client) takeDroppedReleasesFlag() (wasSet bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasSet, c.hasDroppedReleases = c.hasDroppedReleases, false
	return wasSet
}

func (s *sender) getRenewalInterval() time.Duration {
	return min(maxRenewalInterval, time.Duration(s.leaseDurationMs)*time.Millisecond/4)
}

// isLeaseRecent reports whether the lease lasts for at least half of its duration. A restore ends it early, and shows as
// a failed batch or as another incarnation.
func (s *sender) isLeaseRecent() bool {
	return time.Since(s.renewalTime) < time.Duration(s.leaseDurationMs)*time.Millisecond/2 && s.incarnation == s.getIncarnation()
}

func (c *Client) getIncarnation() uint64 { return c.transport.getPosition().GetIncarnation() }

func (c *Client) hasPendingWork() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.releases) > 0 || hasWaitingCaller(c.queue)
}

// startBatch sends the next batch, if the limits permit one and there is a reason to.
func (s *sender) startBatch(ctx context.Context, isRenewalDue bool) (isStarted bool) {
	header := &schema.Batch{LeaseId: s.leaseID, Nonce: s.nonce, Number: s.nextNumber, LowWaterMark: s.nextNumber}
	if len(s.inFlightNumbers) > 0 {
		header.LowWaterMark = s.inFlightNumbers[0]
	}
	if len(s.inFlightNumbers) == maxInFlightCount || header.Number-header.LowWaterMark == schema.BatchWindow {
		return false
	}
	b := &batch{message: header}
	if s.isLeaseRecent() {
		b = s.fillBatch(header)
	} else { // A batch that meets an expired lease cannot be repeated, so requests wait for an empty one.
		isRenewalDue = isRenewalDue || len(s.inFlightNumbers) == 0 && s.hasPendingWork()
	}
	if len(b.message.Operations) == 0 && !isRenewalDue {
		return false
	}
	s.inFlightNumbers = append(s.inFlightNumbers, s.nextNumber)
	s.nextNumber++
	go func() {
		startTime := time.Now()
		result, err := s.sendBatch(ctx, b)
		s.finishedBatches <- finishedBatch{number: header.Number, startTime: startTime, result: result, err: err}
	}()
	return true
}
