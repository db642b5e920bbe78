package indexnode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// segmentCostBytes is added to the size of each segment, so that a slow index gets a checkpoint after about 1,000 files.
	segmentCostBytes = 64 << 10
	// archivePagesPerFile is the size of an archive file, in units of Limits.PageBytes.
	archivePagesPerFile = 16
	// The archiver lists the archive again after this many steps, and so fills the gap that a lost file leaves.
	stepsPerListing    = 60
	archiveStepTimeout = 5 * time.Minute
)

// archiver copies the journal and checkpoints to the archive. The first of the nodes that report does that.
// So does every node without a majority, since it may be the last one with its commands.
type archiver struct {
	replica *replica
	storage archive.Storage
	// hasCheckedRollback is set once the log has been compared with the archive.
	hasCheckedRollback bool
	// The remaining fields are zero while another node archives.
	archiveProgress
}

type archiveProgress struct {
	// archived counts the journal since the start of the last checkpoint.
	archived        archive.Summary
	needsCheckpoint bool
	needsPruning    bool
	stepCount       int

	cursor journal.Cursor
	// pending has pendingCount commands that follow archived. They wait while they only report clocks and renew leases.
	pending           []byte
	pendingCount      uint64
	hasPendingChanges bool

	checkpoint *pebblestore.Checkpoint // nil unless one is being saved
	writer     *archive.CheckpointWriter
	nextKey    []byte
}

// archiveStatus is the part of an archiver that other goroutines read.
type archiveStatus struct {
	mutex sync.Mutex
	// failureTime is the start of the first of the steps that have failed since the last success, or zero.
	failureTime time.Time
	err         error
}

func (s *archiveStatus) recordStep(startTime time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.failureTime = startTime
	}
	s.err = err
}

func (s *archiveStatus) describeFailure() (problem string, durationMs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		return "", 0
	}
	return s.err.Error(), time.Since(s.failureTime).Milliseconds()
}

func (r *replica) runArchiver(ctx context.Context) (err error) {
	a := &archiver{replica: r, storage: r.node.config.Archive}
	defer func() { err = errors.Join(err, a.resetProgress()) }()
	return r.repeatStep(ctx, func(ctx context.Context, state *schema.State) error {
		ctx, cancel := context.WithTimeout(ctx, archiveStepTimeout)
		defer cancel()
		startTime, err := time.Now(), a.runStep(ctx, state)
		if r.archiveStatus.recordStep(startTime, err); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
			r.node.config.Logger.Warn("archiving the index failed, and will be repeated", "error", err)
		}
		return nil
	})
}

func (a *archiver) resetProgress() (err error) {
	if a.checkpoint != nil {
		err = a.checkpoint.Close()
	}
	a.archiveProgress = archiveProgress{}
	return err
}

func (a *archiver) runStep(ctx context.Context, state *schema.State) error {
	r := a.replica
	if state.HistoryId == 0 || !r.log.Status().Intact {
		return a.resetProgress()
	}
	hasMajority := r.hasMajority()
	if hasMajority && !a.hasCheckedRollback {
		return a.checkRollback(ctx, state.HistoryId)
	}
	if hasMajority && !computeWorkShare(state, r.node.config.NodeIndex).includes(0) {
		return a.resetProgress()
	}
	if a.stepCount++; a.archived.HistoryID == 0 || a.stepCount > stepsPerListing && a.checkpoint == nil {
		catalog, err := archive.LoadCatalog(ctx, a.storage)
		if err != nil {
			return err
		}
		a.archiveProgress = archiveProgress{needsPruning: len(catalog.ListObsoleteFiles(state.HistoryId, state.ParentHistoryId)) > 0}
		if a.archived = catalog.GetHistory(state.HistoryId).Summarize(); a.archived.Sequence == 0 {
			a.skipJournal(state.Sequence)
		}
	}
	if err := a.saveJournal(ctx, state.Sequence); err != nil {
		return err
	}
	if err := a.continueCheckpoint(ctx); err != nil || !a.needsPruning {
		return err
	}
	return a.pruneArchive(ctx, state)
}

// checkRollback halts the node if the archive has commands that the log lacks.
func (a *archiver) checkRollback(ctx context.Context, historyID int64) error {
	catalog, err := archive.LoadCatalog(ctx, a.storage)
	if err != nil {
		return err
	}
	if err := a.replica.waitForWrites(ctx, nil); err != nil {
		return err
	}
	a.hasCheckedRollback = true
	last := catalog.GetHistory(historyID).Summarize()
	if _, appliedSequence := a.replica.progress.getSequences(); appliedSequence < last.Sequence {
		return a.replica.log.Halt(fmt.Sprintf(`the archive has command %d and the log ends at %d, so index disks were restored from a copy; `+
			`restore the index from "smalti admin index restore-points"`, last.Sequence, appliedSequence))
	}
	return nil
}

