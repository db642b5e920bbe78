package simulator

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// link holds the faults of one direction between two nodes. The zero value
// delivers every message once and in order.
type link struct {
	isCut           bool
	extraDelay      time.Duration
	lossRate        float64
	duplicationRate float64
	reorderingRate  float64
}

// maxReorderingDelay is long enough for a message to outlive its sender's disk.
const maxReorderingDelay = 300 * time.Millisecond

type network struct {
	*simulation
	links        [consensus.MaxNodeCount][consensus.MaxNodeCount]link
	lastArrivals [consensus.MaxNodeCount][consensus.MaxNodeCount]time.Duration
	// cutVersion grows whenever a link is cut or restored.
	cutVersion   uint64
	messageCount uint64
}

func (n *network) setLink(from, to int, state link) {
	if n.links[from][to].isCut != state.isCut {
		n.cutVersion++
	}
	n.links[from][to] = state
}

// transmit runs receive in whichever process node to has when the message arrives.
func (n *network) transmit(from, to int, receive func(*process)) {
	n.messageCount++
	state := n.links[from][to]
	if state.isCut || n.drawChance(state.lossRate) {
		return
	}
	deliver := func() {
		if p := n.hosts[to].process; p != nil && !p.isSocketFull() && !n.links[from][to].isCut {
			p.handleInput(func() { receive(p) })
		}
	}
	delay := n.drawAround(n.networkDelay) + state.extraDelay
	if n.drawChance(state.duplicationRate) {
		n.schedule(delay+n.drawBelow(maxReorderingDelay), deliver)
	}
	if n.drawChance(state.reorderingRate) {
		delay += n.drawBelow(maxReorderingDelay >> n.random.IntN(8))
	} else {
		delay = max(delay, n.lastArrivals[from][to]-n.now)
		n.lastArrivals[from][to] = n.now + delay
	}
	n.schedule(delay, deliver)
}

// countRoundTripPeers counts the nodes, itself included, that can answer node.
func (n *network) countRoundTripPeers(node int) int {
	count := 0
	for peer := range n.nodeCount {
		if peer == node || !n.links[node][peer].isCut && !n.links[peer][node].isCut {
			count++
		}
	}
	return count
}

// countReachableNodes counts the nodes, itself included, that a value from node
// can reach through any chain of links.
func (n *network) countReachableNodes(node int) int {
	var isReached [consensus.MaxNodeCount]bool
	isReached[node] = true
	queue := append(make([]int, 0, consensus.MaxNodeCount), node)
	for next := 0; next < len(queue); next++ {
		for peer := range n.nodeCount {
			if !isReached[peer] && !n.links[queue[next]][peer].isCut {
				isReached[peer], queue = true, append(queue, peer)
			}
		}
	}
	return len(queue)
}
