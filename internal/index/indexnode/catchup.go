package indexnode

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	retryInterval   = 200 * time.Millisecond
	warningInterval = 10 * time.Second
	trimmedTimeout  = 10 * time.Second
	// Any peer can continue a journal, but another peer's checkpoint starts at the first row.
	journalPageTimeout    = 2 * time.Second
	checkpointPageTimeout = 15 * time.Second
	// maxQueuedPages lets the peer read a checkpoint while this node writes it.
	maxQueuedPages = 4
)

// errPeerFailed marks the errors after which another peer is tried.
var errPeerFailed = errors.New("peer failed")

func (c Config) newRequester() *indexrpc.Requester {
	return &indexrpc.Requester{ClusterId: c.formatIndexID(), NodeIndex: uint32(c.NodeIndex)}
}

// newRequesterFor makes a read fail if another bootstrap has taken the address of source since its status.
func (c Config) newRequesterFor(source peer) *indexrpc.Requester {
	requester := c.newRequester()
	requester.SourceIncarnation = source.status.Incarnation
	return requester
}

// retryWithPeers calls attempt with the reachable peers until its result is not errPeerFailed.
func (n *Node) retryWithPeers(ctx context.Context, attempt func([]peer) error) error {
	warnings := rate.Sometimes{Interval: warningInterval}
	for {
		err := fmt.Errorf("%w: no other index node of this bootstrap is running", errPeerFailed)
		if peers := n.listPeers(ctx); len(peers) > 0 {
			err = attempt(peers)
		}
		if !errors.Is(err, errPeerFailed) {
			return err
		}
		warnings.Do(func() { n.config.Logger.Warn("the index node waits for a peer to catch up from", "error", err) })
		if !async.Sleep(ctx, retryInterval) {
			return ctx.Err()
		}
	}
}

// limitRate waits until a transfer of size bytes that began at start conforms to Limits.TransferRate.
func (n *Node) limitRate(ctx context.Context, start time.Time, size int) {
	async.Sleep(ctx, time.Duration(int64(size)*int64(time.Second)/n.config.Limits.TransferRate)-time.Since(start))
}

// fetchJournal extends the journal to targetSequence. It fails with errUnusableState if all peers have trimmed
// the next command, or if some have and the others do not supply it within trimmedTimeout.
func (r *replica) fetchJournal(ctx context.Context, targetSequence uint64) error {
	if _, lastSequence := r.journal.GetRange(); lastSequence >= targetSequence {
		return nil
	} else if len(r.node.config.Addresses) == 1 {
		return fmt.Errorf("%w: its journal ends at command %d, expected %d", errUnusableState, lastSequence, targetSequence)
	}
	lastProgressTime := time.Now()
	return r.node.retryWithPeers(ctx, func(peers []peer) (err error) {
		_, initialSequence := r.journal.GetRange()
		trimmedCount := 0
		for _, source := range peers {
			if err = r.fetchJournalFrom(ctx, source, targetSequence); !errors.Is(err, errPeerFailed) {
				return err
			}
			if rpc.CodeOf(err) == rpc.Gone {
				trimmedCount++
			}
		}
		if _, lastSequence := r.journal.GetRange(); lastSequence > initialSequence {
			lastProgressTime = time.Now()
		} else if trimmedCount == len(r.node.config.Addresses)-1 || trimmedCount > 0 && time.Since(lastProgressTime) > trimmedTimeout {
			return fmt.Errorf("%w: the peers have trimmed command %d", errUnusableState, lastSequence+1)
		}
		return err
	})
}

