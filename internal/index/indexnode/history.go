package indexnode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The disks of a restarted majority may be copies, and only the archive, the volume servers and the running gateways witness
// this log. So a node proposes no command, answers no query and deletes no file until the log is confirmed: by a peer whose
// own confirmation has not lapsed, or by a comparison with the archive and the volume servers.

const (
	historyCheckTimeout = time.Minute
	// maxHistoryCheckInterval bounds the delay between two failed comparisons.
	maxHistoryCheckInterval = 2 * time.Second
	restoreAdvice           = `restore the index (docs/name-index.md#restore-the-index)`
	haltAdvice              = "start it on an empty directory or, if no majority is ready, " + restoreAdvice
)

// errRolledBack reports that the archive has a command which the node's journal lacks.
var errRolledBack = errors.New("index disks were restored from a copy")

func (r *replica) isConfirmed() bool {
	select {
	case <-r.log.Confirmed():
		return true
	default:
		return false
	}
}

// waitUntilConfirmed waits for at most timeouts.Request.
func (r *replica) waitUntilConfirmed(ctx context.Context) error {
	if r.isConfirmed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	select {
	case <-r.log.Confirmed():
		return nil
	case <-ctx.Done():
	}
	if cause := r.historyProblem.Load(); cause != nil {
		return rpc.Errorf(rpc.Unavailable, "the index has yet to compare its log with its archive: %v", *cause)
	}
	return rpc.Errorf(rpc.Unavailable, "the index has yet to compare its log with its archive")
}

