package replog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// announcementInterval is the period at which a node sends its position to its peers.
const announcementInterval = time.Second

// ErrForeignHistory reports a position of another incarnation of the cluster.
var ErrForeignHistory = rpc.Errorf(rpc.Unavailable, "the history is that of another bootstrap of the cluster")

// HistoryCheck asks whether the log has all that another process has seen of it.
type HistoryCheck struct {
	// Witness names that process in the reason for a halt.
	Witness   string
	Positions []*history.Position
}

type pendingCheck struct {
	HistoryCheck
	done     func(error)
	deadline time.Duration
	// proofIndex is 0 until a read round has ended. It then covers every batch that was chosen before
	// the check, so a position that is still ahead at that index is lost.
	proofIndex uint64
}

// comparisons is what a node knows about the agreement of its history with that of other processes.
type comparisons struct {
	pending []*pendingCheck
	peers   []peerComparison
	// A node may start on one side of a divergence, so its reads are held until a majority agrees with it.
	isVerified bool
	heldReads  []readRequest
	// wasConfirmed is set by Confirm, here or at a peer. isConfirmed is set unless that has lapsed.
	wasConfirmed, isConfirmed bool
	confirmationTime          time.Duration
	nextAnnouncementTime      time.Duration
}

type peerComparison struct {
	isPending, agrees, isHalted bool
	// wasConfirmed is that of the peer, unless it has been silent for confirmationTimeout since it said so.
	wasConfirmed bool
	// hasCurrentAgreement is agrees for a position that the peer sent after silenceEndTime.
	hasCurrentAgreement         bool
	contactTime, silenceEndTime time.Duration
	receivedNonce               uint64
}

func (c *comparisons) countPeers(matches func(peerComparison) bool) (peerCount int) {
	for _, peer := range c.peers {
		if matches(peer) {
			peerCount++
		}
	}
	return peerCount
}

// CheckHistory calls done with nil once the applied prefix includes the positions of check. If the
// log lacks one, the node halts. For another incarnation, it fails with ErrForeignHistory.
func (n *Node) CheckHistory(check HistoryCheck, done func(error)) {
	pending := &pendingCheck{HistoryCheck: check, done: done, deadline: n.now + RequestTimeout}
	if n.finishCheck(pending) {
		return
	}
	if n.isFarBehind() {
		done(errFarBehind)
		return
	}
	if len(n.comparisons.pending) >= maxQueueLength {
		done(ErrOverloaded)
		return
	}
	n.comparisons.pending = append(n.comparisons.pending, pending)
	n.reader.queue = append(n.reader.queue, readRequest{deadline: pending.deadline, done: func(round *ReadRound, err error) {
		if err == nil {
			// The round omits the batches that were applied ahead of the prefix.
			pending.proofIndex = max(round.HighestSlot, n.highestChosenSlot, n.appliedIndex)
		}
	}})
}

// finishCheck calls check.done if the outcome is known.
func (n *Node) finishCheck(check *pendingCheck) (isFinished bool) {
	switch relation := n.chain.Compare(check.Positions...); {
	case n.haltReason != nil:
		check.done(n.haltReason)
	case relation <= history.Replaced:
		check.done(nil)
	case relation == history.Foreign:
		check.done(ErrForeignHistory)
	case relation == history.Diverged || check.proofIndex != 0 && check.proofIndex <= n.appliedIndex:
		n.Halt(fmt.Sprintf("%s has seen commands that this node's log lacks, so %s disks were restored from a copy or lost synced writes", check.Witness, n.config.Service.Name))
		check.done(n.haltReason)
	case n.isMajorityHalted():
		check.done(n.newMajorityHaltError())
	default:
		return false
	}
	return true
}

