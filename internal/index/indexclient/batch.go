package indexclient

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxBatchSize limits the operations of a batch, in bytes. The rest is for releases and framing.
const maxBatchSize = schema.MaxCommandSize - 32<<10

const (
	// maxRequestCount leaves one operation of a batch for the releases.
	maxRequestCount = schema.MaxItemCount - 1
	// minRequestLimit keeps some throughput if the size of the batches is not what delays them.
	minRequestLimit = 64
)

// batch has one operation for each request, followed by one for the releases, if any.
type batch struct {
	message  *schema.Batch
	requests []*request
	releases []release
}

// fillBatch moves queued requests and releases into message.
func (c *Client) fillBatch(message *schema.Batch) *batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b := &batch{message: message}
	for size := 0; len(c.queue) > 0 && len(b.requests) < c.requestLimit && size+c.queue[0].size <= maxBatchSize; {
		if request := c.dequeueRequest(); c.prepareRequest(request) {
			b.requests, message.Operations = append(b.requests, request), append(message.Operations, request.operation)
			size += request.size
			c.releaseLowWaterMark = message.Number + 1
		}
	}
	var fileIDs [][]byte
	for len(c.releases) > 0 && len(fileIDs) < schema.MaxItemCount && c.releases[0].minLowWaterMark <= message.LowWaterMark {
		b.releases, fileIDs = append(b.releases, c.releases[0]), append(fileIDs, c.releases[0].fileID)
		c.releases = c.releases[1:]
	}
	if len(fileIDs) > 0 {
		kind := &schema.Operation_ReleaseFiles{ReleaseFiles: &schema.ReleaseFiles{FileIds: fileIDs}}
		message.Operations = append(message.Operations, &schema.Operation{Kind: kind})
	}
	return b
}

// sendBatch repeats the batch for as long as a caller waits for it, and then completes its requests.
func (c *Client) sendBatch(ctx context.Context, b *batch) (*schema.Result, error) {
	attempts := c.newSubmission(ctx, schema.NewCommand(&schema.Command_Batch{Batch: b.message}))
	defer attempts.cancelAttempts()
	for startTime := time.Now(); ; {
		result, err := c.submitCommand(attempts)
		c.adaptRequestLimit(len(b.requests), time.Since(startTime), err == nil)
		if err == nil {
			c.completeRequests(b.requests, result)
			return result, nil
		}
		// The delay also follows the last attempt, since the releases of an abandoned batch are sent again at once.
		if errors.Is(err, ErrLeaseExpired) || !async.Sleep(ctx, retryDelay) ||
			!rpc.CodeOf(err).IsNodeSpecific() || !hasWaitingCaller(b.requests) {
			c.abandonBatch(b, err)
			return nil, err
		}
	}
}

// adaptRequestLimit follows an attempt of a batch with requestCount requests, which has taken elapsed so far. The full
// batches of several gateways can be more than the index applies before they time out, and then all are sent again.
func (c *Client) adaptRequestLimit(requestCount int, elapsed time.Duration, isApplied bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case elapsed >= timeouts.Request && requestCount > minRequestLimit:
		c.requestLimit = max(min(c.requestLimit, requestCount/2), minRequestLimit)
	case elapsed < timeouts.Promised/2 && isApplied && requestCount >= c.requestLimit:
		c.requestLimit = min(c.requestLimit+c.requestLimit/8, maxRequestCount)
	}
}

// abandonBatch fails the requests of a batch whose outcome is unknown. It can still take effect until a
// batch with a higher low-water mark does.
func (c *Client) abandonBatch(b *batch, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releases = append(c.releases, b.releases...)
	for _, request := range b.requests {
		request.setOutcome(Result{}, err)
	}
}
