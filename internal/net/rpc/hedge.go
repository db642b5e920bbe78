package rpc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
)

const (
	// probeInterval is how often an unresponsive node gets a duplicate of a call.
	probeInterval = 500 * time.Millisecond
	// overloadLifetime is how long a node that answered Overloaded gets no call that another one refused.
	overloadLifetime = time.Second
	// refusalTimeout is how long the refusals of a majority wait for the attempts that are still running.
	refusalTimeout = 500 * time.Millisecond
)

var processStart = time.Now()

// IsResponsive reports whether the node answered its latest hedged call in time.
func (c *Client) IsResponsive() bool { return c.probeAt.Load() == 0 }

func (c *Client) markUnresponsive() {
	c.probeAt.CompareAndSwap(0, int64(time.Since(processStart)+probeInterval))
}

// recordAnswer stores at most once a millisecond, because every call reads the same cache line.
func (c *Client) recordAnswer(now time.Duration) {
	if now-time.Duration(c.answeredAt.Load()) >= time.Millisecond {
		c.answeredAt.Store(int64(now))
	}
}

func (c *Client) isSilentFor(duration time.Duration) bool {
	return time.Since(processStart)-time.Duration(c.answeredAt.Load()) >= duration
}

func (c *Client) isOverloaded() bool {
	return time.Since(processStart) < time.Duration(c.overloadedUntil.Load())
}

// claimProbe returns true for one caller in each probeInterval.
func (c *Client) claimProbe() bool {
	due, now := c.probeAt.Load(), time.Since(processStart)
	return due != 0 && int64(now) >= due && c.probeAt.CompareAndSwap(due, int64(now+probeInterval))
}

// Probe pings the node, and records whether it answers within timeout.
func (c *Client) Probe(ctx context.Context, timeout time.Duration) error {
	pingCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := Ping.Call(pingCtx, c, new(Bytes))
	if err == nil {
		c.probeAt.Store(0)
	} else if ctx.Err() == nil {
		c.markUnresponsive()
	}
	return err
}

// OrderByResponsiveness returns clients with the unresponsive ones last, for
// callers that cannot hedge. It probes those in the background.
func OrderByResponsiveness(clients []*Client) []*Client {
	var responsive, unresponsive []*Client
	for _, client := range clients {
		if client.IsResponsive() {
			responsive = append(responsive, client)
			continue
		}
		unresponsive = append(unresponsive, client)
		if client.claimProbe() {
			go func() { _ = client.Probe(client.pool.ctx, maxHedgeDelay) }() // Probe records the outcome.
		}
	}
	return append(responsive, unresponsive...)
}

// orderAttempts moves unresponsive nodes to the end. If the preferred node is due
// for a probe, it stays first, and initialCount includes its substitute.
func orderAttempts(clients []*Client) (ordered []*Client, initialCount int) {
	if !slices.ContainsFunc(clients, func(c *Client) bool { return !c.IsResponsive() }) {
		return clients, 1
	}
	var unresponsive []*Client
	initialCount = 1
	for _, client := range clients {
		switch {
		case client.IsResponsive():
			ordered = append(ordered, client)
		case len(ordered) == 0 && client.claimProbe():
			ordered, initialCount = append(ordered, client), min(2, len(clients))
		default:
			unresponsive = append(unresponsive, client)
		}
	}
	return append(ordered, unresponsive...), initialCount
}

// ErrHedged is wrapped by a NoSpace, TooLarge or Unauthenticated of CallHedged that speaks for only one of several attempts.
var ErrHedged = errors.New("the call was also sent to another node")

// IsDialError reports whether err includes a failure to connect.
func IsDialError(err error) bool {
	failure, found := errors.AsType[*net.OpError](err)
	return found && failure.Op == "dial"
}

// isOutcomeUnknown reports whether a call that failed with err may have taken effect.
func isOutcomeUnknown(err error) bool {
	code := CodeOf(err)
	return code == Sealed || (code == Unavailable || code == Internal) && !IsDialError(err)
}

// KeepOverload returns the error of the latest node. Of a failed dial and another node's Overloaded,
// in either order, the result wraps both, and has the code Overloaded.
func KeepOverload(previous, latest error) error {
	switch {
	case IsDialError(latest) && CodeOf(previous) == Overloaded:
		return fmt.Errorf("%w (another node: %w)", previous, latest)
	case IsDialError(previous) && CodeOf(latest) == Overloaded:
		return fmt.Errorf("%w (another node: %w)", latest, previous)
	}
	return latest
}

