package rpc

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/dial"
)

// maxCongestedWait bounds the time for which congestion postpones the hedge of a request that has been sent.
const maxCongestedWait = 4 * dial.MaxLinkDelay

// GetLink returns Dialer.Link, or nil for a nil or zero pool.
func (p *Pool) GetLink() *dial.Link {
	if p == nil || p.dialer.Load() == nil {
		return nil
	}
	return p.dialer.Load().Link
}

// GetLink returns the Dialer.Link of the client's pool.
func (c *Client) GetLink() *dial.Link { return c.pool.GetLink() }

// ReportDialError tells the link of a failed dial to the node that did not use this client.
func (c *Client) ReportDialError(err error) {
	if c.GetLink() != nil {
		c.pool.dialer.Load().probeAfterTimeout(c.pool.ctx, c.address, err)
	}
}

func (d *Dialer) probeAfterTimeout(ctx context.Context, address string, dialErr error) {
	if os.IsTimeout(dialErr) {
		d.Link.ProbeConnect(ctx, dial.Dialer{LocalAddr: d.LocalAddress, Control: d.Control}, address)
	}
}

// isDelayedByLink reports whether this host's link explains why a call has waited
// for current. A hedge to one of untried would then only add to the congestion.
func isDelayedByLink(current *Client, untried []*Client, waitedTime time.Duration) bool {
	link := current.GetLink()
	if link == nil {
		return false
	}
	silentTime, hasBacklog := current.inspectConnection()
	if waitedTime >= maxCongestedWait && !hasBacklog {
		return false
	}
	// Backlogs show a full link before the first estimate does.
	isCongested := silentTime < link.GetSharedDelay() || hasBacklog && !slices.ContainsFunc(untried, func(other *Client) bool {
		_, hasBacklog := other.inspectConnection()
		return !hasBacklog
	})
	return isCongested && !isDelayedByNode(current, untried, waitedTime)
}

// isDelayedByNode reports whether pings show that current, and not the link, delays a call.
func isDelayedByNode(current *Client, untried []*Client, waitedTime time.Duration) bool {
	if history := current.monitorPings(); history.silentRounds == 0 {
		// Pings share the call's connection, so prompt ones show that the call waits in the node.
		return history.promptRounds > minSilentRounds && waitedTime > minSilentRounds*pauseCheckInterval
	}
	hasPromptNode, isLinkFull := false, false
	for _, other := range untried {
		history := other.monitorPings()
		hasPromptNode = hasPromptNode || history.promptRounds >= minPromptRounds
		isLinkFull = isLinkFull || history.silentRounds == 0 && history.promptRounds == 0 && other.getSendState().HasBacklog
	}
	return current.IsSilentOnWorkingLink() && hasPromptNode && !isLinkFull
}

// getLinkCheckInterval returns how long a call may wait between two calls of isDelayedByLink.
func (c *Client) getLinkCheckInterval() time.Duration {
	if c.GetLink().GetSharedDelay() > 0 {
		return pauseCheckInterval
	}
	return maxHedgeDelay
}

// inspectConnection counts a dial in progress as a backlog.
func (c *Client) inspectConnection() (silentTime time.Duration, hasBacklog bool) {
	current := c.connection.Load()
	if current == nil || current.failure.Load() != nil {
		return 0, false
	}
	current.mutex.Lock()
	silentTime, socket := time.Duration(current.silentChecks)*checkInterval, current.sampler.Socket
	current.mutex.Unlock()
	return silentTime, socket == nil || dial.GetConnState(socket).HasBacklog
}
