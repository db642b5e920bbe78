package consensus

import "time"

// A timer cannot tell a lost request from a late one, and each repeat costs both nodes as much as the
// first. If one of them is short of CPU time, repeats lengthen the round trip, which adds more repeats.
// So a timer only starts a probe, whose size is constant. A link keeps the order of its messages,
// so a request is repeated to a node that has answered a later probe. This affects only liveness.

// sentRequest records when a request was last sent to each node.
type sentRequest struct {
	recipients nodeSet
	times      [MaxNodeCount]time.Duration
	overdue    nodeSet // the nodes for which the timer has expired since then
}

func (c *Core) recordSend(request *sentRequest, node NodeID) {
	request.recipients.add(node)
	request.overdue.remove(node)
	request.times[node] = c.now
}

// recordBroadcast is recordSend for every node outside excluded.
func (c *Core) recordBroadcast(request *sentRequest, excluded nodeSet) {
	for node := range NodeID(c.stride) {
		if !excluded.contains(node) {
			c.recordSend(request, node)
		}
	}
}

// mayBeInTransit reports whether request was sent to node, which has answered no later probe.
func (c *Core) mayBeInTransit(request *sentRequest, node NodeID) bool {
	return request.recipients.contains(node) && c.probes.reports[node].probeSentAt <= request.times[node]
}

// markOverdue starts the probe after whose replies takeLost returns their senders.
func (c *Core) markOverdue(request *sentRequest) {
	request.overdue, c.probes.isRequested = request.recipients, true
}

// takeLost returns the nodes to which the caller must send request again.
func (c *Core) takeLost(request *sentRequest) (nodes nodeSet) {
	for node := range NodeID(c.stride) {
		if request.overdue.contains(node) && !c.mayBeInTransit(request, node) {
			nodes.add(node)
			c.recordSend(request, node)
		}
	}
	return nodes
}