// CallHedged calls the first responsive client, then the next whenever the
// hedger allows it or a call fails with a node-specific code. It returns
// the first other outcome, or an error once every client has failed. After
// Misdirected the list is stale, so it waits only briefly for the rest. After Overloaded it
// skips the nodes that are overloaded too, so that a refusal does not multiply the load. A node that missed
// a key rotation refuses valid tokens, so Unauthenticated is the result only if half of the nodes report it.
// The procedure must be safe to execute more than once.
func (p Procedure[Request, Response]) CallHedged(
	ctx context.Context, hedger *Hedger, clients []*Client, request *Request,
) (*Response, error) {
	if len(clients) == 0 {
		return nil, Errorf(Unavailable, "call %s: no node is known", p.name)
	}
	defer stagetrace.StartSpan(ctx, stagetrace.Call).End()
	type attempt struct {
		response *Response
		err      error
		index    int
		latency  time.Duration
	}
	clients, initialCount := orderAttempts(clients)
	nodeCount := len(clients)
	attempts := make(chan attempt, len(clients))
	delay := hedger.Delay()
	timer := time.NewTimer(hedger.getSilenceDelay(delay))
	defer timer.Stop()

	var startedCount, failedCount, refusalCount int
	var lastStartTime time.Time
	startNext := func() {
		index, startTime := startedCount, time.Now()
		startedCount, lastStartTime = index+1, startTime
		client := clients[index]
		p.Start(client, request, func(response *Response, err error) {
			latency := time.Since(startTime)
			switch CodeOf(err) {
			case 0:
				client.recordAnswer(startTime.Sub(processStart) + latency)
				if latency <= delay && !client.IsResponsive() {
					client.probeAt.Store(0)
				}
			case Unavailable:
				client.markUnresponsive()
			case Overloaded:
				client.overloadedUntil.Store(int64(time.Since(processStart) + overloadLifetime))
			}
			attempts <- attempt{response, err, index, latency}
		})
	}
	for range initialCount {
		startNext()
	}
	isHedged, hasPinged := false, false
	defer func() {
		if isHedged {
			hedger.hedgeCount.Add(-1)
		}
	}()
	var lastError, refusal error
	hasUnknownOutcome := false
	isRefused := func() bool { return 2*refusalCount > nodeCount }
	describeRefusal := func() error {
		if hasUnknownOutcome || failedCount < startedCount {
			return fmt.Errorf("%w (%w)", refusal, ErrHedged)
		}
		return refusal
	}
	for failedCount < len(clients) {
		select {
		case result := <-attempts:
			if result.err == nil {
				// Only the winner is a sample. The late replies of a node that returns
				// would lengthen the delay just when that node may fail again.
				hedger.observe(min(result.latency, 2*delay))
			}
			if CodeOf(result.err) == Unauthenticated {
				failedCount++
				refusal, refusalCount = result.err, refusalCount+1
				break
			}
			if !CodeOf(result.err).IsNodeSpecific() {
				if result.index >= initialCount {
					if clients[0].isSilentFor(delay/2 + result.latency) {
						hedger.addDebt(-hedgeCost)
					}
					for _, overtaken := range clients[:result.index] {
						overtaken.markUnresponsive()
					}
				}
				if CodeOf(result.err) == TooLarge {
					// Another node can have a higher limit, so the attempts that are still running decide.
					for ; failedCount+1 < startedCount; failedCount++ {
						select {
						case other := <-attempts:
							if other.err == nil {
								return other.response, nil
							}
							hasUnknownOutcome = hasUnknownOutcome || isOutcomeUnknown(other.err)
						case <-ctx.Done():
							hasUnknownOutcome = true
						}
					}
				}
				if code := CodeOf(result.err); code == NoSpace && startedCount > 1 || code == TooLarge && hasUnknownOutcome {
					return nil, fmt.Errorf("%w (%w)", result.err, ErrHedged)
				}
				return result.response, result.err
			}
			failedCount++
			hasUnknownOutcome = hasUnknownOutcome || isOutcomeUnknown(result.err)
			// A stale location is reported in preference to a transient failure, and any such failure to a failed dial.
			if code := CodeOf(lastError); code != Misdirected && (code != Unavailable || !IsDialError(result.err)) {
				lastError = KeepOverload(lastError, result.err)
			}
			if CodeOf(result.err) == Overloaded {
				untried := slices.DeleteFunc(slices.Clone(clients[startedCount:]), (*Client).isOverloaded)
				clients = slices.Concat(clients[:startedCount], untried)
			}
		case <-timer.C:
			if isRefused() {
				return nil, describeRefusal()
			}
			if startedCount == len(clients) {
				if CodeOf(lastError) == Misdirected {
					return nil, lastError
				}
				continue
			}
			if waitedTime := time.Since(lastStartTime); isDelayedByLink(clients[startedCount-1], clients[startedCount:], waitedTime) {
				timer.Reset(min(waitedTime, clients[0].getLinkCheckInterval()))
				continue
			}
			if isHedged {
				break // These calls are what finds a working node behind two silent ones.
			}
			current, waitedTime := clients[startedCount-1], time.Since(lastStartTime)
			isSilentInOverload := hedger.isOverloadDelay(delay) && current.isSilentFor(pauseCheckInterval)
			if isSilentInOverload && !hasPinged {
				hasPinged = true
				current.pause.startPing(current)
			}
			var wait time.Duration
			switch {
			case isSilentInOverload && current.pause.isPingOverdue() && hedger.allowsHedge(current, clients[startedCount:], pauseCheckInterval):
				current.markUnresponsive()
			case waitedTime < delay && hedger.isOverloadDelay(delay):
				wait = min(delay-waitedTime, pauseCheckInterval)
			case waitedTime < delay && !current.isSilentFor(waitedTime/2):
				wait = delay - waitedTime
			default:
				wait = hedger.getPostponement(current, clients[startedCount:], waitedTime)
			}
			if wait > 0 {
				timer.Reset(wait)
				continue
			}
			isHedged = true
			hedger.hedgeCount.Add(1)
			hedger.addDebt(hedgeCost)
		case <-ctx.Done():
			if isRefused() {
				return nil, describeRefusal()
			}
			if lastError != nil {
				return nil, Errorf(Unavailable, "call %s: %w (last error: %v)", p.name, ctx.Err(), lastError)
			}
			return nil, Errorf(Unavailable, "call %s: %w", p.name, ctx.Err())
		}
		if isRefused() {
			if failedCount == startedCount {
				break
			}
			timer.Reset(refusalTimeout)
			continue
		}
		if startedCount < len(clients) {
			startNext()
			timer.Reset(delay)
		}
		if startedCount == len(clients) && CodeOf(lastError) == Misdirected {
			timer.Reset(maxHedgeDelay)
		}
	}
	switch {
	case 2*refusalCount >= nodeCount:
		return nil, describeRefusal()
	case refusal != nil:
		return nil, fmt.Errorf("%w (another node: %s)", lastError, refusal.Error())
	}
	return nil, lastError
}

