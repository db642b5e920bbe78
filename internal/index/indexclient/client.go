// Package indexclient is a gateway's connection to the name index. It holds a lease, batches concurrent
// operations, and hedges and repeats each batch, which the index applies at most once.
//
// A write of content follows this order:
//
//	if err := client.ClaimFiles(ctx, id); err != nil { ... }
//	// Upload to id, then apply the operation that names it.
//	// After any failure or timeout, call client.ReleaseFiles(id). Never delete the file.
//
// After an error, an operation may or may not take effect, but never after a later write to the same name.
// No batch is ever sent under a second lease.
package indexclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	retryDelay = 20 * time.Millisecond
	// maxQueueSize is the memory of the queued operations, in bytes, above which new calls are refused. An admitted
	// operation always returns to the queue, since its caller holds that memory anyway.
	maxQueueSize = 32 << 20
	// requestOverhead approximates the memory of a request beyond its encoded size.
	requestOverhead = 512
	// maxReleaseCount limits the releases that accumulate during an outage.
	maxReleaseCount = 1 << 18
)

var (
	// ErrLeaseExpired is the cause of an Unavailable error. The lease's claims are garbage, and the client
	// opens a new lease.
	ErrLeaseExpired = errors.New("this process's lease on the name index has expired")
	errStopped      = rpc.Errorf(rpc.Unavailable, "the name index client has stopped")
)

// Transport calls any index node. It must be safe for concurrent use.
type Transport interface {
	SubmitCommand(context.Context, *schema.Command) (*schema.Result, error)
	RunQuery(context.Context, *schema.Query) (*schema.QueryResult, error)
}

// GroupTransport is the Transport that hedges across a group of nodes.
type GroupTransport struct{ Group *rpc.Group }

// SubmitCommand implements Transport.
func (t GroupTransport) SubmitCommand(ctx context.Context, command *schema.Command) (*schema.Result, error) {
	return indexrpc.Submit.CallAny(ctx, t.Group, command)
}

// RunQuery implements Transport.
func (t GroupTransport) RunQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	return indexrpc.Query.CallAny(ctx, t.Group, query)
}

// Result is the outcome of an operation.
type Result struct {
	*schema.OperationResult
	// TimeMs is the log time at which it was applied.
	TimeMs int64
}

// Client is safe for concurrent use. Its calls retry until their context ends, so each needs a deadline.
type Client struct {
	transport *witnessTransport
	hasWork   async.Signal
	lookups   async.Coalescer[[]*lookup]
	// Queries can work while operations do not.
	queryGuard, operationGuard stallGuard

	mutex sync.Mutex
	// queue is ordered by request.callNumber.
	queue     []*request
	queueSize int
	callCount uint64
	releases  []release
	// releaseLowWaterMark is above the number of every batch that has carried a request.
	releaseLowWaterMark uint64
	// hasDroppedReleases makes the sender replace its lease, whose expiry then frees those claims.
	hasDroppedReleases bool
	isStopped          bool
	// requestLimit bounds the requests of the next batch.
	requestLimit int
	// sequence is the highest Result.Sequence under the current lease.
	sequence uint64
	// lastError is that of the last command, and explains timeouts.
	lastError error
}

// request is one operation and its outcome.
type request struct {
	ctx       context.Context
	operation *schema.Operation
	size      int
	// callNumber is the same for the requests of one call, and higher for each later call.
	callNumber uint64
	// These are as in schema.WriteGuard. guardID is 0 if the operation has no fence.
	guardID, firstRefusalSequence uint64
	// origin is nil without a fence, and for a local caller.
	origin Origin
	// done is closed after result or err is set.
	done   chan struct{}
	result Result
	err    error
}

func (r *request) setOutcome(result Result, err error) {
	r.result, r.err = result, err
	close(r.done)
}

// release waits for a batch whose low-water mark rejects all the batches that were sent before it.
// Otherwise it could overtake a claim that timed out, which would then last as long as the lease.
type release struct {
	fileID          []byte
	minLowWaterMark uint64
}

// New returns a client. Operations wait until Run has opened a lease. Queries need none.
func New(transport Transport) *Client {
	c := &Client{transport: &witnessTransport{transport: transport}, hasWork: async.NewSignal(), requestLimit: maxRequestCount}
	c.lookups.MaxInFlight, c.lookups.Process = maxInFlightCount, c.sendLookups
	return c
}

// RunQuery performs a linearizable read. The caller must not modify the bucket of the result.
func (c *Client) RunQuery(ctx context.Context, query *schema.Query) (result *schema.QueryResult, err error) {
	err = c.queryGuard.runCall(ctx, func(ctx context.Context) error {
		result, err = c.repeatQuery(ctx, query)
		return err
	})
	return result, err
}