// advanceComparisons finishes the checks and releases the reads that it can.
func (n *Node) advanceComparisons() {
	c := &n.comparisons
	c.pending = slices.DeleteFunc(c.pending, n.finishCheck)
	n.updateConfirmation()
	if c.isVerified {
		return
	}
	agreeingCount := 1 + c.countPeers(func(peer peerComparison) bool { return peer.agrees })
	if agreeingCount > n.config.NodeCount/2 || !n.keepsHistory() {
		c.isVerified = true
		n.reader.queue, c.heldReads = append(c.heldReads, n.reader.queue...), nil
	}
}

// announceHistory sends the node's position to its peers if that is due, and returns when it is due next.
func (n *Node) announceHistory() time.Duration {
	c := &n.comparisons
	if !n.keepsHistory() {
		return never
	}
	if n.now >= c.nextAnnouncementTime {
		kind, interval := TransferMessage_POSITION, announcementInterval
		if n.haltReason == nil && (!c.isVerified || !c.isConfirmed) {
			kind, interval = TransferMessage_POSITION_EXCHANGE, n.config.Limits.RevocationTimeout
		}
		c.nextAnnouncementTime = n.now + interval
		for peer := range n.config.NodeCount {
			if peer != n.config.NodeIndex {
				n.sendPosition(peer, kind)
			}
		}
	}
	return c.nextAnnouncementTime
}

func (n *Node) sendPosition(peer int, kind TransferMessage_Kind) {
	n.driver.SendTransfer(peer, &TransferMessage{
		Kind: kind, Position: n.chain.GetPosition(), IsConfirmed: n.comparisons.isConfirmed && n.haltReason == nil, IsHalted: n.haltReason != nil,
		WasConfirmed: n.comparisons.wasConfirmed && n.haltReason == nil,
		Nonce:        n.getNonce(n.comparisons.peers[peer]), EchoedNonce: n.comparisons.peers[peer].receivedNonce,
	})
}

func (n *Node) receivePosition(peer int, message *TransferMessage) {
	if !n.hasFlushed {
		return // The history lacks the write-ahead log.
	}
	n.recordContact(peer)
	comparison, wasConfirmed := &n.comparisons.peers[peer], message.WasConfirmed || message.IsConfirmed
	comparison.wasConfirmed, comparison.receivedNonce = comparison.wasConfirmed && wasConfirmed, message.Nonce
	n.updateConfirmation()
	if message.Kind == TransferMessage_POSITION_EXCHANGE {
		n.sendPosition(peer, TransferMessage_POSITION)
	}
	comparison.isHalted = message.IsHalted
	// A peer from before a recovery has no vote until it has replaced its state.
	if comparison.isPending || message.Position.GetRecoveryCount() < n.chain.GetPosition().GetRecoveryCount() {
		return
	}
	comparison.isPending = true
	witness := fmt.Sprintf("%s node %d", n.config.Service.Name, peer)
	n.CheckHistory(HistoryCheck{witness, []*history.Position{message.Position}}, func(err error) {
		comparison.isPending, comparison.agrees = false, comparison.agrees || err == nil
		if errors.Is(err, ErrForeignHistory) {
			n.Halt(witness + " has the log of another bootstrap of the cluster")
		} else if err == nil && n.isCurrent(*comparison, message) {
			comparison.wasConfirmed, comparison.hasCurrentAgreement = wasConfirmed, true
			if message.IsConfirmed && !n.comparisons.wasConfirmed {
				n.Confirm()
			}
		}
	})
}

// failRequests fails the requests whose deadline is at most limit.
func (c *comparisons) failRequests(limit time.Duration) {
	for ; len(c.heldReads) > 0 && c.heldReads[0].deadline <= limit; c.heldReads = c.heldReads[1:] {
		c.heldReads[0].done(nil, ErrUnavailable)
	}
	for ; len(c.pending) > 0 && c.pending[0].deadline <= limit; c.pending = c.pending[1:] {
		c.pending[0].done(ErrUnavailable)
	}
}

func (c *comparisons) hasRequests() bool { return len(c.heldReads)+len(c.pending) > 0 }
