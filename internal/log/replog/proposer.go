package replog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

const (
	// maxQueueLength and maxQueueBytes bound each queue of requests.
	maxQueueLength = 1 << 16
	maxQueueBytes  = 32 << 20
	// A batch is closed once it has reached fullBatchBytes, and takes no background command once
	// it has reached backgroundBatchBytes.
	fullBatchBytes       = 256 << 10
	backgroundBatchBytes = 64 << 10

	never = time.Duration(math.MaxInt64)
)

// request is a proposal whose caller is waiting, unless done is nil.
type request struct {
	Proposal
	done     func(Result, error)
	deadline time.Duration
}

func (r *request) complete(result Result, err error) {
	r.done(result, err)
	*r = request{}
}

type requestQueue struct {
	requests []request
	bytes    int
}

// proposedBatch is a batch of this process that has a slot.
type proposedBatch struct {
	slot     consensus.Slot
	requests []request // by position in the batch
}

type appliedRequest struct {
	request *request
	result  Result
}

// proposer holds the requests of a node from their arrival to their acknowledgment. A request moves
// from a queue to unchosen. From there it completes, returns to its queue, or, if it is ordered,
// moves to unapplied and applied.
type proposer struct {
	foreground, background requestQueue
	unchosen, unapplied    []proposedBatch
	applied                []appliedRequest
	// The next batch is assembled in these, and then copied to memory of the exact size.
	data     []byte
	keys     []uint64
	requests []request
}

func (p *proposer) getQueue(proposal *Proposal) *requestQueue {
	if proposal.Background {
		return &p.background
	}
	return &p.foreground
}

func (p *proposer) hasQueuedRequests() bool {
	return len(p.foreground.requests)+len(p.background.requests) > 0
}

func (p *proposer) hasRequests() bool {
	return p.hasQueuedRequests() || len(p.unchosen)+len(p.unapplied) > 0
}

// Propose queues proposal, and calls done with its outcome.
func (n *Node) Propose(proposal Proposal, done func(Result, error)) {
	queue := n.proposer.getQueue(&proposal)
	switch err := n.checkHalt(); {
	case err != nil:
		done(Result{}, err)
	case n.isFarBehind():
		done(Result{}, errFarBehind)
	case len(queue.requests) >= maxQueueLength || queue.bytes >= maxQueueBytes:
		n.counters.Rejections++
		done(Result{}, ErrOverloaded)
	default:
		queue.requests = append(queue.requests, request{proposal, done, n.now + cmp.Or(proposal.Timeout, RequestTimeout)})
		queue.bytes += len(proposal.Command)
	}
}

// startProposals gives slots to queued requests, and reports whether it proposed a batch.
func (n *Node) startProposals() (hasProposed bool) {
	p := &n.proposer
	for p.hasQueuedRequests() {
		if len(p.unchosen) >= n.config.Limits.PipelineDepth && p.foreground.bytes < fullBatchBytes {
			break
		}
		// The window rule. Validation and Propose see the same applied index.
		slot, isReady := n.core.NextSlot()
		if !isReady || uint64(slot) > n.appliedIndex+n.config.Window {
			break
		}
		batch, requests := p.assembleBatch(n.machine)
		if len(requests) == 0 {
			continue
		}
		slot, err := n.core.Propose(batch, consensus.Slot(n.appliedIndex))
		if err != nil {
			panic(fmt.Sprintf("consensus refused a batch of %d bytes after it offered a slot: %v", batch.Size(), err))
		}
		p.unchosen = append(p.unchosen, proposedBatch{slot, requests})
		hasProposed = true
	}
	return hasProposed
}

// assembleBatch validates and removes requests from the queues, foreground first.
func (p *proposer) assembleBatch(machine StateMachine) (*consensus.Batch, []request) {
	p.data, p.keys, p.requests = p.data[:0], p.keys[:0], p.requests[:0]
	p.appendRequests(machine, &p.foreground, fullBatchBytes)
	p.appendRequests(machine, &p.background, backgroundBatchBytes)
	batch := &consensus.Batch{
		HasOrdered:   slices.ContainsFunc(p.requests, func(r request) bool { return r.Class == Ordered }),
		ConflictKeys: append([]uint64(nil), p.keys...),
		Data:         slices.Clone(p.data),
	}
	defer clear(p.requests)
	return batch, slices.Clone(p.requests)
}

func (p *proposer) appendRequests(machine StateMachine, queue *requestQueue, byteLimit int) {
	count := 0
	for ; count < len(queue.requests) && len(p.data)+8*len(p.keys) < byteLimit; count++ {
		request := &queue.requests[count]
		queue.bytes -= len(request.Command)
		if err := p.appendRequest(machine, request); err != nil {
			request.complete(Result{}, err)
		}
	}
	queue.requests = slices.Delete(queue.requests, 0, count)
}

func (p *proposer) appendRequest(machine StateMachine, request *request) error {
	if request.Validate != nil {
		replacement, err := request.Validate()
		if err != nil {
			return err
		}
		if replacement != nil {
			request.Command = replacement
		}
	}
	keys := machine.AppendConflictKeys(p.keys, request.Command)
	if size := len(request.Command) + 8*(len(keys)-len(p.keys)); size > MaxCommandSize {
		return fmt.Errorf("command has %d bytes with its conflict keys, above the limit of %d", size, MaxCommandSize)
	}
	p.data, p.keys = appendCommand(p.data, request.Class, request.Command), keys
	p.requests = append(p.requests, *request)
	return nil
}