// Group is a set of interchangeable nodes. Each group prefers them in an order of
// its own, which spreads processes, and a failed node's load, over the others.
type Group struct {
	pool    *Pool
	clients atomic.Pointer[[]*Client]
	hedgers sync.Map // Procedure number to *Hedger.
}

// NewGroup returns the group of the nodes at addresses.
func NewGroup(pool *Pool, addresses []string) *Group {
	group := &Group{pool: pool}
	group.clients.Store(new([]*Client))
	group.SetAddresses(addresses)
	return group
}

// Clients returns the members in order of preference. The caller must not modify the slice.
func (g *Group) Clients() []*Client { return *g.clients.Load() }

// Pool returns the pool of the members.
func (g *Group) Pool() *Pool { return g.pool }

// ListAddresses returns the addresses of the members.
func (g *Group) ListAddresses() (addresses []string) {
	for _, client := range g.Clients() {
		addresses = append(addresses, client.address)
	}
	return addresses
}

// SetAddresses replaces the members, unless addresses is empty or names the present ones.
func (g *Group) SetAddresses(addresses []string) {
	current := g.Clients()
	clients := make([]*Client, len(addresses))
	changed := len(clients) != len(current)
	for index, address := range addresses {
		clients[index] = g.pool.Client(address)
		changed = changed || !slices.Contains(current, clients[index])
	}
	if changed && len(clients) > 0 {
		rand.Shuffle(len(clients), func(i, j int) { clients[i], clients[j] = clients[j], clients[i] })
		g.clients.Store(&clients)
	}
}

// Rotate makes the preferred member the last.
func (g *Group) Rotate() {
	if current := g.clients.Load(); len(*current) > 1 {
		g.clients.CompareAndSwap(current, new(slices.Concat((*current)[1:], (*current)[:1])))
	}
}

// CallAny is CallHedged on the members of group.
func (p Procedure[Request, Response]) CallAny(ctx context.Context, group *Group, request *Request) (*Response, error) {
	hedger, found := group.hedgers.Load(p.number)
	if !found {
		hedger, _ = group.hedgers.LoadOrStore(p.number, new(Hedger))
	}
	return p.CallHedged(ctx, hedger.(*Hedger), group.Clients(), request)
}
