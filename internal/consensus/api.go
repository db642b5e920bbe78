package consensus

import (
	"errors"
	"time"
)

// Errors of Propose and Start.
var (
	// ErrNotReady means that the node does not lead its lane, or that too many
	// bytes await a quorum. The caller tries again after a later Output.
	ErrNotReady = errors.New("lane is not ready for a proposal")
	// ErrWindowExceeded means that the next slot is above validatedIndex+Window.
	ErrWindowExceeded = errors.New("next slot is beyond the window of the validated index")
)

// Core is one node's state. It is not safe for concurrent use.
type Core struct{}

// Message is all that one node has to say to another at one time.
type Message struct{ From, To NodeID }

// AppendTo appends the encoding of m to buffer.
func (m *Message) AppendTo(buffer []byte) []byte { return buffer }

// DecodeMessage parses data. The message aliases data, and a Core retains it.
func DecodeMessage(data []byte) (Message, error) { return Message{}, errors.ErrUnsupported }

// Write is one record of the write-ahead log. It is immutable, so any goroutine may encode it.
// Each record repeats all state that is not a slot's value, so a record is obsolete once it is
// not the last one and a durable snapshot covers its LastSlot.
type Write struct {
	// Position grows by one with each write.
	Position uint64
	// LastSlot is the highest slot that the write has a value for, or zero.
	LastSlot Slot
}

// AppendTo appends the encoding of w to buffer.
func (w *Write) AppendTo(buffer []byte) []byte { return buffer }

// NewBootstrapWrite returns the first record of each node of a new cluster.
func NewBootstrapWrite(nodeCount int) *Write { return nil }

// New returns a Core that awaits ReplayRecord and Start.
func New(config Config) (*Core, error) { return nil, errors.Join(config.validate(), errors.ErrUnsupported) }

// ReplayRecord restores one durable record, oldest first, and returns its LastSlot. The core retains record.
func (c *Core) ReplayRecord(record []byte) (Slot, error) { return 0, errors.ErrUnsupported }

// Start ends the replay. A node that replayed no record recovers from its peers.
func (c *Core) Start(now time.Duration) error { return errors.ErrUnsupported }

// SetTime sets the monotonic time, from any origin, of the inputs that follow.
func (c *Core) SetTime(now time.Duration) {}

// Receive handles a peer's message. It returns an error if the message does not fit this cluster.
func (c *Core) Receive(message Message) error { return errors.ErrUnsupported }

// NextSlot returns the slot that Propose would use, or false if it would return ErrNotReady.
func (c *Core) NextSlot() (Slot, bool) { return 0, false }

// Propose proposes batch, which was validated against the ordered state at validatedIndex.
// The returned slot later appears exactly once as this process's: in Output.Chosen or in Output.Failed
// (InstallSnapshot may repeat it in Chosen).
func (c *Core) Propose(batch *Batch, validatedIndex Slot) (Slot, error) { return 0, ErrNotReady }

// AdvanceTo makes the log reach index even without traffic, by paced no-op ranges.
func (c *Core) AdvanceTo(index Slot) {}

// StartRead starts a read round, which is retried until it appears in Output.Reads or is canceled.
func (c *Core) StartRead() ReadID { return 0 }

// CancelRead abandons a read round.
func (c *Core) CancelRead(id ReadID) {}

// IsApplied reports whether all commands of slot have been output.
func (c *Core) IsApplied(slot Slot) bool { return false }

// TakeOutput runs the due timers and returns the pending work.
func (c *Core) TakeOutput() *Output { return nil }

// TakeWrite returns the next record, or nil if there is none or the previous one is not yet durable.
func (c *Core) TakeWrite() *Write { return nil }

// MarkDurable reports that the last Write is synced.
func (c *Core) MarkDurable() {}

// Truncate discards the log through index, which a durable snapshot must cover.
func (c *Core) Truncate(index Slot) {}

// InstallSnapshot reports that the state machine was replaced by a durable snapshot whose index is
// above AppliedIndex. Every chosen batch above index is output again.
func (c *Core) InstallSnapshot(index Slot) {}

// Status describes the core.
func (c *Core) Status() Status { return Status{} }
