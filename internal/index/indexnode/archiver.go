package indexnode

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// segmentCostBytes is added to the size of each segment, so that a slow index gets a checkpoint after about 1,000 files.
	segmentCostBytes = 64 << 10
	// archivePagesPerFile is the size of an archive file, in units of Limits.PageBytes.
	archivePagesPerFile = 16
	// reserveSegmentBytes is the size of a segment after one has found no space. Only small files may use the disks' reserve.
	reserveSegmentBytes = 64 << 10
	// The archiver lists the archive again after this many steps, and so fills the gap that a lost file leaves.
	stepsPerListing    = 4
	archiveStepTimeout = 5 * time.Minute
	// pruneTimeout keeps an obsolete file that is unavailable from delaying the next segment.
	pruneTimeout = 3 * time.Second
	// minTakeoverInterval is the least unit of the time for which a node waits for a preceding one.
	minTakeoverInterval = time.Second
)

// archiver copies the journal and checkpoints to the archive. A node does that unless one with a lower index
// has recently succeeded. So does every node without a majority, since it may be the last one with its commands.
type archiver struct {
	replica *replica
	storage archive.Storage
	// predecessorTime is the last success of a node with a lower index, or when this node last had no reason to expect one.
	predecessorTime time.Time
	// The remaining fields are zero while another node archives.
	archiveProgress
}

type archiveProgress struct {
	// archived counts the journal since the start of the last checkpoint.
	archived        archive.Summary
	needsCheckpoint bool
	// hasGap is set until a checkpoint has made up for commands that the archive lacks.
	hasGap       bool
	needsPruning bool
	stepCount    int

	cursor journal.Cursor
	// pending has pendingCount commands that follow archived. They wait while they only report clocks and renew leases.
	pending           []byte
	pendingCount      uint64
	hasPendingChanges bool
	// lacksSpace is set once a segment has found no space.
	lacksSpace bool

	checkpoint *pebblestore.Checkpoint // nil unless one is being saved
	writer     *archive.CheckpointWriter
	nextKey    []byte
}

