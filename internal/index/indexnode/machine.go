package indexnode

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"time"

	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

const (
	counterKey  = 0
	counterSize = 8
)

// machine is the replog.StateMachine, which numbers the commands and appends them to the journal.
//
// The log bounds the journal's buffer: each snapshot empties it, and a node stops receiving once
// replog.Limits.BacklogBytes arrive during a snapshot.
type machine struct {
	ctx      context.Context
	replica  *replica
	sequence uint64
	err      error
}

func (*machine) AppendConflictKeys(keys []uint64, encoded []byte) []uint64 {
	command, err := names.DecodeCommand(encoded)
	if err != nil {
		return keys // The applier stops the node at this command.
	}
	return names.AppendConflictKeys(keys, command)
}

// ApplyOrdered returns a *delivery.
func (m *machine) ApplyOrdered(_ uint64, _ replog.ProcessID, command []byte) any {
	m.sequence++
	delivered := m.replica.progress.recordDelivery(m.sequence, time.Now())
	m.err = cmp.Or(m.err, m.replica.journal.Append(journal.Record{Sequence: m.sequence, Command: command}))
	m.replica.appended.Notify()
	return delivered
}

func (m *machine) ApplyCommutative(slot uint64, _ []byte) {
	m.err = fmt.Errorf("slot %d has a commutative command, which this binary does not support", slot)
}

func (*machine) Advance(uint64) uint64            { return 0 }
func (m *machine) Err() error                     { return m.err }
func (m *machine) CaptureChanges() replog.Changes { return &snapshot{m, m.sequence} }
func (m *machine) NewRestorer() replog.Restorer   { return &snapshot{machine: m} }

// counter is the log's whole state.
type counter uint64

func (c counter) WriteTo(writer replog.RecordWriter) error {
	return writer.Put(counterKey, binary.BigEndian.AppendUint64(nil, uint64(c)))
}

// snapshot is the counter on its way to or from a snapshot of the log.
type snapshot struct {
	machine  *machine
	sequence uint64
}

func (s *snapshot) WriteTo(writer replog.RecordWriter) error {
	if err := s.machine.replica.syncJournal(); err != nil {
		return err
	}
	return counter(s.sequence).WriteTo(writer)
}

func (s *snapshot) Put(key uint64, value []byte) error {
	if key != counterKey || len(value) != counterSize {
		return fmt.Errorf("snapshot record %d has %d bytes, expected record %d with %d", key, len(value), counterKey, counterSize)
	}
	s.sequence = binary.BigEndian.Uint64(value)
	if err := s.machine.replica.fetchJournal(s.machine.ctx, s.sequence); err != nil {
		return err
	}
	return s.machine.replica.syncJournal()
}

func (s *snapshot) Install(uint64, iter.Seq2[uint64, []byte]) {
	s.machine.sequence = s.sequence
	s.machine.replica.progress.recordSnapshot(s.sequence)
}

// syncJournal makes the journal durable, and trims it.
func (r *replica) syncJournal() error {
	if err := r.journal.Sync(); err != nil {
		return err
	}
	flushed, err := pebblestore.ReadFlushed(r.store, names.ReadState)
	if err != nil {
		return err
	}
	return r.journal.Trim(flushed.Sequence, r.node.config.Limits.computeRetentionBytes(r.store.MeasureDiskBytes()))
}