// takeRequests removes the batch at slot from batches, and returns its requests, if any.
func takeRequests(batches *[]proposedBatch, slot consensus.Slot) []request {
	index := slices.IndexFunc(*batches, func(batch proposedBatch) bool { return batch.slot == slot })
	if index < 0 {
		return nil
	}
	requests := (*batches)[index].requests
	*batches = slices.Delete(*batches, index, index+1)
	return requests
}

// applyCommutative handles a batch that has been chosen.
func (n *Node) applyCommutative(chosen consensus.ChosenBatch) {
	n.snapshots.loggedBytes += int64(chosen.Batch.Size()) + batchOverheadBytes
	n.unchained.add(chosen)
	n.highestChosenSlot = max(n.highestChosenSlot, uint64(chosen.Slot))
	for _, command := range iterateCommands(chosen.Batch, Commutative) {
		n.machine.ApplyCommutative(uint64(chosen.Slot), command)
	}
	if chosen.Batch.Origin != consensus.ProcessID(n.config.Process) {
		return
	}
	requests := takeRequests(&n.proposer.unchosen, chosen.Slot)
	for i := range requests {
		if requests[i].Class == Commutative {
			n.acknowledge(&requests[i], Result{Slot: uint64(chosen.Slot)})
		}
	}
	if requests != nil && chosen.Batch.HasOrdered {
		n.proposer.unapplied = append(n.proposer.unapplied, proposedBatch{chosen.Slot, requests})
	}
}

// applyOrdered handles a batch that the chosen prefix has reached. Its requests complete after the
// next Advance, so that a caller never sees an applied index below its own slot.
func (n *Node) applyOrdered(chosen consensus.ChosenBatch) {
	slot, origin := uint64(chosen.Slot), ProcessID(chosen.Batch.Origin)
	n.extendHistory(slot)
	var requests []request
	if origin == n.config.Process {
		requests = takeRequests(&n.proposer.unapplied, chosen.Slot)
	}
	for position, command := range iterateCommands(chosen.Batch, Ordered) {
		value := n.machine.ApplyOrdered(slot, origin, command)
		if requests != nil {
			n.proposer.applied = append(n.proposer.applied, appliedRequest{&requests[position], Result{slot, value}})
		}
	}
}

func (n *Node) acknowledgeApplied() {
	for _, applied := range n.proposer.applied {
		n.acknowledge(applied.request, applied.result)
	}
	n.proposer.applied = slices.Delete(n.proposer.applied, 0, len(n.proposer.applied))
}

func (n *Node) acknowledge(request *request, result Result) {
	if request.done == nil {
		return
	}
	n.counters.Commands++
	if !request.AwaitFinality {
		request.complete(result, nil)
		return
	}
	done := request.done
	request.done = nil
	n.advanceLog(result.Slot + n.config.Window)
	n.Wait(result.Slot+n.config.Window, func(err error) { done(result, err) })
}

// requeueBatch returns the requests of a batch that lost its slot to the front of their queues.
func (n *Node) requeueBatch(failed consensus.FailedProposal) {
	var foreground, background []request
	for _, request := range takeRequests(&n.proposer.unchosen, failed.Slot) {
		switch {
		case request.done == nil:
			continue
		case failed.IsUnknown && request.Class == Ordered:
			// It may have been applied, and only commutative commands are safe to repeat.
			request.complete(Result{}, errOutcomeUnknown)
			continue
		case request.Background:
			background = append(background, request)
		default:
			foreground = append(foreground, request)
		}
		n.counters.Reproposals++
		n.proposer.getQueue(&request.Proposal).bytes += len(request.Command)
	}
	n.proposer.foreground.requests = slices.Insert(n.proposer.foreground.requests, 0, foreground...)
	n.proposer.background.requests = slices.Insert(n.proposer.background.requests, 0, background...)
}

// failRequests fails the requests whose deadline is at most limit, and returns their number.
func (p *proposer) failRequests(limit time.Duration) (count uint64) {
	failExpired := func(requests []request) (hasPending bool) {
		for i := range requests {
			if request := &requests[i]; request.done != nil && request.deadline <= limit {
				request.complete(Result{}, ErrUnavailable)
				count++
			}
			hasPending = hasPending || requests[i].done != nil
		}
		return hasPending
	}
	for _, queue := range []*requestQueue{&p.foreground, &p.background} {
		failExpired(queue.requests)
		queue.requests = slices.DeleteFunc(queue.requests, func(r request) bool { return r.done == nil })
		queue.bytes = 0
		for i := range queue.requests {
			queue.bytes += len(queue.requests[i].Command)
		}
	}
	// An expired batch keeps its share of the pipeline until its slot is decided.
	for _, batch := range p.unchosen {
		failExpired(batch.requests)
	}
	p.unapplied = slices.DeleteFunc(p.unapplied, func(batch proposedBatch) bool { return !failExpired(batch.requests) })
	return count
}
