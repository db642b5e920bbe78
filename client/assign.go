package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxIDsPerCall keeps a response with upload tokens near one megabyte.
const maxIDsPerCall = 4096

// Assignment is a new file id and the permission to upload to it. It may be
// serialized and passed to another process.
type Assignment struct {
	ID string
	// IDs has a separately signed id for each file of a batch, and is otherwise empty.
	// ID is the first of them, except with AssignOptions.SharedSignature.
	IDs []string
	// Locations is shared between assignments, and must not be modified.
	Locations []Location
	// Token authorizes the upload; in a cluster without credentials it is empty unless the assign is restricted,
	// or has a collection or a ttl.
	Token     string
	ExpiresAt time.Time
}

// Assign returns a file id that has never been issued before. A majority of the
// metadata nodes has confirmed it after the call began.
func (c *Client) Assign(ctx context.Context) (Assignment, error) {
	return c.AssignWithOptions(ctx, AssignOptions{})
}

// AssignOptions modify an assign. All fields are optional.
type AssignOptions struct {
	// Count, up to 255, assigns a batch of files that share one token.
	Count int
	// SharedSignature makes Assignment.ID valid for the whole batch, as ID_1, ID_2, ... Whoever has one of those can read all.
	SharedSignature bool
	// Rack selects a volume with a replica in this rack.
	Rack string
	// MaxSize restricts the token to files of at most this many bytes.
	MaxSize int64
	// ContentTypes restrict the token to these types, such as image/jpeg or image/*.
	ContentTypes []string
	// AllowPrefetched lets a busy client return an id that was assigned up to 200 ms before the call.
	AllowPrefetched bool
}

// AssignWithOptions is Assign with options.
func (c *Client) AssignWithOptions(ctx context.Context, options AssignOptions) (Assignment, error) {
	limits, err := auth.NewLimits(options.MaxSize, options.ContentTypes)
	if options.Count < 0 || options.Count > fileid.MaxBatchCount {
		err = rpc.Errorf(rpc.InvalidArgument, "count %d is not between 1 and %d", options.Count, fileid.MaxBatchCount)
	}
	if err != nil {
		return Assignment{}, exportError("assign", err)
	}
	var assignment Assignment
	scope := callScope{kind: callAssign, dependency: dependency{name: c.class.getName(), rack: options.Rack}}
	err = c.retry(ctx, scope, func() (err error) {
		if options.Count > 1 || options.Rack != "" {
			assignment, err = c.assignSeparately(ctx, uint8(max(options.Count, 1)), options.Rack)
		} else {
			assignment, err = c.assignCoalesced(ctx, options.AllowPrefetched)
		}
		return err
	})
	if err != nil {
		return Assignment{}, exportError("assign", err)
	}
	if len(assignment.IDs) > 0 && !options.SharedSignature {
		assignment.ID = assignment.IDs[0]
	}
	if assignment.Token == "" && c.class != (assignClass{}) {
		id, err := parseID(assignment.ID)
		if err != nil {
			return Assignment{}, exportError("assign", err)
		}
		keys := auth.UploadKeys{Volume: id.Volume, FirstKey: id.BaseKey, Count: uint32(max(options.Count, 1))}
		assignment.Token = keys.FormatUnsignedToken(assignment.ExpiresAt)
	}
	assignment.Token = limits.Restrict(assignment.Token)
	return assignment, nil
}

func (c *Client) assignCoalesced(ctx context.Context, allowPrefetched bool) (Assignment, error) {
	assign := c.assign
	if allowPrefetched {
		assign = c.assignAhead
	}
	assigned, err := assign(ctx)
	if err != nil {
		return Assignment{}, err
	}
	return Assignment{ID: assigned.id.String(), Locations: assigned.locations, Token: assigned.token, ExpiresAt: assigned.expiresAt}, nil
}

// assignSeparately makes a call that other assigns cannot share.
func (c *Client) assignSeparately(ctx context.Context, batchCount uint8, rack string) (Assignment, error) {
	response, err := c.callAssign(ctx, &protocol.AssignRequest{IdCount: 1, BatchCount: uint32(batchCount), Rack: rack})
	if err != nil {
		return Assignment{}, err
	}
	run := response.Runs[0]
	assignment := Assignment{
		ID:        fileid.ID{Volume: run.Volume, BaseKey: run.FirstKey, BatchCount: batchCount, MAC: run.Macs[0]}.String(),
		Locations: newLocations(run.Locations), ExpiresAt: time.Unix(response.ExpiresAtUnix, 0),
	}
	if len(run.Tokens) > 0 {
		assignment.Token = run.Tokens[0]
	}
	for index, mac := range run.KeyMacs {
		assignment.IDs = append(assignment.IDs, fileid.ID{Volume: run.Volume, BaseKey: run.FirstKey + uint32(index), BatchCount: 1, MAC: mac}.String())
	}
	return assignment, nil
}

