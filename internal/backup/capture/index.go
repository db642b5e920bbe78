package capture

import (
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
)

// indexCopy is the coordinator's work on the name index. It does nothing in a cluster without one.
type indexCopy struct {
	*backup
	connection *indexcopy.Index
	// hold is nil without an index, or with holdErr.
	hold    *indexcopy.Hold
	holdErr error

	// save sets the remaining fields, which are the arguments of indexcopy.Merge.
	saved                           *repository.IndexBackup
	savedTimeMs, garbageWatermarkMs int64
}

// holdIndex leaves it to save to report an unavailable index. The caller releases the result.
func (b *backup) holdIndex(ctx context.Context) (*indexCopy, error) {
	connection, err := indexcopy.Connect(ctx, b.Cluster)
	if err != nil {
		return nil, err
	}
	c := &indexCopy{backup: b, connection: connection}
	if connection != nil {
		c.hold, c.holdErr = connection.AcquireHold(ctx)
	} else if indexcopy.GetCurrentPoint(b.previous.GetIndex()) != nil {
		c.holdErr = errors.New("the previous backup has S3 buckets, but the metadata nodes list no name index; start them with --index, or use another target")
	}
	return c, nil
}

func (c *indexCopy) release(ctx context.Context) {
	if c.hold != nil {
		c.hold.Release(ctx)
	}
	c.connection.Close()
}

// runWithHold fails unless the hold has lasted until the end of work.
func (c *indexCopy) runWithHold(ctx context.Context, work func(context.Context) error) error {
	if c.hold == nil {
		return work(ctx)
	}
	if err := runWithBackground(ctx, []func(context.Context) error{c.hold.KeepAlive}, work); err != nil {
		return err
	}
	return c.hold.Renew(ctx)
}

// save precedes the listing of the volumes.
func (c *indexCopy) save(ctx context.Context, progress *progressLog) (err error) {
	if c.savedTimeMs = c.start.LatestTimeMs; c.hold == nil {
		return c.holdErr
	}
	if c.garbageWatermarkMs, err = c.hold.ReadGarbageWatermark(ctx); err != nil {
		return err
	}
	config := indexcopy.SaveConfig{Repository: c.repository, Generation: c.generation, Stored: progress.indexFiles, OnFile: progress.addIndexFile}
	if c.saved, err = c.hold.Save(ctx, config); err != nil {
		return err
	}
	cluster, err := c.describeCluster(ctx, nil)
	c.savedTimeMs = cluster.GetLatestTimeMs()
	return err
}

// addToManifest sets manifest.Index, with every earlier point that is intact. It adds to causes if the index has diverged.
func (c *indexCopy) addToManifest(ctx context.Context, manifest *repository.Manifest, causes *refusal) error {
	previous := indexcopy.LimitTimes(c.previous.GetIndex(), c.getTimeLimitMs())
	// Nobody has deleted the objects of a replaced index, so they stay live, like missing files.
	if indexcopy.MarkReplacedPoints(previous, c.saved, c.confirmed.hasCause(repository.RefusalCause_EMPTY_INDEX, "")) {
		description := "the name index was replaced by an empty one"
		if point := indexcopy.GetCurrentPoint(c.saved); point.GetParentHistoryId() != 0 && point.RootHistoryId == 0 {
			description += ", or restored more than once"
		}
		causes.addDivergence(manifest, repository.RefusalCause_EMPTY_INDEX, description)
	}
	if indexcopy.HasReplacedPoint(previous) {
		// The index has lost its later deletes too.
		manifest.OutdatedSinceMs = max(1, c.previous.GetDeletesTime().UnixMilli())
	}
	if indexcopy.GetCurrentPoint(previous).GetIsReplaced() && indexcopy.GetCurrentPoint(c.saved) == nil {
		manifest.Index = previous
		return nil
	}
	if description := indexcopy.DescribeDivergence(previous, c.saved); description != "" {
		causes.addDivergence(manifest, repository.RefusalCause_DIVERGED_INDEX, description)
	}
	manifest.Index = indexcopy.Merge(previous, c.saved, c.savedTimeMs, c.garbageWatermarkMs)
	if slices.Contains(c.RepairedVolumes, 0) {
		return indexcopy.RemoveDamagedPoints(ctx, c.repository, manifest.Index)
	}
	return nil
}
