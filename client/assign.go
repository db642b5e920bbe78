package client

import (
	"context"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// maxIDsPerCall keeps a response with upload tokens near one megabyte.
const maxIDsPerCall = 4096

// Assignment is a new file id and the permission to upload to it. It may be
// serialized and passed to another process.
type Assignment struct {
	ID string
	// Locations is shared between assignments, and must not be modified.
	Locations []Location
	// Token authorizes the upload; it is empty in a cluster without credentials.
	Token     string
	ExpiresAt time.Time
}

// Assign returns a file id that has never been issued before. A majority of the
// metadata nodes has confirmed it after the call began.
func (c *Client) Assign(ctx context.Context) (Assignment, error) {
	var assigned target
	err := c.retry(ctx, isTransient, func() (err error) {
		assigned, err = c.assign(ctx)
		return err
	})
	if err != nil {
		return Assignment{}, exportError("assign", err)
	}
	return Assignment{
		ID: assigned.id.String(), Locations: assigned.locations, Token: assigned.token, ExpiresAt: assigned.expiresAt,
	}, nil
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
}

// assignQueue turns concurrent assigns into one call. Callers join the next
// batch while the previous one is in flight.
type assignQueue struct {
	mutex     sync.Mutex
	next      *assignBatch
	isRunning bool
}

type assignBatch struct {
	count int
	done  chan struct{}
	// After done: the callers beyond len(targets) get err.
	targets []target
	err     error
}

func (c *Client) assign(ctx context.Context) (target, error) {
	queue := &c.assigns
	queue.mutex.Lock()
	if queue.next == nil {
		queue.next = &assignBatch{done: make(chan struct{})}
	}
	batch := queue.next
	index := batch.count
	batch.count++
	if !queue.isRunning {
		queue.isRunning = true
		go c.runAssignBatches()
	}
	queue.mutex.Unlock()

	select {
	case <-batch.done:
	case <-ctx.Done():
		return target{}, ctx.Err()
	}
	if index >= len(batch.targets) {
		return target{}, batch.err
	}
	return batch.targets[index], nil
}

func (c *Client) runAssignBatches() {
	queue := &c.assigns
	for {
		queue.mutex.Lock()
		batch := queue.next
		queue.next, queue.isRunning = nil, batch != nil
		queue.mutex.Unlock()
		if batch == nil {
			return
		}
		batch.targets = make([]target, 0, batch.count)
		for len(batch.targets) < batch.count && batch.err == nil {
			batch.targets, batch.err = c.appendTargets(batch.targets, min(batch.count-len(batch.targets), maxIDsPerCall))
		}
		close(batch.done)
	}
}

// appendTargets assigns between 1 and count ids.
func (c *Client) appendTargets(targets []target, count int) ([]target, error) {
	response, err := protocol.Assign.CallAny(c.ctx, c.metadata, &protocol.AssignRequest{IdCount: uint32(count), BatchCount: 1})
	if err != nil {
		return targets, err
	}
	for _, run := range response.Runs {
		shared := &destination{locations: newLocations(run.Locations), expiresAt: time.Unix(response.ExpiresAtUnix, 0)}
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