func (r *replica) runArchiver(ctx context.Context) (err error) {
	a := &archiver{replica: r, storage: r.node.config.Archive, predecessorTime: time.Now()}
	defer func() { err = errors.Join(err, a.resetProgress()) }()
	return r.repeatStep(ctx, func(ctx context.Context, state *schema.State) error {
		ctx, cancel := context.WithTimeout(ctx, archiveStepTimeout)
		defer cancel()
		r.archiveStatus.addSample(state)
		err := a.runStep(ctx, state)
		if r.archiveStatus.recordError(err); err != nil && !errors.Is(ctx.Err(), context.Canceled) {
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
	a.replica.archiveStatus.recordStandby()
	return err
}

func (a *archiver) runStep(ctx context.Context, state *schema.State) error {
	r := a.replica
	if !hasHistory(state) {
		r.archiveStatus.recordArchived(state.Sequence)
	}
	if state.HistoryId == 0 || !r.log.Status().Intact {
		a.predecessorTime = time.Now()
		return a.resetProgress()
	}
	if r.hasMajority() && a.hasWorkingPredecessor(ctx, state) && a.checkpoint == nil {
		return a.resetProgress()
	}
	if a.stepCount++; a.archived.HistoryID == 0 || a.stepCount > stepsPerListing {
		if err := a.loadProgress(ctx, state); errors.Is(err, errRolledBack) {
			return a.resetProgress() // The node has nothing to add. Only with a majority can it tell a rollback from its own lag.
		} else if err != nil {
			return err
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

// hasWorkingPredecessor also takes over what the peers know about the archive. Each node waits one interval longer
// than the preceding one, so that they do not all start at once.
func (a *archiver) hasWorkingPredecessor(ctx context.Context, state *schema.State) bool {
	node := a.replica.node
	rank := computeWorkShare(state, node.config.NodeIndex).rank
	if rank < 0 {
		rank = node.config.NodeIndex
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.LastStep)
	defer cancel()
	for _, peer := range node.listPeers(ctx) {
		other := peer.status.Archiver
		if other == nil {
			continue
		}
		a.replica.archiveStatus.recordArchived(other.ArchivedSequence)
		successTime := time.Now().Add(-time.Duration(other.SuccessAgeMs) * time.Millisecond)
		// A node without a majority succeeds too, but only with the commands that it has.
		isPredecessor := int(peer.status.NodeIndex) < node.config.NodeIndex && peer.status.Phase == indexrpc.NodeStatus_SERVING
		if isPredecessor && successTime.After(a.predecessorTime) {
			a.predecessorTime = successTime
		}
	}
	interval := max(getMaintenanceInterval(state), minTakeoverInterval)
	return rank > 0 && time.Since(a.predecessorTime) < time.Duration(rank)*interval+interval/2
}

// loadProgress continues from the last restore point whose files are available.
func (a *archiver) loadProgress(ctx context.Context, state *schema.State) error {
	files, err := a.listFiles(ctx, state)
	if err != nil {
		return err
	}
	catalog := archive.NewCatalog(files)
	summary := catalog.GetHistory(state.HistoryId).Summarize()
	if a.checkpoint != nil {
		a.correctProgress(summary)
		return nil
	}
	a.archiveProgress = archiveProgress{
		archived: summary, needsCheckpoint: summary.HasInheritedCheckpoint,
		needsPruning: len(catalog.ListObsoleteFiles(state.HistoryId, state.ParentHistoryId)) > 0,
	}
	if summary.Sequence > 0 {
		return nil
	}
	parent := a.replica.node.config.RestorePoint
	if state.ClusterVersion >= uint32(version.Cluster5) && parent.HistoryID == state.ParentHistoryId && catalog.HasPoint(parent) {
		a.archived.Sequence, a.needsCheckpoint = parent.Sequence, true // A branch fits on full disks, unlike a checkpoint.
	} else {
		a.skipJournal(state.Sequence)
	}
	return nil
}

// correctProgress applies a listing while a checkpoint is being saved, which can wait for space indefinitely.
func (a *archiver) correctProgress(summary archive.Summary) {
	a.stepCount = 0
	switch {
	case summary.Sequence >= a.archived.Sequence:
		a.hasGap = false
	case summary.Sequence == 0:
		a.hasGap = true
	case !a.hasGap:
		a.continueAfter(summary.Sequence)
	}
}

// listFiles fails if the log may be a copy, whose commands must not be joined to those of the original.
func (a *archiver) listFiles(ctx context.Context, state *schema.State) ([]archive.File, error) {
	r := a.replica
	if r.isConfirmed() || r.log.HasEverLapsed() {
		return a.storage.ListFiles(ctx)
	}
	files, err := r.listConfirmedArchive(ctx)
	if err != nil {
		return nil, err
	}
	return files, r.compareWithArchive(ctx, state, files)
}

// recordSuccess publishes the progress. Commands that change nothing count as archived.
func (a *archiver) recordSuccess() {
	sequence := a.archived.Sequence
	if a.hasGap {
		sequence = 0
	} else if !a.hasPendingChanges {
		sequence += a.pendingCount
	}
	a.replica.archiveStatus.recordSuccess(sequence)
}

// continueAfter discards the pending commands. The next segment starts after sequence.
func (a *archiver) continueAfter(sequence uint64) {
	a.archived.Sequence, a.pending, a.pendingCount, a.hasPendingChanges = sequence, nil, 0, false
}

// skipJournal continues after sequence, and leaves the gap to a checkpoint.
func (a *archiver) skipJournal(sequence uint64) {
	a.continueAfter(sequence)
	a.needsCheckpoint, a.hasGap = true, true
}

func (a *archiver) getFileBytes() int {
	return archivePagesPerFile * a.replica.node.config.Limits.PageBytes
}

func (a *archiver) saveJournal(ctx context.Context, appliedSequence uint64) error {
	for {
		lastSequence := a.archived.Sequence + a.pendingCount
		isAtEnd := lastSequence >= appliedSequence
		segmentBytes := a.getFileBytes()
		if a.lacksSpace {
			segmentBytes = min(segmentBytes, reserveSegmentBytes)
		}
		if len(a.pending) >= segmentBytes || isAtEnd && a.hasPendingChanges {
			err := a.savePending(ctx)
			if rpc.CodeOf(err) == rpc.NoSpace && !a.lacksSpace {
				a.lacksSpace = true
				a.continueAfter(a.archived.Sequence)
				continue
			} else if err != nil {
				return err
			}
			a.archived.JournalBytes += int64(len(a.pending))
			a.archived.SegmentCount++
			a.continueAfter(lastSequence)
			a.recordSuccess()
		}
		if isAtEnd {
			a.recordSuccess()
			return nil
		}
		records, err := a.readCommands(ctx, lastSequence+1, min(segmentBytes, a.replica.node.config.Limits.PageBytes))
		if needsCheckpoint(err) {
			a.skipJournal(appliedSequence)
			return nil
		} else if len(records) == 0 { // After a restart, the store may be ahead of the journal.
			return err
		}
		for _, record := range records {
			a.pending, a.hasPendingChanges = record.AppendTo(a.pending), a.hasPendingChanges || changesRows(record.Command)
			if a.pendingCount++; len(a.pending) >= segmentBytes {
				break
			}
		}
	}
}

// followsRestorePoint reports whether firstSequence is the first command after the restore of this index.
func (a *archiver) followsRestorePoint(firstSequence uint64) bool {
	point := a.replica.node.config.RestorePoint
	return point != archive.Point{} && firstSequence == point.Sequence+1
}

func (a *archiver) savePending(ctx context.Context) error {
	last := archive.Point{HistoryID: a.archived.HistoryID, Sequence: a.archived.Sequence + a.pendingCount}
	if a.followsRestorePoint(a.archived.Sequence + 1) {
		return archive.SaveBranch(ctx, a.storage, a.replica.node.config.RestorePoint, last, a.pending)
	}
	return archive.SaveSegment(ctx, a.storage, a.archived.Sequence+1, last, a.pending)
}

// readCommands takes from a peer what the node's own journal lacks, as after the copy of a checkpoint. Otherwise
// the archive would need a new checkpoint, for which full disks have no space.
func (a *archiver) readCommands(ctx context.Context, firstSequence uint64, maxBytes int) ([]journal.Record, error) {
	node := a.replica.node
	if a.followsRestorePoint(firstSequence) {
		return []journal.Record{node.config.newRestoreRecord()}, nil
	}
	records, err := a.replica.journal.Read(&a.cursor, firstSequence, int64(maxBytes))
	if needsCheckpoint(err) {
		for _, source := range node.listPeers(ctx) {
			if fetched, _, fetchErr := node.readPeerJournal(ctx, source, firstSequence); fetchErr == nil {
				return fetched, nil
			}
		}
	}
	return records, err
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
			a.hasGap = a.needsCheckpoint
			a.recordSuccess()
			return err
		}
		a.recordSuccess()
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
	a.needsPruning = false // The next listing finds what remains.
	ctx, cancel := context.WithTimeout(ctx, pruneTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentDeletes)
	for _, file := range catalog.ListObsoleteFiles(state.HistoryId, state.ParentHistoryId) {
		group.Go(func() error { return a.storage.DeleteFile(ctx, file.ID) })
	}
	return group.Wait()
}
