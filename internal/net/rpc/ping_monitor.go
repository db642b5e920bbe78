package rpc

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/net/dial"
)

const (
	// maxPromptLatency is how long a prompt ping may take beyond the round trip of the empty link.
	maxPromptLatency = 50 * time.Millisecond
	// minSilentRounds outlasts one retransmission. The reference nodes are pinged from the second round.
	minSilentRounds = 5
	minPromptRounds = 3
	// Half of the reference nodes must be prompt, so two of them may have failed too.
	maxReferenceCount = 4
	// monitorLifetimeRounds is for how many rounds after its last use a pingMonitor runs.
	monitorLifetimeRounds = 4
)

// pingMonitor pings a node in rounds of pauseCheckInterval, while a caller doubts that the link's
// estimated delay explains a wait. It counts rounds, so a pause of this process proves nothing.
type pingMonitor struct {
	mutex sync.Mutex
	// remainingRounds is 0 while the monitor is stopped.
	remainingRounds int
	history         pingHistory
}

// pingHistory describes the latest consecutive rounds of one outcome.
type pingHistory struct {
	silentRounds, promptRounds int
	references                 []*Client
	hasFailed                  bool
	// stallRounds is the length of the last silence of at least minSilentRounds, which ended roundsSinceStall ago.
	stallRounds, roundsSinceStall int
}

// showsWorkingLink reports whether this node's pings rule out the link as the cause of another node's silentRounds.
// After a stall of both, TCP's exponential backoff can keep the other silent for as long again, and more.
func (h pingHistory) showsWorkingLink(silentRounds int) bool {
	return h.promptRounds >= minPromptRounds && h.silentRounds < minPromptRounds && h.roundsSinceStall >= min(silentRounds, 2*h.stallRounds)
}

// IsSilentOnWorkingLink reports whether the node has been silent while other nodes answered pings
// promptly. That overrides the estimates of a dial.Link. The caller must poll it about every 100 ms.
// If the caller names the alternatives that it would use instead, one of them must be prompt too.
func (c *Client) IsSilentOnWorkingLink(alternatives ...*Client) bool {
	history := c.monitorPings()
	if history.silentRounds == 0 {
		return false
	}
	hasAlternative := len(alternatives) == 0
	for _, alternative := range alternatives {
		hasAlternative = alternative.monitorPings().showsWorkingLink(history.silentRounds) || hasAlternative
	}
	if history.hasFailed {
		return hasAlternative
	}
	promptCount := 0
	for _, reference := range history.references {
		if reference.monitorPings().showsWorkingLink(history.silentRounds) {
			promptCount++
		}
	}
	if !hasAlternative || promptCount == 0 || 2*promptCount < len(history.references) {
		return false
	}
	c.pings.mutex.Lock()
	defer c.pings.mutex.Unlock()
	c.pings.history.hasFailed = c.pings.history.silentRounds >= minSilentRounds
	if c.pings.history.hasFailed {
		c.markUnresponsive()
	}
	return c.pings.history.hasFailed
}

// monitorPings starts the node's monitor or extends its lifetime, and returns its results.
func (c *Client) monitorPings() pingHistory {
	c.pings.mutex.Lock()
	defer c.pings.mutex.Unlock()
	if c.pings.remainingRounds == 0 {
		go c.runPingRounds()
	}
	c.pings.remainingRounds = monitorLifetimeRounds
	return c.pings.history
}

// runPingRounds has at most one ping in progress, so that it adds little to a long queue.
func (c *Client) runPingRounds() {
	type pingResult struct{ isAnswered, isPrompt bool }
	results, isPending := make(chan pingResult, 1), false
	for previous := c.getSendState(); ; {
		startTime, roundTrip := time.Now(), c.GetLink().GetBaseRoundTrip()
		if !isPending {
			isPending = true
			Ping.Start(c, new(Bytes), func(_ *Bytes, err error) {
				results <- pingResult{err == nil, err == nil && time.Since(startTime) < roundTrip+maxPromptLatency}
			})
		}
		if !async.Sleep(c.pool.ctx, max(pauseCheckInterval, roundTrip+maxPromptLatency)) {
			return
		}
		var result pingResult
		select {
		case result = <-results:
			isPending = false
		default:
		}
		// The ping may wait behind requests or replies that advance. Mere acknowledgments also come from a paused node.
		state := c.getSendState()
		isTransferring := state.ReceivedCount != previous.ReceivedCount && state.ReceivedCount != 0 ||
			state.AcknowledgedBytes != previous.AcknowledgedBytes && state.HasBacklog && previous.HasBacklog
		previous = state
		if !c.recordPingRound(result.isAnswered || isTransferring, result.isPrompt) {
			return
		}
	}
}

// recordPingRound returns false if the monitor has stopped.
func (c *Client) recordPingRound(isAlive, isPrompt bool) bool {
	c.pings.mutex.Lock()
	defer c.pings.mutex.Unlock()
	c.pings.remainingRounds--
	switch history := &c.pings.history; {
	case c.pings.remainingRounds == 0:
		*history = pingHistory{}
	case isAlive:
		next := pingHistory{stallRounds: history.stallRounds, roundsSinceStall: history.roundsSinceStall + history.silentRounds + 1}
		if history.silentRounds >= minSilentRounds {
			next = pingHistory{stallRounds: history.silentRounds}
		}
		if isPrompt {
			next.promptRounds = history.promptRounds + 1
		}
		*history = next
	default:
		if history.silentRounds%(2*minSilentRounds) == 0 { // The last references may have failed with the node.
			history.references = c.selectReferences()
		}
		history.silentRounds++
	}
	return c.pings.remainingRounds > 0
}

// selectReferences returns the other nodes of the pool that answered last, the responsive ones first.
func (c *Client) selectReferences() []*Client {
	var others []*Client
	answerTimes := map[*Client]int64{}
	for _, value := range c.pool.clients.Range {
		if other := value.(*Client); other.address != c.address {
			others, answerTimes[other] = append(others, other), -1
			if other.IsResponsive() {
				answerTimes[other] = other.answeredAt.Load()
			}
		}
	}
	slices.SortFunc(others, func(a, b *Client) int {
		return cmp.Or(cmp.Compare(answerTimes[b], answerTimes[a]), cmp.Compare(a.address, b.address))
	})
	return others[:min(len(others), maxReferenceCount)]
}

// getSendState returns the zero value while there is no connection.
func (c *Client) getSendState() dial.SendState {
	current := c.connection.Load()
	if current == nil {
		return dial.SendState{}
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return dial.GetConnState(current.sampler.Socket)
}
