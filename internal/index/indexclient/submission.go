package indexclient

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// attemptTimeout covers a node's waits for slow disks.
const attemptTimeout = 4 * timeouts.Promised

var errAttemptPending = rpc.Errorf(rpc.Unavailable, "no index node has completed the command within %v", timeouts.Promised)

// submission has the attempts of one command. They overlap, so a silent node delays the next attempt by
// only timeouts.Promised, and yet a slower commit succeeds. It is not safe for concurrent use.
type submission struct {
	transport Transport
	command   *schema.Command
	ctx       context.Context
	cancel    context.CancelFunc
	calls     sync.WaitGroup
	outcomes  chan attemptOutcome

	attemptCount int
	// earlierErr is the last error of an attempt that a later one had followed.
	earlierErr error
	// resultStartTime is the start of the attempt whose outcome runAttempt has last returned.
	resultStartTime time.Time
}

type attemptOutcome struct {
	number    int
	startTime time.Time
	result    *schema.Result
	err       error
}

// newSubmission sends nothing. The caller must call cancelAttempts.
func (c *Client) newSubmission(ctx context.Context, command *schema.Command) *submission {
	s := &submission{transport: c.transport, command: command, outcomes: make(chan attemptOutcome)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

func (s *submission) cancelAttempts() {
	s.cancel()
	s.calls.Wait()
}

// runAttempt sends the command again, and returns the result of any attempt or the error of this one, within timeouts.Promised.
func (s *submission) runAttempt() (*schema.Result, error) {
	s.attemptCount++
	own := attemptOutcome{number: s.attemptCount, startTime: time.Now()}
	s.calls.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, attemptTimeout)
		defer cancel()
		own.result, own.err = s.transport.SubmitCommand(ctx, s.command)
		select {
		case s.outcomes <- own:
		case <-s.ctx.Done():
		}
	})
	for timeout := time.After(timeouts.Promised); ; {
		select {
		case outcome := <-s.outcomes:
			if outcome.err == nil || outcome.number == s.attemptCount {
				s.resultStartTime = outcome.startTime
				return outcome.result, outcome.err
			}
			if rpc.CodeOf(outcome.err).IsNodeSpecific() {
				s.earlierErr = outcome.err
			}
		case <-timeout:
			return nil, cmp.Or(s.earlierErr, errAttemptPending)
		case <-s.ctx.Done():
			return nil, errStopped
		}
	}
}
