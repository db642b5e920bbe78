package consensus

import (
	"errors"
	"fmt"
	"time"
)

// Limits that a driver must allow for.
const (
	// MaxNodeCount is the size of the largest cluster.
	MaxNodeCount = 9
	// MaxBatchBytes limits Batch.Size.
	MaxBatchBytes = 1 << 20
	// MaxMessageBytes bounds the encoding of a Message.
	MaxMessageBytes = 16 << 20
	// MaxRecordBytes bounds the encoding of a Write.
	MaxRecordBytes = 128 << 20
)

// Defaults for the fields of Config.
const (
	DefaultWindow            Slot = 1 << 18
	DefaultRevocationTimeout      = 30 * time.Millisecond
)

// Config holds the parameters of one node.
type Config struct {
	// Self is this node, below NodeCount.
	Self NodeID
	// NodeCount is odd, and at most MaxNodeCount.
	NodeCount int
	// Process must be random and new for each Core. It also seeds the backoff.
	Process ProcessID
	// Window is α: a batch validated at index i may use only slots up to i+α.
	// All nodes must agree on it, for the life of the cluster. It is at least
	// 8*NodeCount. Zero selects DefaultWindow.
	Window Slot
	// RevocationTimeout is how long a lane may block the log, on top of the
	// measured network and disk latency, before another node takes it over.
	// The other timers are derived from it. It affects only liveness. Zero
	// selects DefaultRevocationTimeout.
	RevocationTimeout time.Duration
	// SnapshotIndex is the index of the durable snapshot that the driver has
	// loaded, or zero.
	SnapshotIndex Slot
}

func (c Config) validate() error {
	switch {
	case c.NodeCount < 1 || c.NodeCount > MaxNodeCount || c.NodeCount%2 == 0:
		return fmt.Errorf("node count is %d, expected an odd number from 1 to %d", c.NodeCount, MaxNodeCount)
	case int(c.Self) >= c.NodeCount:
		return fmt.Errorf("node id is %d, expected less than the node count %d", c.Self, c.NodeCount)
	case c.Process == ProcessID{}:
		return errors.New("process id is zero, expected random bytes")
	case c.Window < Slot(8*c.NodeCount):
		return fmt.Errorf("window is %d slots, expected at least %d", c.Window, 8*c.NodeCount)
	case c.RevocationTimeout < time.Millisecond:
		return fmt.Errorf("revocation timeout is %v, expected at least 1ms", c.RevocationTimeout)
	}
	return nil
}

// limits bounds the queues and replies of a Core. A limit in bytes may be
// exceeded by one entry.
type limits struct {
	inflightBytes  int // proposed in one lane and not yet chosen
	unwrittenBytes int // stored and waiting for TakeWrite
	transferBytes  int // one retransmission
	fetchBytes     int // one fetch reply, whose encoding delays the sender's commits
	promiseBytes   int
	recoveryBytes  int
	readBytes      int // conflict keys of one read reply
	readEntryCount int // entries that one read reply covers
}

var defaultLimits = limits{
	inflightBytes:  2 << 20,
	unwrittenBytes: 64 << 20,
	transferBytes:  1 << 20,
	fetchBytes:     64 << 10,
	promiseBytes:   4 << 20,
	recoveryBytes:  8 << 20,
	readBytes:      1 << 20,
	readEntryCount: 512,
}

// timing holds the timer intervals, all derived from Config.RevocationTimeout.
// None of them affects safety.
type timing struct {
	timeout      time.Duration // revocation, and the first retransmission
	skipDelay    time.Duration // wait for a batch that a skip could travel with
	busyInterval time.Duration // between the requests of a busy node, at most
	hedgeDelay   time.Duration // before a busy node's read round goes to all peers
	commitDelay  time.Duration // wait for a message that a busy node's commit could travel with
	step         time.Duration // between probes, ranks of revokers, and frontier jumps
	maxRetry     time.Duration // longest interval between retransmissions or probes
	maxBackoff   time.Duration // longest wait before another Prepare
	heartbeat    time.Duration // between the probes of an idle node
}

func newTiming(timeout time.Duration) timing {
	return timing{
		timeout:      timeout,
		skipDelay:    timeout / 6,
		busyInterval: timeout / 10,
		hedgeDelay:   timeout / 15,
		commitDelay:  timeout / 15,
		step:         timeout / 3,
		maxRetry:     8 * timeout,
		maxBackoff:   16 * timeout,
		heartbeat:    32 * timeout,
	}
}
