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
