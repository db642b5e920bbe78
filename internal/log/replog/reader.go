package replog

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// maxActiveRounds is the number of concurrent read rounds. The second spares a request the rest of
// a round that started before it. More would add messages and save little.
const maxActiveRounds = 2

type readRequest struct {
	done     func(*ReadRound, error)
	deadline time.Duration
}

type activeRound struct {
	id       consensus.ReadID
	requests []readRequest
	result   *ReadRound // nil until a majority has replied
	barrier  uint64     // result is valid only once this index is applied
}

// waitRequest waits until index is applied with all below it, or until each of slots is applied.
type waitRequest struct {
	index    uint64
	slots    []uint64
	done     func(error)
	deadline time.Duration
}

// reader holds the requests that wait for a read round or for an applied index.
type reader struct {
	queue  []readRequest // the requests of the next round
	rounds []activeRound
	waits  []waitRequest
}

func (r *reader) hasRequests() bool { return len(r.queue)+len(r.rounds)+len(r.waits) > 0 }

// Read calls done with a read round that starts after this call.
func (n *Node) Read(done func(*ReadRound, error)) {
	switch err := n.checkHalt(); {
	case err != nil:
		done(nil, err)
	case n.isFarBehind():
		done(nil, errFarBehind)
	case len(n.reader.queue)+len(n.comparisons.heldReads) >= maxQueueLength:
		n.counters.Rejections++
		done(nil, ErrOverloaded)
	case !n.comparisons.isVerified:
		n.comparisons.heldReads = append(n.comparisons.heldReads, readRequest{done, n.now + RequestTimeout})
	default:
		n.reader.queue = append(n.reader.queue, readRequest{done, n.now + RequestTimeout})
	}
}

// Wait calls done once all slots up to index are applied.
func (n *Node) Wait(index uint64, done func(error)) { n.addWait(waitRequest{index: index, done: done}) }

// WaitSlots calls done once each of slots is applied.
func (n *Node) WaitSlots(slots []uint64, done func(error)) {
	n.addWait(waitRequest{index: findHighestSlot(slots), slots: slots, done: done})
}

func (n *Node) addWait(wait waitRequest) {
	switch {
	case n.haltReason != nil:
		wait.done(n.haltReason)
	case wait.index <= n.appliedIndex:
		wait.done(nil)
	case len(n.reader.waits) >= maxQueueLength:
		n.counters.Rejections++
		wait.done(ErrOverloaded)
	default:
		wait.deadline = n.now + RequestTimeout
		n.reader.waits = append(n.reader.waits, wait)
	}
}

// isWaitOver may be called only when all of the core's output has been applied.
func (n *Node) isWaitOver(wait *waitRequest) bool {
	if wait.index <= n.appliedIndex {
		return true
	}
	// The last slots are applied last, so a wait that is not over usually costs one check.
	for _, slot := range slices.Backward(wait.slots) {
		if !n.core.IsApplied(consensus.Slot(slot)) {
			return false
		}
	}
	return wait.slots != nil
}

// startReadRound reports whether it started a round for the queued requests.
func (n *Node) startReadRound() bool {
	r := &n.reader
	if len(r.queue) == 0 || len(r.rounds) >= maxActiveRounds {
		return false
	}
	r.rounds = append(r.rounds, activeRound{id: n.core.StartRead(), requests: r.queue})
	r.queue = make([]readRequest, 0, len(r.queue))
	n.counters.ReadRounds++
	return true
}

func (n *Node) recordReadResult(result consensus.ReadResult) {
	for i := range n.reader.rounds {
		if round := &n.reader.rounds[i]; round.id == result.ID {
			round.result, round.barrier = newReadRound(result.Pending), uint64(result.Barrier)
		}
	}
}

// completeReads completes the rounds and the waits that the applied index allows.
func (n *Node) completeReads() {
	r := &n.reader
	r.rounds = slices.DeleteFunc(r.rounds, func(round activeRound) bool {
		if round.result == nil || round.barrier > n.appliedIndex {
			return false
		}
		for _, request := range round.requests {
			request.done(round.result, nil)
		}
		return true
	})
	r.waits = slices.DeleteFunc(r.waits, func(wait waitRequest) bool {
		isOver := n.isWaitOver(&wait)
		if isOver {
			wait.done(nil)
		}
		return isOver
	})
}

// failRequests fails the requests whose deadline is at most limit, and returns their number.
func (r *reader) failRequests(limit time.Duration, core *consensus.Core) (count uint64) {
	failExpired := func(requests []readRequest) []readRequest {
		for ; len(requests) > 0 && requests[0].deadline <= limit; count++ {
			requests[0].done(nil, ErrUnavailable)
			requests = requests[1:]
		}
		return requests
	}
	for i := range r.rounds {
		round := &r.rounds[i]
		if round.requests = failExpired(round.requests); len(round.requests) == 0 {
			core.CancelRead(round.id)
		}
	}
	r.rounds = slices.DeleteFunc(r.rounds, func(round activeRound) bool { return len(round.requests) == 0 })
	r.queue = failExpired(r.queue)
	for ; len(r.waits) > 0 && r.waits[0].deadline <= limit; count++ {
		r.waits[0].done(ErrUnavailable)
		r.waits = r.waits[1:]
	}
	return count
}
