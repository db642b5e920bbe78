package simulator

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The methods in this file are the blocking calls of a request handler, in
// continuation style. A continuation runs a little later, like a goroutine that
// has been woken, and only if the call succeeded and the process is still alive.

const maxWakeUpDelay = 100 * time.Microsecond

func (p *process) continueWith(continuation func()) {
	p.scheduleInput(p.drawBelow(maxWakeUpDelay), continuation)
}

// watchMinority returns a function to call with the outcome of a request that
// starts now. It fails the run if the request succeeded although only a minority
// could take part in it all along.
func (p *process) watchMinority(request string, participantCount int) func(err error) {
	cutVersion := p.network.cutVersion
	return func(err error) {
		if participantCount >= p.getMajority() || cutVersion != p.network.cutVersion {
			return
		}
		if err == nil {
			p.failf("minority: node %d completed a %s with %d of %d nodes", p.index, request, participantCount, p.nodeCount)
		}
		p.counters["requests refused by a minority"]++
	}
}

// propose commits body. validate is nil for an ordered command.
func (p *process) propose(body metadata.Body, validate func() error, continuation func(replog.Result)) {
	proposal := metadata.NewProposal(body)
	if validate != nil {
		proposal.Validate = func() ([]byte, error) { return nil, validate() }
	}
	p.submit(proposal, continuation)
}

func (p *process) submit(proposal replog.Proposal, continuation func(replog.Result)) {
	checkMinority := p.watchMinority("proposal", p.network.countReachableNodes(p.index))
	p.node.Propose(proposal, func(result replog.Result, err error) {
		if p.trace != nil {
			p.logf("node %d: proposal %x: slot %d, error %v", p.index, proposal.Command, result.Slot, err)
		}
		checkMinority(err)
		if err == nil {
			p.oracle.checkAcknowledged(p.index, result.Slot, proposal)
			p.continueWith(func() { continuation(result) })
		}
	})
}

// read runs a read round, and waits for the pending commands that touch keys.
func (p *process) read(keys []uint64, continuation func(*replog.ReadRound)) {
	checkMinority := p.watchMinority("read round", p.network.countRoundTripPeers(p.index))
	p.node.Read(func(round *replog.ReadRound, err error) {
		checkMinority(err)
		if err != nil {
			return
		}
		slots := round.ListConflictSlots(keys...)
		if len(slots) > 0 {
			p.counters["reads that waited for a conflict"]++
		}
		p.continueWith(func() { p.waitForSlots(slots, func() { continuation(round) }) })
	})
}

func (p *process) waitForSlots(slots []uint64, continuation func()) {
	p.node.WaitSlots(slots, func(err error) {
		if err == nil {
			p.continueWith(continuation)
		}
	})
}
