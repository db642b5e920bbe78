package indexclient

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var errClientClosed = rpc.Errorf(rpc.Unavailable, "the write was not applied, because the client has closed its connection and may have sent a later one")

// newRequest gives an operation that has a fence the largest guard, so that its size is an upper bound.
func newRequest(ctx context.Context, operation *schema.Operation) *request {
	r := &request{ctx: ctx, operation: operation, done: make(chan struct{})}
	if operation.HasFence() {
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
	r.setGuard(c.sequence, r.firstRefusalSequence)
	return true
}

// completeRequests delivers the results of a batch, and queues its overtaken operations again, ahead of all others.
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
	if len(overtaken) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, r := range overtaken {
		c.queueSize += r.size + requestOverhead
	}
	c.queue = append(overtaken, c.queue...)
	c.hasWork.Notify()
}