func (r *replica) fetchJournalFrom(ctx context.Context, source peer, targetSequence uint64) error {
	for unsyncedBytes := int64(0); ; {
		_, lastSequence := r.journal.GetRange()
		if lastSequence >= targetSequence {
			return nil
		}
		start := time.Now()
		records, size, err := r.node.readPeerJournal(ctx, source, lastSequence+1)
		if err != nil {
			return err
		}
		for _, record := range records {
			if err := r.journal.Append(record); err != nil {
				return err
			}
		}
		r.appended.Notify()
		r.node.fetchedCommandCount.Add(uint64(len(records)))
		if unsyncedBytes += int64(size); unsyncedBytes >= r.node.config.Limits.SegmentBytes {
			if unsyncedBytes, err = 0, r.syncJournal(); err != nil {
				return err
			}
		}
		r.node.limitRate(ctx, start, size)
	}
}

// readPeerJournal returns at least one command from firstSequence on and their encoded size, or errPeerFailed.
func (n *Node) readPeerJournal(ctx context.Context, source peer, firstSequence uint64) (_ []journal.Record, size int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, journalPageTimeout)
	defer cancel()
	request := &indexrpc.ReadJournalRequest{Requester: n.config.newRequesterFor(source), FirstSequence: firstSequence}
	response, err := indexrpc.ReadJournal.Call(ctx, source.client, request)
	if err != nil {
		return nil, 0, fmt.Errorf("%w: read the journal of %s: %w", errPeerFailed, source.client.Address(), err)
	}
	records, size := journal.DecodeRecords(response.Records, firstSequence)
	if len(records) == 0 {
		return nil, 0, fmt.Errorf("%w: %s sent no valid command %d", errPeerFailed, source.client.Address(), firstSequence)
	}
	return records, size, nil
}

// copyCheckpoint creates generation from the checkpoint of the most advanced peer that supplies one.
func (n *Node) copyCheckpoint(ctx context.Context, generation int) error {
	n.isCopying.Store(true)
	defer n.isCopying.Store(false)
	return n.retryWithPeers(ctx, func(peers []peer) (err error) {
		for _, source := range peers {
			if _, err := n.config.selectGeneration(0); err != nil { // It removes the previous attempt.
				return err
			}
			start := time.Now()
			err = n.config.createState(generation, func(store *pebblestore.Store) error { return n.loadCheckpoint(ctx, source, store) })
			if err == nil {
				n.copiedCheckpointCount.Add(1)
				n.config.Logger.Info("copied a checkpoint of the index", "peer", source.client.Address(), "duration", time.Since(start))
			}
			if !errors.Is(err, errPeerFailed) {
				break
			}
		}
		return err
	})
}

func (n *Node) loadCheckpoint(ctx context.Context, source peer, store *pebblestore.Store) error {
	pages := make(chan []byte, maxQueuedPages)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := store.LoadPages(pages)
		if errors.Is(err, pebblestore.ErrInvalidPage) {
			return fmt.Errorf("%w: %w", errPeerFailed, err)
		}
		return err
	})
	group.Go(func() error {
		defer close(pages)
		for request := (&indexrpc.ReadCheckpointRequest{Requester: n.config.newRequesterFor(source)}); ; {
			start := time.Now()
			response, err := fetchPage(ctx, source.client, request)
			if err != nil {
				return fmt.Errorf("%w: read the checkpoint of %s: %w", errPeerFailed, source.client.Address(), err)
			}
			select {
			case pages <- response.Page:
			case <-ctx.Done():
				return ctx.Err()
			}
			if len(response.NextKey) == 0 {
				return nil
			}
			request.CheckpointId, request.StartKey = response.CheckpointId, response.NextKey
			n.limitRate(ctx, start, len(response.Page))
		}
	})
	return group.Wait()
}

// fetchPage repeats request for up to checkpointPageTimeout, so that a short outage does not restart a long copy.
func fetchPage(ctx context.Context, source *rpc.Client, request *indexrpc.ReadCheckpointRequest) (*indexrpc.ReadCheckpointResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointPageTimeout)
	defer cancel()
	for {
		response, err := indexrpc.ReadCheckpoint.Call(ctx, source, request)
		if rpc.CodeOf(err) != rpc.Unavailable || !async.Sleep(ctx, retryInterval) {
			return response, err
		}
	}
}
