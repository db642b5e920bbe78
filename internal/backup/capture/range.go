package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
)

const (
	// volumesPerSegmentWriter keeps the writers busy while volumes read and write their records.
	volumesPerSegmentWriter = 2
	// maxFailedVolumeCount ends a backup that cannot complete, and maxUnavailableVolumeCount one during an outage of much of the cluster.
	maxFailedVolumeCount      = 256
	maxUnavailableVolumeCount = 4096
	// maxImportPassCount bounds the passes over the import volumes whose maps change.
	maxImportPassCount = 5
)

const incompleteOutcome = "have failed, so the backup is not complete; the next one keeps what this one has copied"

// rangeCopy brings the volumes of one host up to date, for one run.
type rangeCopy struct {
	*backup
	run      *repository.Run
	progress *progressLog
	pacer    pacer
	// writers has one element for each segment that may be written at once.
	writers     chan *repository.SegmentWriter
	failures    clusterclient.VolumeFailures
	unavailable unavailableVolumes
}

// copyRange calls prepare, and then lists and copies the volumes.
func (b *backup) copyRange(
	ctx context.Context, runs *repository.RunListing, run *repository.Run, prepare func(context.Context, *progressLog) error,
) (*repository.RangeResult, error) {
	progress, err := b.loadProgress(ctx, runs)
	if err != nil {
		return nil, err
	}
	c := &rangeCopy{backup: b, run: run, progress: progress, pacer: newPacer(b.MaxBytesPerSecond), writers: make(chan *repository.SegmentWriter, b.SegmentConcurrency)}
	c.unavailable.causes = map[uint32]error{}
	for range b.SegmentConcurrency {
		c.writers <- b.repository.NewSegmentWriter()
	}
	background := []func(context.Context) error{progress.writePeriodically}
	if b.MaxBytesPerSecond == 0 {
		background = append(background, func(ctx context.Context) error { return c.pacer.followLoad(ctx, b.Cluster) })
	}
	err = runWithBackground(ctx, background, func(ctx context.Context) error {
		if err := prepare(ctx, progress); err != nil {
			return err
		}
		if err := c.copyChangedVolumes(ctx); err != nil {
			return err
		}
		if err := c.settleImports(ctx); err != nil {
			return err
		}
		return c.checkUnavailableImports(ctx)
	})
	result := &repository.RangeResult{Range: b.Volumes, HasOnlyOwnErasures: true}
	c.unavailable.addToResult(result)
	for _, summary := range progress.volumes {
		if !summary.IsDropped || summary.OldestDeletionMs != 0 {
			result.Volumes = append(result.Volumes, summary)
		}
	}
	return result, err
}

// visitVolumes lists the volumes of this host that a backup has.
func (c *rangeCopy) visitVolumes(ctx context.Context, visit func(*protocol.VolumeDigest)) error {
	return clusterclient.VisitVolumes(ctx, c.Cluster, func(listed *protocol.VolumeDigest) {
		if c.Volumes.Contains(cmp.Or(listed.ImportSource, listed.Volume)) && protocol.IsBackedUp(listed.Collection) {
			visit(listed)
		}
	})
}

func (c *rangeCopy) copyChangedVolumes(ctx context.Context) error {
	needsWork := map[uint32]bool{}
	for id, summary := range c.progress.volumes {
		needsWork[id] = !summary.IsDropped
	}
	err := c.visitVolumes(ctx, func(listed *protocol.VolumeDigest) {
		needsWork[listed.Volume] = listed.Digest == 0 || listed.Digest != c.progress.volumes[listed.Volume].GetDigest()
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(needsWork, func(id uint32, isChanged bool) bool {
		summary := c.progress.volumes[id]
		isDue := hasErasableFiles(summary, c.run) || summary.GetOldestDeletionMs() > c.getTimeLimitMs()
		return !isChanged && !isDue && !slices.Contains(c.RepairedVolumes, id)
	})
	return c.copyVolumes(ctx, slices.Sorted(maps.Keys(needsWork)))
}

// copyVolumes continues after the failure of a volume, so that the next run has little left to do.
func (c *rangeCopy) copyVolumes(ctx context.Context, ids []uint32) error {
	c.Counters.VolumeCount.Add(int64(len(ids)))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(volumesPerSegmentWriter * c.SegmentConcurrency)
	for _, id := range ids {
		group.Go(func() error {
			err := c.copyVolume(groupCtx, id)
			switch {
			case err == nil:
				c.Counters.DoneVolumeCount.Add(1)
			case groupCtx.Err() != nil:
				return groupCtx.Err()
			case !clusterclient.IsUnavailable(err) && !errors.Is(err, image.ErrCorrupt) && !repository.IsObjectFailure(err) && !errors.Is(err, errReplacedVolume):
				return fmt.Errorf("volume %d: %w", id, err)
			case c.failures.Add(id, err) >= maxFailedVolumeCount:
				return c.failures.Join("have failed, so the backup has stopped")
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), c.failures.Join(incompleteOutcome))
}

// settleImports copies import volumes again until a listing shows no new map. An importer deletes the files that only the
// previous map names, so a map and its files match only if the map is still the current one after they were copied.
func (c *rangeCopy) settleImports(ctx context.Context) error {
	isCopied := map[uint32]bool{}
	for _, summary := range c.progress.volumes {
		if summary.ImportSource != 0 {
			isCopied[summary.ImportSource] = true
		}
	}
	for passIndex := 0; len(isCopied) > 0; passIndex++ {
		var changedIDs []uint32
		isChanged := map[uint32]bool{}
		err := c.visitVolumes(ctx, func(listed *protocol.VolumeDigest) {
			summary := c.progress.volumes[listed.Volume]
			if isCopied[listed.ImportSource] && (summary == nil || summary.MapVersion != listed.MapVersion) {
				changedIDs, isChanged[listed.ImportSource] = append(changedIDs, listed.Volume), true
			}
		})
		if err != nil {
			return err
		} else if passIndex == maxImportPassCount {
			return c.markUnsettledImports(ctx, isChanged)
		} else if err := c.copyVolumes(ctx, changedIDs); err != nil {
			return err
		}
		isCopied = isChanged
	}
	return nil
}

// markUnsettledImports gives up the maps of sources, which a later import can write again unless they are cut over.
func (c *rangeCopy) markUnsettledImports(ctx context.Context, sources map[uint32]bool) error {
	for _, summary := range slices.Collect(maps.Values(c.progress.volumes)) {
		if !sources[summary.ImportSource] {
			continue
		}
		volume, err := c.repository.ReadVolume(ctx, summary)
		if err != nil {
			return err
		} else if volume.Description.Import.GetIsSwitched() {
			return fmt.Errorf("the map of the imported volume %d keeps changing; run the backup again after its import", summary.ImportSource)
		}
		summary = proto.CloneOf(summary)
		summary.IsMapUnsettled, summary.Digest = true, 0
		c.progress.addVolume(summary)
	}
	return nil
}
