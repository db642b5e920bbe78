package replog

import (
	"iter"

	"github.com/mosaic-lens/smalti/internal/log/replog/snapshot"
)

// ProcessID identifies one run of one node. Every start draws a new one at random.
type ProcessID [16]byte

// StateMachine is the state that a Log replicates.
//
// The log calls its methods from one goroutine, which also answers read rounds, so they must not
// block. The state machine does its own locking for concurrent readers. It must not modify a
// command, and must copy the bytes that it keeps. One slot may hold several commands.
type StateMachine interface {
	// AppendConflictKeys appends to keys those that command may change in a way that a reader must
	// not miss. It depends on command alone. Read rounds report the keys of unapplied commands.
	AppendConflictKeys(keys []uint64, command []byte) []uint64

	// ApplyCommutative applies a Commutative command as soon as its slot is chosen. Calls come in
	// any order and may repeat, but always precede the Advance call that covers slot.
	ApplyCommutative(slot uint64, command []byte)

	// ApplyOrdered applies an Ordered command, in slot order. On the node that proposed the
	// command, the result becomes Result.Value.
	ApplyOrdered(slot uint64, proposer ProcessID, command []byte) (result any)

	// Advance reports that every slot up to index is applied. Nodes call it at different indexes,
	// so the result of ApplyOrdered must not depend on which calls preceded it.
	//
	// It returns the highest index that the state waits for, such as the one at which a withdrawn
	// permission is final, or 0. The log gets there with no-ops when there is too little traffic.
	Advance(index uint64) (targetIndex uint64)

	// Err returns why a command could not be applied, or nil. An error stops the log, because skipping
	// the command would make the state differ from that of the nodes that can apply it.
	Err() error

	// CaptureChanges starts a snapshot at the index of the last Advance call. It must be fast, and
	// leave the encoding to the result. The log does not call it again, and does not install a
	// snapshot, until Changes.WriteTo has returned.
	CaptureChanges() Changes

	// NewRestorer returns a Restorer that starts from an empty state.
	NewRestorer() Restorer
}

// Changes is the set of records that changed since the previous CaptureChanges or Restorer.Install.
//
// A snapshot is a map from keys to records, both defined by the state machine: one record for each
// volume, for example. The log stores the changes, and merges and transfers them. It reserves the highest key.
type Changes interface {
	// WriteTo runs on another goroutine while commands are being applied. It writes ordered state
	// as it was at the capture. Commutative state may be newer. Writes may block on the disk, so it
	// must hold no lock while it calls writer. An error stops the log.
	WriteTo(writer RecordWriter) error
}

// MaxRecordSize is the size limit of a snapshot record, in bytes.
const MaxRecordSize = snapshot.MaxRecordSize

// RecordWriter receives the changed records of a snapshot, each key at most once.
type RecordWriter interface {
	// Put replaces the record of key. The caller may reuse value after the call.
	Put(key uint64, value []byte) error
	// Delete removes the record of key, if there is one.
	Delete(key uint64) error
}

// Restorer builds a new state from a snapshot while the current state stays in use. The log may
// abandon a Restorer without calling Install.
type Restorer interface {
	// Put adds one record. It runs on another goroutine, once for each key, in any order. value is
	// valid only during the call.
	Put(key uint64, value []byte) error

	// Install replaces the current state, and stands for Advance(index). It must first apply
	// commutative, the chosen Commutative commands above index with their slots, so that no reader
	// sees one of them undone. Their effects count as changes for the next CaptureChanges.
	Install(index uint64, commutative iter.Seq2[uint64, []byte])
}
