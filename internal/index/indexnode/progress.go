package indexnode

import (
	"context"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// maxLag is how long a command may wait for the applier before the node refuses requests.
const maxLag = timeouts.Request / 2

// delivery is a command that the log has ordered.
type delivery struct {
	sequence uint64
	time     time.Time
	// result is final once sequence is applied. It stays nil if that preceded the delivery, or
	// followed it by more than timeouts.Request.
	result *schema.Result
}

// progress relates the applier's position to the log's.
type progress struct {
	mutex                              sync.Mutex
	deliveredSequence, appliedSequence uint64
	// overdueSequence is the highest sequence that is old, and has no entry in pending.
	overdueSequence uint64
	// pending has the unapplied deliveries whose proposers may still wait, in order.
	pending []*delivery
	// advanced is closed and replaced when appliedSequence rises.
	advanced chan struct{}
}

func newProgress(appliedSequence uint64) *progress {
	return &progress{appliedSequence: appliedSequence, advanced: make(chan struct{})}
}

func (p *progress) recordDelivery(sequence uint64, now time.Time) *delivery {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.pending) > 0 && now.Sub(p.pending[0].time) > timeouts.Request {
		p.overdueSequence = max(p.overdueSequence, p.popDelivery().sequence)
	}
	delivered := &delivery{sequence: sequence, time: now}
	if p.deliveredSequence = sequence; sequence > p.appliedSequence {
		p.pending = append(p.pending, delivered)
	}
	return delivered
}

func (p *progress) popDelivery() *delivery {
	oldest := p.pending[0]
	p.pending[0], p.pending = nil, p.pending[1:]
	return oldest
}

func (p *progress) recordSnapshot(sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deliveredSequence, p.overdueSequence = sequence, sequence
}

// recordResults takes the results of the commands that follow appliedSequence.
func (p *progress) recordResults(results []*schema.Result) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	firstSequence := p.appliedSequence + 1
	p.appliedSequence += uint64(len(results))
	for len(p.pending) > 0 && p.pending[0].sequence <= p.appliedSequence {
		delivered := p.popDelivery()
		delivered.result = results[delivered.sequence-firstSequence]
	}
	close(p.advanced)
	p.advanced = make(chan struct{})
}

func (p *progress) getSequences() (delivered, applied uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.deliveredSequence, p.appliedSequence
}

func (p *progress) isLagging(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.appliedSequence < p.overdueSequence || len(p.pending) > 0 && now.Sub(p.pending[0].time) > maxLag
}

func (p *progress) waitUntilApplied(ctx context.Context, sequence uint64) error {
	for {
		p.mutex.Lock()
		isApplied, advanced := sequence <= p.appliedSequence, p.advanced
		p.mutex.Unlock()
		if isApplied {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return errLagging
		}
	}
}
