package consensus

import (
	"slices"
	"time"
)

// outbox holds the payloads for one node. They leave together, at the earliest of their deadlines.
type outbox struct {
	payloads []payload
	deadline time.Duration
}

func (o *outbox) add(p payload, deadline time.Duration) {
	if len(o.payloads) == 0 || deadline < o.deadline {
		o.deadline = deadline
	}
	o.payloads = append(o.payloads, p)
}

func (o *outbox) reset() {
	clear(o.payloads)
	o.payloads = o.payloads[:0]
}

func (c *Core) send(to NodeID, p payload) { c.outboxes[to].add(p, c.now) }

// broadcast sends p to every node outside excluded, this one included.
func (c *Core) broadcast(p payload, excluded nodeSet) {
	for node := range NodeID(c.stride) {
		if !excluded.contains(node) {
			c.send(node, p)
		}
	}
}

// announce broadcasts p, which says that slots from first on are chosen. Unless an ordered
// command waits for them, a busy node lets p travel with its next message to each peer.
func (c *Core) announce(p payload, first Slot) {
	deadline := c.now
	if c.isBusy() && first > c.awaited {
		deadline += c.timing.commitDelay
	}
	for node := range c.outboxes {
		c.outboxes[node].add(p, deadline)
	}
}

// dispatchLoopback handles the payloads that this node has sent to itself,
// including those that handling them adds.
func (c *Core) dispatchLoopback() {
	own := &c.outboxes[c.self]
	for index := 0; index < len(own.payloads); index++ { //nolint:intrange // the queue grows
		c.dispatch(c.self, own.payloads[index])
	}
	own.reset()
}

// flushOutboxes packs each peer's payloads into as few messages as fit. The header
// is filled in now, so a vote carries all that its sender knew when it voted.
func (c *Core) flushOutboxes() {
	const headerBytes = 1 << 10
	var disks []DiskVersion
	for to := range c.outboxes {
		box := &c.outboxes[to]
		if len(box.payloads) == 0 || !c.isDue(box.deadline) {
			continue
		}
		for payloads := box.payloads; len(payloads) > 0; {
			count, size := 1, headerBytes+estimateSize(payloads[0])
			for ; count < len(payloads); count++ {
				size += estimateSize(payloads[count])
				if size > MaxMessageBytes {
					break
				}
			}
			if disks == nil {
				disks = slices.Clone(c.disks)
			}
			c.output.Messages = append(c.output.Messages, Message{
				From: c.self, To: NodeID(to),
				window: c.window, frontier: c.frontier, awaited: c.awaited, disks: disks,
				payloads: slices.Clone(payloads[:count]),
			})
			payloads = payloads[count:]
		}
		box.reset()
	}
}
