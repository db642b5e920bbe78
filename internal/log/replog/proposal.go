package replog

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// RequestTimeout bounds proposals and read rounds, so that a node without a majority can
// answer its own callers within a second.
const RequestTimeout = timeouts.Request

// MaxCommandSize is the size limit of a command, in bytes, counting 8 for each conflict key. It
// leaves room in a consensus batch for the commands that precede it.
const MaxCommandSize = consensus.MaxBatchBytes - fullBatchBytes - binary.MaxVarintLen32

var (
	// ErrUnavailable reports that the node could not reach a majority within RequestTimeout, or is
	// recovering or too far behind. A proposal that fails with it may still take effect.
	ErrUnavailable = rpc.Errorf(rpc.Unavailable, "replicated log is unavailable")
	// ErrOverloaded reports a full queue. The request had no effect.
	ErrOverloaded = rpc.Errorf(rpc.Unavailable, "replicated log is overloaded")

	errStopped        = fmt.Errorf("%w: this node has stopped", ErrUnavailable)
	errFarBehind      = fmt.Errorf("%w: this node is catching up with the others", ErrUnavailable)
	errOutcomeUnknown = fmt.Errorf("%w: a snapshot hides the outcome of the proposal", ErrUnavailable)
)

// Class determines when a command is applied and acknowledged.
type Class uint8

const (
	// Ordered commands are applied and acknowledged in slot order.
	Ordered Class = iota
	// Commutative commands commute with every command. They are applied and acknowledged when
	// their slot is chosen, whatever the state of lower slots.
	Commutative
)

// Proposal is a request to append one command.
type Proposal struct {
	// Command must not be modified until the proposal completes.
	Command []byte
	Class   Class
	// Background commands yield to all others, and have a bounded share of each batch.
	Background bool
	// AwaitFinality delays the acknowledgment until slot+window is applied. By then every command
	// that was validated before this one took effect is applied too.
	AwaitFinality bool
	// Timeout, unless 0, replaces RequestTimeout.
	Timeout time.Duration
	// Validate, if set, runs on the log's goroutine just before the command gets a slot, and again
	// if it loses that slot. The slot is at most one window above the applied index that Validate
	// saw. An error fails the proposal with that error. Validate must not block.
	//
	// It may return a replacement for Command, such as one without the items that are no longer
	// valid. nil keeps Command.
	Validate func() (replacement []byte, err error)
}

// Result is the outcome of a committed proposal.
type Result struct {
	Slot uint64
	// Value is the result of StateMachine.ApplyOrdered, or nil for a Commutative command.
	Value any
}
