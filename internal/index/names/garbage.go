package names

import (
	"bytes"
	"slices"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// enqueueGarbage makes the garbage queue the owner of a file. It ignores an empty fileID.
func (t *transaction) enqueueGarbage(fileID []byte) {
	if len(fileID) > 0 {
		t.writeValue(makeGarbageKey(t.state.TimeMs+t.state.Settings.GarbageDelayMs, fileID), []byte{})
	}
}

// getGarbageLimit returns the highest due time of the files that may be deleted.
//
// The garbage delay is positive, so whatever becomes garbage during a hold is due after the hold's start.
// A hold starts at the log time, so the limit never decreases, and that of a stale snapshot is safe.
func getGarbageLimit(state *schema.State) int64 {
	limit := state.TimeMs
	for _, hold := range state.Holds {
		limit = min(limit, hold.StartTimeMs)
	}
	return limit
}

// ListDueGarbage returns up to limit files that may be deleted, in the order of the queue. after is the
// last entry of the previous page, or nil. The reader may be arbitrarily stale.
//
// A file of an expired lease may be unsaved, and its upload may still be running. The caller must not
// propose RemoveGarbage for it until it can no longer be saved.
func ListDueGarbage(reader Reader, after *schema.Garbage, limit int) ([]*schema.Garbage, error) {
	s := newSnapshot(reader)
	startKey := getSuccessor(makeGarbageKey(after.GetDueTimeMs(), after.GetFileId()))
	var entries []*schema.Garbage
	for row := range s.scanRange(startKey, makeGarbageKey(getGarbageLimit(s.state)+1, nil)) {
		if len(entries) >= limit {
			break
		}
		dueTimeMs, fileID := splitNumberedKey(row.key)
		entries = append(entries, &schema.Garbage{DueTimeMs: int64(dueTimeMs), FileId: bytes.Clone(fileID)})
	}
	return getResult(&s.view, entries)
}

// findGarbageWatermark returns schema.QueryResult.GarbageWatermarkMs. The parts of an object wait for a timer, and then in the queue.
func (s *snapshot) findGarbageWatermark() int64 {
	watermarkMs := s.state.TimeMs
	limitByFirstRow := func(table byte, delayMs int64) {
		for row := range s.scanPrefix([]byte{table}, nil) {
			dueTimeMs, _ := splitNumberedKey(row.key)
			watermarkMs = min(watermarkMs, int64(dueTimeMs)-delayMs)
			return
		}
	}
	partRetentionMs := s.state.Settings.GetPartRetentionMs()
	limitByFirstRow(timerTable, partRetentionMs)
	limitByFirstRow(garbageTable, partRetentionMs+s.state.Settings.GetGarbageDelayMs())
	return watermarkMs
}

func (t *transaction) removeGarbage(command *schema.RemoveGarbage) {
	limit := getGarbageLimit(t.state)
	for _, entry := range command.Entries {
		if entry.DueTimeMs <= limit {
			t.deleteRow(makeGarbageKey(entry.DueTimeMs, entry.FileId))
			t.setOwnedBit(entry.FileId, 0)
		}
	}
}

func (t *transaction) acquireHold(operation *schema.AcquireHold, result *schema.OperationResult) schema.Status {
	if len(t.state.Holds) >= schema.MaxHoldCount {
		return schema.Status_LIMIT_EXCEEDED
	}
	result.Id, result.ExpireTimeMs = t.issueID(), t.state.TimeMs+operation.DurationMs
	t.state.Holds = append(t.state.Holds, &schema.Hold{Id: result.Id, StartTimeMs: t.state.TimeMs, ExpireTimeMs: result.ExpireTimeMs})
	return schema.Status_OK
}

// findHold returns the hold's index, or -1. The report that passes a hold's expiry time removes it.
func (t *transaction) findHold(id uint64) int {
	return slices.IndexFunc(t.state.Holds, func(hold *schema.Hold) bool { return hold.Id == id })
}

func (t *transaction) renewHold(operation *schema.RenewHold, result *schema.OperationResult) schema.Status {
	index := t.findHold(operation.Id)
	if index < 0 {
		return schema.Status_NO_SUCH_HOLD
	}
	// Several hosts may share a hold, so a renewal never shortens it.
	hold := t.state.Holds[index]
	hold.ExpireTimeMs = max(hold.ExpireTimeMs, t.state.TimeMs+operation.DurationMs)
	result.ExpireTimeMs = hold.ExpireTimeMs
	return schema.Status_OK
}

func (t *transaction) releaseHold(operation *schema.ReleaseHold) schema.Status {
	index := t.findHold(operation.Id)
	if index < 0 {
		return schema.Status_NO_SUCH_HOLD
	}
	t.state.Holds = slices.Delete(t.state.Holds, index, index+1)
	return schema.Status_OK
}