// target is a parsed Assignment.
type target struct {
	id    fileid.ID
	token string
	*destination
}

// destination is what the ids of one run have in common.
type destination struct {
	locations []Location
	replicas  []*rpc.Client
	expiresAt time.Time
	// assignedAt is the start of the call, on the client's clock. A pause can delay the reply without a bound.
	assignedAt time.Time
	// firstKey and abandonTokens are as in protocol.AssignedRun.
	firstKey      uint32
	abandonTokens []string
	// claim is set if a ClaimingUploader has prefetched the ids.
	claim *pendingClaim
}

// getAbandonToken returns "" in a cluster without credentials.
func (t target) getAbandonToken() string {
	if index := int(t.id.BaseKey-t.firstKey) / protocol.IDsPerAbandonToken; index < len(t.abandonTokens) {
		return t.abandonTokens[index]
	}
	return ""
}

// assignQueue turns concurrent assigns into one call. Callers wait in it while
// the previous call is in flight.
type assignQueue struct {
	waiters async.Coalescer[[]chan assignResult]
	length  atomic.Int32
}

const assignOverflowLength = 64

// assignQueues lets light traffic share one call. Heavy traffic overflows into
// more queues, because one goroutine wakes only a few hundred thousand callers a second.
type assignQueues [16]assignQueue

func (q *assignQueues) initialize(c *Client) {
	for index := range q {
		queue := &q[index]
		queue.waiters.MaxInFlight = 1
		queue.waiters.Process = func(waiters *[]chan assignResult) {
			queue.length.Add(-int32(len(*waiters)))
			c.serveWaiters(*waiters)
		}
	}
}

func (q *assignQueues) add(results chan assignResult) {
	queue := &q[0]
	if queue.length.Load() >= assignOverflowLength {
		queue = &q[1+rand.IntN(len(q)-1)]
	}
	queue.length.Add(1)
	queue.waiters.Join(func(waiters *[]chan assignResult) { *waiters = append(*waiters, results) })
}

type assignResult struct {
	target target
	err    error
}

func (c *Client) assign(ctx context.Context) (target, error) {
	// Each caller has its own channel: thousands that select on one contend for its lock.
	results, isPooled := c.assignChannels.Get().(chan assignResult)
	if !isPooled {
		results = make(chan assignResult, 1)
	}
	c.assigns.add(results)
	select {
	case result := <-results:
		c.assignChannels.Put(results)
		return result.target, result.err
	case <-ctx.Done():
		return target{}, ctx.Err()
	}
}

// serveWaiters delivers the ids of each call at once. A node that is short of keys returns fewer than requested.
func (c *Client) serveWaiters(waiters []chan assignResult) {
	for len(waiters) > 0 {
		targets, err := c.assignMany(len(waiters))
		if err != nil {
			for _, results := range waiters {
				results <- assignResult{err: err}
			}
			return
		}
		for index, assigned := range targets {
			waiters[index] <- assignResult{target: assigned}
		}
		waiters = waiters[len(targets):]
	}
}

// assignMany assigns between 1 and count ids.
func (c *Client) assignMany(count int) ([]target, error) {
	request := &protocol.AssignRequest{IdCount: uint32(min(count, maxIDsPerCall)), BatchCount: 1}
	startTime := time.Now()
	response, err := c.callAssign(c.ctx, request)
	if err != nil {
		return nil, err
	}
	targets := make([]target, 0, request.IdCount)
	for _, run := range response.Runs {
		shared := &destination{locations: newLocations(run.Locations), expiresAt: time.Unix(response.ExpiresAtUnix, 0), assignedAt: startTime}
		shared.firstKey, shared.abandonTokens = run.FirstKey, run.AbandonTokens
		shared.replicas = c.connect(shared.locations)
		if c.locations.get(run.Volume) == nil {
			c.locations.set(run.Volume, shared.replicas)
		}
		for index, mac := range run.Macs {
			next := target{
				id:          fileid.ID{Volume: run.Volume, BaseKey: run.FirstKey + uint32(index), BatchCount: 1, MAC: mac},
				destination: shared,
			}
			if index < len(run.Tokens) {
				next.token = run.Tokens[index]
			}
			targets = append(targets, next)
		}
	}
	return targets, nil
}