// checkWitnessedPosition halts the node, and fails, if the log has lost a position that witness has seen.
func (r *replica) checkWitnessedPosition(ctx context.Context, witness string, position *history.Position) error {
	if r.log.History().GetPosition() == nil { // Without an incarnation, a position from before a restore would count as lost.
		return nil
	}
	switch relation := r.log.History().Compare(position); {
	case relation <= history.Replaced, relation == history.Foreign: // The latter precedes a restore.
		return nil
	case relation == history.AheadInEra && r.hasMajority(): // This process has committed, so the era follows any rollback.
		return nil
	}
	outcome := make(chan error, 1)
	r.log.StartHistoryCheck(replog.HistoryCheck{Witness: witness, Positions: []*history.Position{position}}, func(err error) { outcome <- err })
	select {
	case err := <-outcome:
		if errors.Is(err, replog.ErrForeignHistory) {
			return nil
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// confirmHistory runs the comparison after the start, and after each lapse of the confirmation.
func (r *replica) confirmHistory(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: warningInterval}
	for delay := retryInterval; ctx.Err() == nil; {
		lapsed := r.log.Lapsed()
		if r.isConfirmed() {
			r.historyProblem.Store(nil)
			delay = retryInterval
			select {
			case <-lapsed:
			case <-ctx.Done():
			}
			continue
		}
		err := r.waitForLog(ctx, nil)
		if err == nil && !r.isConfirmed() {
			if err = r.checkHistory(ctx); err != nil && ctx.Err() == nil {
				warnings.Do(func() {
					r.node.config.Logger.Warn("the index does not serve until its log matches its archive", "error", err)
				})
				delay = min(2*delay, maxHistoryCheckInterval)
			}
		}
		// Both calls fail only once the log has stopped.
		switch {
		case err == nil:
			_ = r.log.Confirm()
		case errors.Is(err, errRolledBack):
			_ = r.log.Halt(err.Error())
			return nil
		default:
			r.historyProblem.Store(&err)
		}
		async.Sleep(ctx, delay)
	}
	return nil
}

// checkHistory returns nil if the log of the majority has every archived command, and every position that a quorum of the witnesses has synced.
func (r *replica) checkHistory(ctx context.Context) error {
	if r.node.config.Archive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, historyCheckTimeout)
	defer cancel()
	files, err := r.listConfirmedArchive(ctx)
	if err != nil {
		return err
	}
	// The archive has only committed commands, so the store now has those of the listing, unless they are lost.
	if err := r.waitForLog(ctx, nil); err != nil {
		return err
	}
	state, err := r.readState()
	if err != nil {
		return err
	}
	if err := r.compareWithArchive(ctx, state, files); err != nil {
		return err
	}
	if err := r.compareWithWitnesses(ctx); err != nil {
		return err
	}
	return r.waitForLog(ctx, nil) // The majority may have stopped meanwhile.
}

func (r *replica) listConfirmedArchive(ctx context.Context) ([]archive.File, error) {
	config := &r.node.config
	if config.Files != nil {
		if err := config.Files.CheckArchiveConfirmed(ctx); err != nil {
			return nil, err
		}
	}
	return config.ComparedArchive.ListFiles(ctx)
}

// compareWithArchive returns nil if state continues the archive that consists of files.
func (r *replica) compareWithArchive(ctx context.Context, state *schema.State, files []archive.File) error {
	config := &r.node.config
	waiver, err := config.readWaiver()
	if err != nil {
		return err
	}
	files = archive.IgnoreErrorsOfNamedFiles(files)
	catalog := archive.NewCatalog(files)
	own := catalog.GetHistory(state.HistoryId)
	if lastSequence := own.GetLastSequence(); lastSequence > state.Sequence {
		return fmt.Errorf("%w: the archive has command %d, and the log ends at %d", errRolledBack, lastSequence, state.Sequence)
	}
	archived, err := own.ReadLastSegment(ctx, config.ComparedArchive)
	if err != nil {
		return err
	}
	if err := r.compareRecords(archived); err != nil {
		return err
	}
	for _, other := range slices.Backward(catalog) {
		if other != own && !other.HasFile(waiver.hasFile) && !isSuperseded(other, own, state) {
			return fmt.Errorf("the archive has history %d, which this index lacks, so its disks are outdated or were bootstrapped again; %s",
				other.ID(), restoreAdvice)
		}
	}
	isWaived := func(file archive.File) bool { return waiver.hasFile(file.ID) }
	if err := archive.CheckAvailable(slices.DeleteFunc(files, isWaived)); err != nil {
		return fmt.Errorf(`%w; start its volume servers, or see "smalti admin index delete-unreadable"`, err)
	}
	if hasHistory(state) || waiver != nil || config.Files == nil {
		return nil
	}
	return config.Files.CheckUnused(ctx)
}

// hasHistory is false before the first bucket or upload, when there is nothing to archive.
func hasHistory(state *schema.State) bool { return state.HistoryId != 0 || state.ParentHistoryId != 0 }

// isSuperseded reports whether state was restored from other or from a successor, or has been archived after it.
func isSuperseded(other, own *archive.History, state *schema.State) bool {
	if other.ID() <= state.ParentHistoryId {
		return true
	}
	return own.GetLastSequence() > 0 && (other.ID() < own.ID() || other.GetLastSaveTime().Before(own.GetLastSaveTime()))
}

// compareRecords skips the commands that the journal has trimmed. An unconfirmed log does not grow, so a confirmed one has passed those.
func (r *replica) compareRecords(archived []journal.Record) error {
	if err := r.journal.Flush(); err != nil {
		return err
	}
	firstSequence, _ := r.journal.GetRange()
	archived = slices.DeleteFunc(archived, func(record journal.Record) bool { return record.Sequence < firstSequence })
	for cursor := new(journal.Cursor); len(archived) > 0; {
		records, err := r.journal.Read(cursor, archived[0].Sequence, int64(r.node.config.Limits.PageBytes))
		if err != nil {
			return err
		} else if len(records) == 0 {
			return fmt.Errorf("the journal does not have command %d yet", archived[0].Sequence)
		}
		count := min(len(records), len(archived))
		for index, record := range records[:count] {
			if !bytes.Equal(record.Command, archived[index].Command) {
				return fmt.Errorf("%w: command %d of the archive differs from that of the log", errRolledBack, record.Sequence)
			}
		}
		archived = archived[count:]
	}
	return nil
}
