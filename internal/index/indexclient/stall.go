package indexclient

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// stallTimeout is the time without an answer after which the index counts as failing. The failure of a node takes less.
const stallTimeout = timeouts.Request

var errStalled = rpc.Errorf(rpc.Unavailable, "the name index does not answer, and the requests that wait for it would fill the memory limit")

// WatchMemory must precede all calls. While the index does not answer and one of budgets has used bufferpool.ShareFailing,
// only the oldest call waits for it, so that requests which do not need the index keep their memory.
func (c *Client) WatchMemory(budgets ...*bufferpool.Budget) {
	c.queryGuard.budgets, c.operationGuard.budgets = budgets, budgets
}

// stallGuard ends the calls that wait for a failing index while memory is short. Without budgets it does nothing.
type stallGuard struct {
	budgets []*bufferpool.Budget

	mutex sync.Mutex
	// waiters has a context.CancelCauseFunc for each call, oldest first.
	waiters list.List
	// silenceStart is zero while no call has waited since the last answer.
	silenceStart time.Time
	// lastEndTime is when the last call ended.
	lastEndTime time.Time
}

// runCall returns the result of call, or errStalled. Each new call checks the memory, since only new requests use more.
func (g *stallGuard) runCall(ctx context.Context, call func(context.Context) error) error {
	if len(g.budgets) == 0 {
		return call(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	waiter := g.addWaiter(cancel)
	if waiter == nil {
		return errStalled
	}
	err := call(ctx)
	g.removeWaiter(waiter, err == nil || ctx.Err() == nil && !rpc.CodeOf(err).IsNodeSpecific())
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return errStalled
	}
	return err
}

// addWaiter returns nil if the call is refused.
func (g *stallGuard) addWaiter(cancel context.CancelCauseFunc) *list.Element {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if g.waiters.Len() == 0 {
		if g.silenceStart.IsZero() || now.Sub(g.lastEndTime) > stallTimeout {
			g.silenceStart = now
		}
	} else if now.Sub(g.silenceStart) >= stallTimeout && slices.ContainsFunc(g.budgets, isLowOnMemory) {
		for g.waiters.Len() > 1 {
			g.waiters.Remove(g.waiters.Back()).(context.CancelCauseFunc)(errStalled)
		}
		return nil
	}
	return g.waiters.PushBack(cancel)
}

func isLowOnMemory(budget *bufferpool.Budget) bool { return !budget.HasRoom(bufferpool.ShareFailing) }

func (g *stallGuard) removeWaiter(waiter *list.Element, isAnswered bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.waiters.Remove(waiter)
	if g.lastEndTime = time.Now(); isAnswered && g.waiters.Len() == 0 {
		g.silenceStart = time.Time{}
	} else if isAnswered {
		g.silenceStart = g.lastEndTime
	}
}
