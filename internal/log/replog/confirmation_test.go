package replog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (n *testNode) isConfirmed() bool {
	select {
	case <-n.Confirmed():
		return true
	default:
		return false
	}
}

func TestConfirmationLapsesWhenTheMajorityNeedsARestartedNode(t *testing.T) {
	cluster := startCluster(t, 3, Limits{})
	for _, node := range cluster {
		node.crash()
		node.config.KeepsHistory = func() bool { return true }
	}
	cluster[0].start()
	cluster[1].start()
	confirm := func() {
		waitUntil(t, "both nodes are confirmed", func() bool {
			return cluster[0].Confirm() == nil && cluster[0].isConfirmed() && cluster[1].isConfirmed()
		})
	}
	confirm()
	cluster[1].crash()
	waitUntil(t, "the confirmation lapses", func() bool { return !cluster[0].isConfirmed() })
	cluster[1].start()
	cluster[:2].requireState(cluster[:2].commitMany(5, 0))
	require.False(t, cluster[0].isConfirmed() || cluster[1].isConfirmed())
	confirm()
}

type silentDriver struct{ Driver }

func (silentDriver) SendTransfer(int, *TransferMessage) {}

func TestLapseEndsOnlyWithPeersThatHaveNotRestarted(t *testing.T) {
	n := &Node{config: NodeConfig{NodeCount: 3, KeepsHistory: func() bool { return true }}, driver: silentDriver{}, hasFlushed: true}
	n.comparisons.peers = make([]peerComparison, 3)
	n.Confirm()
	n.now += confirmationTimeout
	for _, wasConfirmed := range []bool{false, true, false} {
		n.receivePosition(1, &TransferMessage{Kind: TransferMessage_POSITION_EXCHANGE, WasConfirmed: wasConfirmed})
		n.advanceComparisons()
		require.Equal(t, wasConfirmed, n.comparisons.isConfirmed)
	}
}

// nonceRecorder keeps the last nonce that was sent to each peer.
type nonceRecorder struct {
	Driver
	nonces map[int]uint64
}

func (r nonceRecorder) SendTransfer(peer int, message *TransferMessage) {
	r.nonces[peer] = message.Nonce
}

func TestPositionsBufferedDuringAPauseRenewNoConfirmation(t *testing.T) {
	recorder := nonceRecorder{nonces: map[int]uint64{}}
	n := &Node{config: NodeConfig{NodeCount: 3, KeepsHistory: func() bool { return true }}, driver: recorder, hasFlushed: true, now: 1}
	n.comparisons.peers = make([]peerComparison, 3)
	receivePositions := func(isExpectedCurrent bool) {
		t.Helper()
		for peer := 1; peer < 3; peer++ {
			n.receivePosition(peer, &TransferMessage{Kind: TransferMessage_POSITION, IsConfirmed: true, Nonce: 1, EchoedNonce: recorder.nonces[peer]})
		}
		n.advanceComparisons()
		require.Equal(t, isExpectedCurrent, n.comparisons.isConfirmed)
		require.Equal(t, isExpectedCurrent, n.doAllPeersAgree())
	}
	n.announceHistory()
	receivePositions(true)
	n.now += 2 * confirmationTimeout
	receivePositions(false)
	receivePositions(false)
	n.announceHistory()
	receivePositions(true)
}
