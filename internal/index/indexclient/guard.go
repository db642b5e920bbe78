package indexclient

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var errClientClosed = rpc.Errorf(rpc.Unavailable, "the write was not applied, because the client has closed its connection and may have sent a later one")

// errProbeRequired returns a request to its caller's goroutine, which probes the client and queues it again.
var errProbeRequired = errors.New("the client must be probed before its write is sent")

// Origin is the request of a remote client on whose behalf operations are applied.
type Origin interface {
	// GetAttempt returns nil unless the client numbers its attempts.
	GetAttempt() *schema.Attempt
	// DescribeSignedRequest returns nil unless the client dates each attempt. Any goroutine may call it.
	DescribeSignedRequest() *schema.SignedRequest
	// NeedsProbe reports whether the client may have given up, although no close has arrived. Any goroutine may call it.
	NeedsProbe() bool
	// ProbeClient returns nil once the client has shown that it still waits.
	ProbeClient(context.Context) error
}

type originKey struct{}

// WithOrigin returns the context for the operations of origin.
func WithOrigin(ctx context.Context, origin Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

type probeObserverKey struct{}

// WithProbeObserver returns a context whose operations call beginProbe before each probe of their origin, and its result after it.
func WithProbeObserver(ctx context.Context, beginProbe func() (endProbe func())) context.Context {
	return context.WithValue(ctx, probeObserverKey{}, beginProbe)
}

func probeOrigin(ctx context.Context, origin Origin) error {
	if beginProbe, hasObserver := ctx.Value(probeObserverKey{}).(func() func()); hasObserver {
		defer beginProbe()()
	}
	return origin.ProbeClient(ctx)
}

// newRequest gives an operation that has a fence the largest guard, so that its size is an upper bound.
func newRequest(ctx context.Context, operation *schema.Operation) *request {
	r := &request{ctx: ctx, operation: operation, done: make(chan struct{})}
	if operation.HasFence() {
		r.origin, _ = ctx.Value(originKey{}).(Origin)
		r.guardID = 1 + rand.Uint64N(math.MaxUint64)
		r.setGuard(math.MaxUint64, math.MaxUint64)
	}
	r.size = r.operation.SizeVT()
	return r
}

// setGuard copies the operation, since an earlier batch may still refer to it.
func (r *request) setGuard(baseSequence, firstRefusalSequence uint64) {
	r.operation = &schema.Operation{
		Credential: r.operation.Credential, Kind: r.operation.Kind,
		Guard: &schema.WriteGuard{BaseSequence: baseSequence, FirstRefusalSequence: firstRefusalSequence, Id: r.guardID},
	}
	if r.origin != nil {
		r.operation.Guard.Attempt, r.operation.Guard.SignedRequest = r.origin.GetAttempt(), r.origin.DescribeSignedRequest()
	}
}

// prepareRequest reports whether r belongs in the next batch. It requires the mutex, so that c.sequence was
// received before the caller is seen waiting. The end of an HTTP request's context follows a disconnect only after seconds.
func (c *Client) prepareRequest(r *request) bool {
	if r.ctx.Err() != nil {
		return false
	}
	if r.guardID == 0 {
		return true
	}
	if admission.HasClientClosed(r.ctx) {
		r.setOutcome(Result{}, errClientClosed)
		return false
	}
	if r.origin != nil && r.origin.NeedsProbe() {
		r.setOutcome(Result{}, errProbeRequired)
		return false
	}
	r.setGuard(c.sequence, r.firstRefusalSequence)
	return true
}

// completeRequests delivers the results of a batch, and queues its overtaken operations again.
func (c *Client) completeRequests(requests []*request, result *schema.Result) {
	var overtaken []*request
	for index, r := range requests {
		if result.Operations[index].Status != schema.Status_OVERTAKEN {
			r.setOutcome(Result{OperationResult: result.Operations[index], TimeMs: result.TimeMs}, nil)
			continue
		}
		if overtaken = append(overtaken, r); r.firstRefusalSequence == 0 {
			r.firstRefusalSequence = result.Sequence
		}
	}
	c.requeueRequests(overtaken)
}

func compareCallNumbers(a, b *request) int { return cmp.Compare(a.callNumber, b.callNumber) }

// requeueRequests returns requests, which are ordered like the queue, to their positions in it. If each went to
// the front, later ones could delay it until it needed another probe, again and again.
func (c *Client) requeueRequests(requests []*request) {
	if len(requests) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		for _, r := range requests {
			r.setOutcome(Result{}, errStopped)
		}
		return
	}
	for _, r := range requests {
		c.queueSize += r.size + requestOverhead
	}
	start, _ := slices.BinarySearchFunc(c.queue, requests[0], compareCallNumbers)
	end, _ := slices.BinarySearchFunc(c.queue, requests[len(requests)-1], compareCallNumbers)
	c.queue = slices.Insert(c.queue, end, requests...)
	slices.SortFunc(c.queue[start:end+len(requests)], compareCallNumbers)
	c.hasWork.Notify()
}

// waitForResults returns nil once each of requests, which share ctx, has a result.
func (c *Client) waitForResults(ctx context.Context, requests []*request) error {
	var unsent []*request
	for _, r := range requests {
		select {
		case <-r.done:
		case <-ctx.Done():
			return c.explainTimeout(ctx.Err())
		}
		if errors.Is(r.err, errProbeRequired) {
			r.done, unsent = make(chan struct{}), append(unsent, r)
		} else if r.err != nil {
			return r.err
		}
	}
	if len(unsent) == 0 {
		return nil
	}
	if err := probeOrigin(ctx, unsent[0].origin); err != nil {
		return rpc.Errorf(rpc.Unavailable, "the write was not applied, because its client may have given up and sent a later one: %w", err)
	}
	c.requeueRequests(unsent)
	return c.waitForResults(ctx, unsent)
}
