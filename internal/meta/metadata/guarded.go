package metadata

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// The limits of a CommandHistory, which every snapshot includes.
const (
	maxCommandRecordCount  = 256
	maxCommandHistoryBytes = 128 << 10
)

// GuardRefusal is the result of a GuardedCommand that has changed nothing.
type GuardRefusal struct {
	// Record is that of an earlier copy, or nil.
	Record *CommandRecord
	// MayBeEvicted means that the history lacks some of the records since the guard's base revision.
	MayBeEvicted bool
	// Revision is the current one.
	Revision uint64
}

func (x *GuardedCommand) wrap() isCommand_Kind { return &Command_GuardedCommand{x} }

// GetCommandHistory returns the history at a revision of at least minRevision. The caller must not modify it.
func (s *State) GetCommandHistory(minRevision uint64) *CommandHistory {
	if history := s.current.Load().commands.Load(); history != nil && history.Revision >= minRevision {
		return history
	}
	return &CommandHistory{Revision: minRevision}
}

// CheckGuard returns nil if a command with guard may be applied. guard may be nil.
func (h *CommandHistory) CheckGuard(guard *protocol.CommandGuard) *GuardRefusal {
	if guard == nil {
		return nil
	}
	if index := slices.IndexFunc(h.Records, func(record *CommandRecord) bool { return record.Id == guard.Id }); index >= 0 {
		return &GuardRefusal{Record: h.Records[index]}
	}
	if guard.BaseRevision == h.Revision {
		return nil
	}
	// No command is applied at revision 0.
	return &GuardRefusal{Revision: h.Revision, MayBeEvicted: guard.BaseRevision != 0 && guard.BaseRevision < h.Revision-uint64(len(h.Records))}
}

// appendRecord returns a new history, without the oldest records if it would exceed a limit.
func (h *CommandHistory) appendRecord(record *CommandRecord) *CommandHistory {
	next := &CommandHistory{Revision: h.Revision + 1, Records: append(slices.Clone(h.Records), record), StartedIds: h.StartedIds}
	for len(next.Records) > maxCommandRecordCount || len(next.Records) > 1 && next.SizeVT() > maxCommandHistoryBytes {
		next.Records = next.Records[1:]
	}
	return next
}

// appendStartedID returns a history at the same revision whose StartedIds have id.
func (h *CommandHistory) appendStartedID(id uint64) *CommandHistory {
	if slices.Contains(h.StartedIds, id) {
		return h
	}
	ids := append(slices.Clip(h.StartedIds), id)
	return &CommandHistory{Revision: h.Revision, Records: h.Records, StartedIds: ids[max(0, len(ids)-maxCommandRecordCount):]}
}

func (t transition) applyGuarded(command *GuardedCommand) (result any) {
	history := t.state.GetCommandHistory(command.MinRevision)
	if refusal := history.CheckGuard(command.Guard); refusal != nil {
		return refusal
	}
	if len(command.Command) > 0 {
		result = t.state.ApplyOrdered(t.slot, replog.ProcessID{}, command.Command)
	}
	if command.IsStep && command.Guard != nil {
		t.commands.Store(history.appendStartedID(command.Guard.Id))
	} else if !command.IsStep && !isFailure(result) {
		t.commands.Store(history.appendRecord(&CommandRecord{Id: command.Guard.GetId(), Outcome: command.Outcome}))
	}
	return result
}

// isFailure judges a ChangeVolumes by its first change.
func isFailure(result any) bool {
	if failures, isList := result.([]error); isList && len(failures) > 0 {
		return failures[0] != nil
	}
	_, isError := result.(error)
	return isError
}