// skipJournal continues after sequence, and leaves the gap to a checkpoint.
func (a *archiver) skipJournal(sequence uint64) {
	a.archived.Sequence, a.pending, a.pendingCount, a.hasPendingChanges, a.needsCheckpoint = sequence, nil, 0, false, true
}

func (a *archiver) getFileBytes() int {
	return archivePagesPerFile * a.replica.node.config.Limits.PageBytes
}

func (a *archiver) saveJournal(ctx context.Context, appliedSequence uint64) error {
	for {
		lastSequence := a.archived.Sequence + a.pendingCount
		isAtEnd := lastSequence >= appliedSequence
		if len(a.pending) >= a.getFileBytes() || isAtEnd && a.hasPendingChanges {
			if err := archive.SaveSegment(ctx, a.storage, a.archived.Sequence+1, archive.Point{HistoryID: a.archived.HistoryID, Sequence: lastSequence}, a.pending); err != nil {
				return err
			}
			a.archived.JournalBytes += int64(len(a.pending))
			a.archived.SegmentCount++
			a.archived.Sequence, a.pending, a.pendingCount, a.hasPendingChanges = lastSequence, nil, 0, false
		}
		if isAtEnd {
			return nil
		}
		records, err := a.replica.journal.Read(&a.cursor, lastSequence+1, int64(a.replica.node.config.Limits.PageBytes))
		if needsCheckpoint(err) {
			a.skipJournal(appliedSequence)
			return nil
		} else if len(records) == 0 { // After a restart, the store may be ahead of the journal.
			return err
		}
		for _, record := range records {
			a.pending, a.hasPendingChanges = record.AppendTo(a.pending), a.hasPendingChanges || changesRows(record.Command)
			a.pendingCount++
		}
	}
}

func changesRows(encoded []byte) bool {
	command, err := names.DecodeCommand(encoded)
	return err != nil || len(command.GetBatch().GetOperations()) > 0 || command.GetBatch() == nil && command.GetReportNode() == nil
}

// continueCheckpoint starts a checkpoint once the journal after the last one is as large, and saves pages for one interval.
func (a *archiver) continueCheckpoint(ctx context.Context) error {
	node := a.replica.node
	journalBytes := a.archived.JournalBytes + int64(a.archived.SegmentCount)*segmentCostBytes
	if a.checkpoint == nil && (a.needsCheckpoint || journalBytes > max(a.archived.CheckpointBytes, node.config.Limits.ArchiveJournalBytes)) {
		if err := a.startCheckpoint(); err != nil {
			return err
		}
	}
	for startTime := time.Now(); a.checkpoint != nil && time.Since(startTime) < idleReportInterval; {
		pageStartTime := time.Now()
		page, nextKey, err := a.checkpoint.ReadPage(a.nextKey, a.getFileBytes())
		if err != nil {
			return err
		}
		if err := a.writer.SavePage(ctx, page, nextKey == nil); err != nil {
			return err
		}
		a.archived.CheckpointBytes += int64(len(page))
		if a.nextKey = nextKey; nextKey == nil {
			err, a.checkpoint, a.needsPruning = a.checkpoint.Close(), nil, true
			return err
		}
		node.limitRate(ctx, pageStartTime, len(page))
	}
	return nil
}

func (a *archiver) startCheckpoint() error {
	checkpoint, err := a.replica.store.NewCheckpoint()
	if err != nil {
		return err
	}
	state, err := names.ReadState(checkpoint)
	if err != nil {
		return cmp.Or(err, checkpoint.Close())
	}
	a.checkpoint, a.writer = checkpoint, archive.NewCheckpointWriter(a.storage, archive.Point{HistoryID: state.HistoryId, Sequence: state.Sequence})
	a.archived, a.needsCheckpoint = archive.Summary{Point: a.archived.Point}, false
	return nil
}

func (a *archiver) pruneArchive(ctx context.Context, state *schema.State) error {
	catalog, err := archive.LoadCatalog(ctx, a.storage)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletes)
	for _, file := range catalog.ListObsoleteFiles(state.HistoryId, state.ParentHistoryId) {
		group.Go(func() error { return a.storage.DeleteFile(ctx, file.ID) })
	}
	err = group.Wait()
	a.needsPruning = err != nil
	return err
}
