package replog

import (
	"fmt"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// expiryInterval is the period at which pending requests are checked against their deadlines.
const expiryInterval = 25 * time.Millisecond

// Driver performs the I/O of a Node. Its methods must not block or call the Node.
type Driver interface {
	// Send passes message to Node.Receive of message.To, or drops it.
	Send(message *consensus.Message)
	// SendTransfer passes message to Node.ReceiveTransfer of peer, or drops it. It must not delay
	// the messages of Send. The driver then owns message.
	SendTransfer(peer int, message *TransferMessage)
	// StartJob arranges for job.Run, and then Node.Complete. Jobs must not queue behind each other.
	StartJob(job *Job)
}

// JobKind classifies disk work.
type JobKind uint8

const (
	// JobCommit syncs the write-ahead log, which votes wait for. A node has one at a time.
	JobCommit JobKind = iota
	// JobBackground is all other disk work.
	JobBackground
)

// Job is disk work that runs concurrently with its Node.
type Job struct {
	Kind JobKind
	run  func() error
	done func()
	err  error
}

// Run does the work, on any goroutine.
func (j *Job) Run() { j.err = j.run() }

// Node is a whole log node as a deterministic state machine: it has no goroutine and no clock, and
// after OpenNode it touches the disk only in jobs. Log drives it in production, and a simulator in
// tests. A driver repeats SetTime, any number of inputs, and Flush.
//
// A Node is not safe for concurrent use, and callbacks must not call it.
type Node struct {
	config  NodeConfig
	machine StateMachine
	driver  Driver
	core    *consensus.Core
	lock    io.Closer

	now          time.Duration
	nextExpiry   time.Duration
	appliedIndex uint64
	targetIndex  uint64 // the highest index passed to Core.AdvanceTo
	err          error  // the disk failure that stopped the node
	haltReason   error
	hasFlushed   bool
	counters     Counters

	chain             history.Chain
	unchained         batchHeap
	highestChosenSlot uint64
	comparisons       comparisons

	disk      disk
	proposer  proposer
	reader    reader
	snapshots snapshots
	download  *download // nil unless a peer's snapshot is needed
	uploads   []upload  // by peer
}

// Counters count a node's events since OpenNode.
type Counters struct {
	Commands       uint64 // commands acknowledged
	Reproposals    uint64 // commands queued again after they lost their slot
	Timeouts       uint64 // proposals, reads and waits that failed with ErrUnavailable
	Rejections     uint64 // requests that failed with ErrOverloaded
	ReadRounds     uint64
	Snapshots      uint64
	Merges         uint64 // of snapshot layers
	DownloadBytes  uint64 // snapshot bytes received
	DiscardedDisks uint64 // 1 if OpenNode found corruption
}

// SetTime sets the monotonic time of the inputs that follow.
func (n *Node) SetTime(now time.Duration) {
	n.now = now
	n.core.SetTime(now)
}

// Receive handles a peer's message, and keeps it. An error means that the message was invalid.
func (n *Node) Receive(message consensus.Message) error {
	if int(message.From) < n.config.NodeCount {
		n.recordContact(int(message.From))
	}
	// The log cannot be truncated during a download or a snapshot. If that is very slow, only dropping messages bounds the log.
	if n.haltReason != nil || (n.download != nil || n.snapshots.isBusy) && n.snapshots.measureGrowth() > n.config.Limits.BacklogBytes {
		return nil
	}
	return n.core.Receive(message)
}

// Complete reports that job.Run has returned. A failed job stops the node.
func (n *Node) Complete(job *Job) {
	if n.err == nil {
		n.err = job.err
	}
	if n.err == nil {
		job.done()
	}
}

func (n *Node) startJob(kind JobKind, run func() error, done func()) {
	n.driver.StartJob(&Job{Kind: kind, run: run, done: done})
}

// Flush does all the work that the inputs and the time allow, and returns the time by which it must
// be called again. After an error, the driver must wait for the running jobs and call Close.
func (n *Node) Flush() (deadline time.Duration, err error) {
	if n.err != nil {
		return 0, fmt.Errorf("disk of the replicated log failed: %w", n.err)
	}
	n.startProposals()
	n.startReadRound()
	for hasInput := true; hasInput; {
		output := n.core.TakeOutput()
		deadline = output.Deadline
		targetIndex := n.targetIndex
		n.handleOutput(output)
		if err := n.machine.Err(); err != nil {
			return 0, err
		}
		n.hasFlushed = true
		n.advanceComparisons()
		if n.haltReason != nil {
			n.failRequests(never)
			return n.announceHistory(), nil
		}
		hasProposed := n.startProposals()
		hasStartedRead := n.startReadRound()
		hasInput = hasProposed || hasStartedRead || n.targetIndex != targetIndex
	}
	n.startCommit()
	if n.now >= n.nextExpiry {
		n.failRequests(n.now + expiryInterval)
		n.nextExpiry = n.now + expiryInterval
	}
	if n.proposer.hasRequests() || n.reader.hasRequests() || n.comparisons.hasRequests() {
		deadline = min(deadline, n.nextExpiry)
	}
	n.truncateLog()
	n.advanceSnapshots()
	return min(deadline, n.advanceDownload(), n.announceHistory()), nil
}

func (n *Node) handleOutput(output *consensus.Output) {
	for i := 0; i < len(output.Messages) && n.haltReason == nil; i++ {
		n.driver.Send(&output.Messages[i])
	}
	for _, chosen := range output.Chosen {
		n.applyCommutative(chosen)
	}
	for _, chosen := range output.Ordered {
		n.applyOrdered(chosen)
	}
	if n.machine.Err() != nil {
		return
	}
	if index := uint64(output.AppliedIndex); index > n.appliedIndex {
		n.advanceMachine(index)
	}
	n.acknowledgeApplied()
	for _, failed := range output.Failed {
		n.requeueBatch(failed)
	}
	for _, result := range output.Reads {
		n.recordReadResult(result)
	}
	n.completeReads()
	if output.Snapshot != nil {
		n.requireSnapshot(uint64(output.Snapshot.MinIndex))
	}
}

func (n *Node) advanceMachine(index uint64) {
	n.extendHistory(index)
	n.appliedIndex = index
	n.advanceLog(n.machine.Advance(index))
}

// advanceLog makes the log reach index even without traffic.
func (n *Node) advanceLog(index uint64) {
	if index > max(n.targetIndex, n.appliedIndex) {
		n.targetIndex = index
		n.core.AdvanceTo(consensus.Slot(index))
	}
}

// failRequests fails the requests whose deadline is at most limit.
func (n *Node) failRequests(limit time.Duration) {
	n.counters.Timeouts += n.proposer.failRequests(limit) + n.reader.failRequests(limit, n.core)
	n.comparisons.failRequests(limit)
}

// Close fails all pending requests and releases the directory. No job may be running.
func (n *Node) Close() error {
	n.failRequests(never)
	_ = n.disk.writer.Close() // Every write that matters was synced.
	return n.lock.Close()
}

// AppliedIndex returns the slot up to which all slots are applied.
func (n *Node) AppliedIndex() uint64 { return n.appliedIndex }

// NodeStatus describes a Node.
type NodeStatus struct {
	Consensus      consensus.Status
	Counters       Counters
	SnapshotIndex  uint64
	SnapshotBytes  int64
	WALBytes       int64
	QueuedCommands int
	IsDownloading  bool
	IsMerging      bool
	// DoAllPeersAgree and HaveAllNodesJoined are the results of the methods with these names.
	DoAllPeersAgree, HaveAllNodesJoined bool
	// HaltReason is nil unless the node, or a majority, has halted.
	HaltReason error
}

// Status describes the node.
func (n *Node) Status() NodeStatus {
	status := NodeStatus{
		Consensus:      n.core.Status(),
		Counters:       n.counters,
		SnapshotIndex:  n.snapshots.base.Index,
		QueuedCommands: len(n.proposer.foreground.requests) + len(n.proposer.background.requests),
		IsDownloading:  n.download != nil,
		IsMerging:      n.snapshots.merge != nil,
		HaltReason:     n.checkHalt(),

		DoAllPeersAgree: n.doAllPeersAgree(), HaveAllNodesJoined: n.haveAllNodesJoined(),
	}
	for _, layer := range n.snapshots.base.Layers {
		status.SnapshotBytes += layer.Size
	}
	for _, segment := range n.disk.segments {
		status.WALBytes += segment.size
	}
	return status
}
