package replog

import (
	"encoding/binary"
	"time"
)

// A confirmation holds while a majority consists of processes that have had one. Their memory has every chosen batch,
// whatever happens to disks. Any other majority has a restarted node, whose disk may be a copy that lacks what
// it chose with the absent nodes. The confirmation then lapses, until the application confirms the history again.

// confirmationTimeout is the silence after which a peer may have restarted. It exceeds announcementInterval.
const confirmationTimeout = 1500 * time.Millisecond

// Confirm records that the application has found the history complete. Restarted nodes whose history includes
// this one's take that over, for which they have confirmationTimeout.
func (n *Node) Confirm() {
	if c := &n.comparisons; !c.isConfirmed {
		c.wasConfirmed, c.isConfirmed, c.confirmationTime, c.nextAnnouncementTime = true, true, n.now, n.now
	}
}

func (n *Node) isSilent(peer peerComparison) bool {
	return n.now-peer.contactTime >= confirmationTimeout
}

func (n *Node) recordContact(index int) {
	peer := &n.comparisons.peers[index]
	if n.isSilent(*peer) {
		peer.wasConfirmed, peer.hasCurrentAgreement, peer.silenceEndTime = false, false, n.now
		n.comparisons.nextAnnouncementTime = n.now
	}
	peer.contactTime = n.now
}

// getNonce returns TransferMessage.Nonce for peer, which is never 0.
func (n *Node) getNonce(peer peerComparison) uint64 {
	return (binary.LittleEndian.Uint64(n.config.Process[:]) + uint64(peer.silenceEndTime)) | 1
}

// isCurrent reports whether peer sent message after its last silence. Any other message may have waited
// in a buffer during a pause or a partition, and its sender may have stopped since.
func (n *Node) isCurrent(peer peerComparison, message *TransferMessage) bool {
	return !n.isSilent(peer) && (message.Nonce == 0 || message.EchoedNonce == n.getNonce(peer))
}

func (n *Node) updateConfirmation() {
	c := &n.comparisons
	if !n.keepsHistory() {
		c.confirmationTime = n.now // The peers send no positions yet.
	}
	confirmedCount := 1 + c.countPeers(func(peer peerComparison) bool { return peer.wasConfirmed && !n.isSilent(peer) })
	isConfirmed := c.wasConfirmed && (confirmedCount > n.config.NodeCount/2 || n.now-c.confirmationTime < confirmationTimeout)
	if isConfirmed != c.isConfirmed {
		c.isConfirmed, c.nextAnnouncementTime = isConfirmed, n.now
	}
}

// doAllPeersAgree reports whether every peer is in contact, and has presented a position that the history contains.
func (n *Node) doAllPeersAgree() bool {
	return n.comparisons.countPeers(func(peer peerComparison) bool {
		return (peer.hasCurrentAgreement || !n.keepsHistory()) && peer.contactTime > 0 && !n.isSilent(peer)
	}) == n.config.NodeCount-1
}

// haveAllNodesJoined reports whether every node is known to have taken part in this bootstrap of the
// cluster. Otherwise an absent one may have the log of an earlier bootstrap.
func (n *Node) haveAllNodesJoined() bool {
	for index, peer := range n.comparisons.peers {
		if n.keepsHistory() && index != n.config.NodeIndex && !peer.agrees && !n.chain.HasMember(index) {
			return false
		}
	}
	return true
}