func (c *Client) repeatQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	runAttempt := c.transport.RunQuery
	if query.GetGetObject() != nil && query.Check() == nil { // An invalid name must not fail other lookups.
		runAttempt = c.lookUpObject
	}
	for {
		result, err := runAttempt(ctx, query)
		if code := rpc.CodeOf(err); !code.IsNodeSpecific() || code == rpc.Overloaded || !async.Sleep(ctx, retryDelay) {
			return result, err
		}
	}
}

// ApplyOperation applies one operation. The caller must not modify it afterwards, even after an error.
func (c *Client) ApplyOperation(ctx context.Context, operation *schema.Operation) (Result, error) {
	results, err := c.ApplyOperations(ctx, operation)
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

// ApplyOperations is ApplyOperation for several operations, which take effect independently and in any order.
func (c *Client) ApplyOperations(ctx context.Context, operations ...*schema.Operation) (results []Result, err error) {
	err = c.operationGuard.runCall(ctx, func(ctx context.Context) error {
		results, err = c.submitOperations(ctx, operations)
		return err
	})
	return results, err
}

func (c *Client) submitOperations(ctx context.Context, operations []*schema.Operation) ([]Result, error) {
	requests := make([]*request, len(operations))
	for index, operation := range operations {
		requests[index] = newRequest(ctx, operation)
		if err := requests[index].operation.Check(); err != nil {
			return nil, rpc.Errorf(rpc.InvalidArgument, "index operation %d: %w", index, err)
		}
	}
	if err := c.enqueueRequests(requests); err != nil {
		return nil, err
	}
	if err := c.waitForResults(ctx, requests); err != nil {
		return nil, err
	}
	results := make([]Result, len(requests))
	for index, request := range requests {
		results[index] = request.result
	}
	return results, nil
}

// ClaimFiles claims up to schema.MaxItemCount newly assigned ids. After an error, the caller must neither
// use them nor claim them again, and the client releases them.
func (c *Client) ClaimFiles(ctx context.Context, ids ...fileid.ID) error {
	claim := &schema.ClaimFiles{}
	for _, id := range ids {
		claim.FileIds = append(claim.FileIds, schema.EncodeFileID(id))
	}
	result, err := c.ApplyOperation(ctx, &schema.Operation{Kind: &schema.Operation_ClaimFiles{ClaimFiles: claim}})
	if err == nil && result.Status == schema.Status_ALREADY_EXISTS {
		err = rpc.Errorf(rpc.Unavailable, "the metadata has assigned a file id that the name index already owns, so its disks may be older copies")
	}
	if err != nil {
		c.ReleaseFiles(ids...)
	}
	return err
}

// ReleaseFiles turns those of the files that are still claimed into garbage, in the background. It is safe
// while an operation that names one may still take effect: the index applies only one of the two.
func (c *Client) ReleaseFiles(ids ...fileid.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		// An invalid id cannot have been claimed, and would invalidate every batch that carries it.
		encoded := schema.EncodeFileID(id)
		if _, err := schema.DecodeFileID(encoded); err == nil {
			c.releases = append(c.releases, release{fileID: encoded, minLowWaterMark: c.releaseLowWaterMark})
		}
	}
	if len(c.releases) > maxReleaseCount {
		c.releases, c.hasDroppedReleases = nil, true
	}
	c.hasWork.Notify()
}

func (c *Client) enqueueRequests(requests []*request) error {
	var size int
	for _, request := range requests {
		size += request.size + requestOverhead
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return errStopped
	}
	for len(c.queue) > 0 && c.queue[0].ctx.Err() != nil {
		c.dequeueRequest()
	}
	if c.queueSize+size > maxQueueSize {
		return rpc.Errorf(rpc.Overloaded, "the queue of index operations would have %d bytes, above the limit of %d", c.queueSize+size, maxQueueSize)
	}
	c.callCount++
	for _, request := range requests {
		request.callNumber = c.callCount
	}
	c.queue, c.queueSize = append(c.queue, requests...), c.queueSize+size
	c.hasWork.Notify()
	return nil
}

// dequeueRequest requires the mutex.
func (c *Client) dequeueRequest() *request {
	first := c.queue[0]
	c.queue[0] = nil
	c.queue, c.queueSize = c.queue[1:], c.queueSize-first.size-requestOverhead
	return first
}

func (c *Client) explainTimeout(cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lastError != nil {
		cause = fmt.Errorf("%w; the last command failed: %w", cause, c.lastError)
	}
	return rpc.Errorf(rpc.Unavailable, "the name index has not answered: %w", cause)
}

func hasWaitingCaller(requests []*request) bool {
	return slices.ContainsFunc(requests, func(r *request) bool { return r.ctx.Err() == nil })
}
