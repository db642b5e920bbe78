package replog

import (
	"container/heap"
	"math"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// historyRecordKey is the key of the snapshot record that holds the node's history.Chain.
const historyRecordKey = math.MaxUint64

// batchHeap holds the chosen batches that the applied prefix has not reached, lowest slot first.
type batchHeap []consensus.ChosenBatch

func (h batchHeap) Len() int           { return len(h) }
func (h batchHeap) Less(i, j int) bool { return h[i].Slot < h[j].Slot }
func (h batchHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }

// Push and Pop pass no element, which would be allocated.
func (h *batchHeap) Push(any) {}

func (h *batchHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = consensus.ChosenBatch{}, (*h)[:last]
	return nil
}

func (h *batchHeap) add(chosen consensus.ChosenBatch) {
	*h = append(*h, chosen)
	heap.Push(h, nil)
}

func (n *Node) keepsHistory() bool { return n.config.KeepsHistory != nil && n.config.KeepsHistory() }

// extendHistory appends the batches up to index. It precedes their ordered commands, so a position
// that is read after the state includes every ordered change in that state.
func (n *Node) extendHistory(index uint64) {
	for len(n.unchained) > 0 && uint64(n.unchained[0].Slot) <= index {
		if slot := uint64(n.unchained[0].Slot); n.keepsHistory() {
			n.chain.Append(slot, int(slot%uint64(n.config.NodeCount)), n.unchained[0].Batch.Origin)
		}
		heap.Pop(&n.unchained)
	}
}

// History returns the history of the applied prefix. Unlike the Node, it is safe for concurrent use.
func (n *Node) History() *history.Chain { return &n.chain }

// changesWithHistory adds the record of the history to the changes of the state machine.
type changesWithHistory struct {
	Changes
	record []byte
}

func (n *Node) captureChanges() Changes {
	return changesWithHistory{n.machine.CaptureChanges(), n.chain.Encode()}
}

func (c changesWithHistory) WriteTo(writer RecordWriter) error {
	if err := c.Changes.WriteTo(writer); err != nil || len(c.record) == 0 {
		return err
	}
	return writer.Put(historyRecordKey, c.record)
}

// restorerWithHistory keeps the record of the history from the state machine.
type restorerWithHistory struct {
	Restorer
	record history.Record
}

func (n *Node) newRestorer() *restorerWithHistory {
	return &restorerWithHistory{Restorer: n.machine.NewRestorer()}
}

func (r *restorerWithHistory) Put(key uint64, value []byte) error {
	if key == historyRecordKey {
		return r.record.UnmarshalVT(value)
	}
	return r.Restorer.Put(key, value)
}

// installRestorer replaces the state and the history. chosen has the chosen batches above index.
func (n *Node) installRestorer(restorer *restorerWithHistory, index uint64, chosen []consensus.ChosenBatch) {
	n.unchained = nil
	n.chain.Restore(&restorer.record)
	restorer.Install(index, iterateCommutative(chosen))
	n.advanceMachine(index)
}
