package consensus

import "slices"

func (c *testCluster) checkOutput(node *testNode, output *Output) {
	c.checkAgreement(node)
	for _, chosen := range output.Chosen {
		c.checkChosen(node, chosen)
	}
	for _, chosen := range output.Ordered {
		if chosen.Slot <= node.lastOrdered || chosen.Slot > output.AppliedIndex || !node.delivered[chosen.Slot] {
			c.t.Fatalf("node %d applied slot %d out of order, after slot %d", node.id, chosen.Slot, node.lastOrdered)
		}
		node.lastOrdered = chosen.Slot
	}
	for _, failed := range output.Failed {
		proposal := node.proposals[failed.Slot]
		if proposal == nil || proposal.isChosen || !failed.IsUnknown && c.chosen[failed.Slot] == proposal.command {
			c.t.Fatalf("node %d wrongly reported slot %d as failed", node.id, failed.Slot)
		}
		proposal.isLost, proposal.isUnknown = !failed.IsUnknown, failed.IsUnknown
		c.lostCommands[proposal.command] = proposal.isLost
		delete(node.proposals, failed.Slot)
	}
	for slot, proposal := range node.proposals {
		if proposal.isChosen && node.core.IsApplied(slot) {
			proposal.isApplied, proposal.appliedAt = true, c.now
			delete(node.proposals, slot)
		} else if slot <= output.AppliedIndex {
			c.t.Fatalf("node %d applied slot %d without an outcome for its proposal", node.id, slot)
		}
	}
	for _, result := range output.Reads {
		c.checkRead(node, result)
	}
}

// checkAgreement compares the node's newly chosen slots, no-ops included, with
// what any node has learned before.
func (c *testCluster) checkAgreement(node *testNode) {
	for index, lane := range node.core.lanes {
		start := max(node.checkedEnd[index], findSlotAbove(node.core.truncated, lane.owner, node.core.stride))
		if end := lane.log.findGap(start); end < lane.firstUnchosen {
			c.t.Fatalf("node %d has no value for the chosen slot %d", node.id, end)
		}
		entries, _ := lane.log.copyRange(start, lane.firstUnchosen, MaxRecordBytes)
		for _, entry := range entries {
			command := ""
			if entry.Batch != nil {
				command = string(entry.Batch.Data)
			}
			for slot := entry.First; slot <= entry.Last; slot += node.core.stride {
				if expected, isKnown := c.chosen[slot]; isKnown && expected != command {
					c.t.Fatalf("node %d learned %.20q for slot %d, which chose %.20q", node.id, command, slot, expected)
				} else if !isKnown && entry.Batch != nil {
					c.chosenOrder = append(c.chosenOrder, ChosenBatch{slot, entry.Batch})
				}
				c.chosen[slot] = command
			}
		}
		node.checkedEnd[index] = lane.firstUnchosen
	}
}

func (c *testCluster) checkChosen(node *testNode, chosen ChosenBatch) {
	command := string(chosen.Batch.Data)
	if node.delivered[chosen.Slot] || c.chosen[chosen.Slot] != command || c.lostCommands[command] {
		c.t.Fatalf("node %d wrongly output %.20q for slot %d", node.id, command, chosen.Slot)
	}
	node.delivered[chosen.Slot] = true
	if proposal := node.proposals[chosen.Slot]; proposal != nil && chosen.Batch.Origin == node.core.process && !proposal.isChosen {
		proposal.isChosen, proposal.chosenAt = true, c.now
	}
}

// checkRead verifies that result accounts for each batch that any node had output
// when the round started.
func (c *testCluster) checkRead(node *testNode, result ReadResult) {
	read := node.reads[result.ID]
	read.result = &result
	delete(node.reads, result.ID)
	for _, chosen := range c.chosenOrder[:read.chosenCount] {
		isApplied := chosen.Slot <= node.disk.snapshotIndex ||
			node.delivered[chosen.Slot] && (!chosen.Batch.HasOrdered || chosen.Slot <= node.lastOrdered)
		if isApplied != node.core.IsApplied(chosen.Slot) {
			c.t.Fatalf("node %d: IsApplied(%d) is not %v", node.id, chosen.Slot, isApplied)
		}
		isPending := slices.ContainsFunc(result.Pending, func(batch PendingBatch) bool {
			return batch.Slot == chosen.Slot && slices.Equal(batch.ConflictKeys, chosen.Batch.ConflictKeys)
		})
		if !isApplied && !isPending && chosen.Slot > result.Barrier {
			c.t.Fatalf("read round at node %d missed slot %d", node.id, chosen.Slot)
		}
	}
}
