package capture

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A run that cannot read some files commits all others, with an omission.

// maxReadFailureDuration ends the copy of a volume whose reads have failed for that long after a first failure, without a success.
const maxReadFailureDuration = clusterclient.RetryTimeout

// readFailures describes the unavailable files of one volume. It is safe for concurrent use.
type readFailures struct {
	mutex    sync.Mutex
	firstErr error
	// startTime is that of the first failure after the last success, or zero. lastTime is that of the last failure.
	startTime, lastTime time.Time
	// duration is the time spent in failed reads that began after startTime. It excludes the waits for a segment writer and for the pacer.
	duration time.Duration
	// hasShortFailure is set if a file was skipped before it had failed for the retry timeout.
	hasShortFailure bool
}

// recordRead takes nil for a read that the cluster has answered.
func (f *readFailures) recordRead(readStart time.Time, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		f.startTime, f.duration = time.Time{}, 0
		return
	}
	now := time.Now()
	if f.startTime.IsZero() {
		f.startTime = now
	} else if !readStart.Before(f.startTime) {
		f.duration += min(now.Sub(readStart), now.Sub(f.lastTime)) // Concurrent reads count once.
	}
	f.lastTime, f.hasShortFailure = now, f.hasShortFailure || now.Sub(readStart) < clusterclient.RetryTimeout
	if f.firstErr == nil {
		f.firstErr = err
	}
}

func (f *readFailures) getFirstError() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.firstErr
}

func (f *readFailures) isTimedOut() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.duration > maxReadFailureDuration
}

// getRetryTime returns when to read the skipped files once more, if some have not failed for the retry timeout yet.
func (f *readFailures) getRetryTime() (_ time.Time, needsRetry bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lastTime.Add(clusterclient.RetryTimeout), f.hasShortFailure && f.duration <= maxReadFailureDuration
}

// unavailableVolumes has the volumes of one host that lack files. It is safe for concurrent use.
type unavailableVolumes struct {
	mutex       sync.Mutex
	causes      map[uint32]error
	hasOutdated bool
}

// addVolume returns the number of volumes. isOutdated is set if id keeps an earlier record.
func (u *unavailableVolumes) addVolume(id uint32, cause error, isOutdated bool) int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.causes[id], u.hasOutdated = cause, u.hasOutdated || isOutdated
	return len(u.causes)
}

func (u *unavailableVolumes) getCause(id uint32) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.causes[id]
}

func (u *unavailableVolumes) addToResult(result *repository.RangeResult) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	result.UnavailableVolumes, result.HasOutdatedVolumes = slices.Sorted(maps.Keys(u.causes)), u.hasOutdated
}

// tolerateOutage returns nil if the run can complete although the cluster has failed a request for volume id with cause.
func (c *rangeCopy) tolerateOutage(id uint32, cause error, isOutdated bool) error {
	if !c.run.AcceptsUnavailableVolumes || !clusterclient.IsUnavailable(cause) {
		return cause
	}
	if c.unavailable.addVolume(id, cause, isOutdated) > maxUnavailableVolumeCount {
		return fmt.Errorf("over %d volumes are unavailable, so the backup has stopped: %w", maxUnavailableVolumeCount, cause)
	}
	return nil
}

// checkUnavailableImports fails if an unavailable import volume would cost the restore more than its new files.
func (c *rangeCopy) checkUnavailableImports(ctx context.Context) error {
	if len(c.unavailable.causes) == 0 {
		return nil
	}
	var listedVolumes []*protocol.VolumeDigest
	err := c.visitVolumes(ctx, func(listed *protocol.VolumeDigest) {
		if listed.ImportSource != 0 && c.unavailable.getCause(listed.Volume) != nil {
			listedVolumes = append(listedVolumes, listed)
		}
	})
	if err != nil {
		return err
	}
	parts := repository.GroupImportVolumes(slices.Collect(maps.Values(c.progress.volumes)))
	for _, listed := range listedVolumes {
		previous, err := c.repository.ReadImportState(ctx, c.progress.previousParts[listed.ImportSource])
		if err != nil {
			return err
		}
		current, err := c.repository.ReadImportState(ctx, parts[listed.ImportSource])
		if err != nil {
			return err
		}
		// Without a record, its files would count as deleted, and its recorded deletes be lost.
		isUnknown := c.progress.volumes[listed.Volume] == nil
		// After a cutover, SeaweedFS serves no file that the map names and the backup lacks.
		hasCutover := previous.GetIsSwitched() || current.GetIsSwitched()
		hasMappedFiles := previous.GetIsSwitched() && previous.MapFile == current.GetMapFile() && !slices.Contains(c.RepairedVolumes, listed.Volume)
		if isUnknown || hasCutover && !hasMappedFiles {
			c.failures.Add(listed.Volume, c.unavailable.getCause(listed.Volume))
		}
	}
	return c.failures.Join(incompleteOutcome)
}

// addOutages sets the omission of manifest if results have unavailable volumes.
func (b *backup) addOutages(manifest *repository.Manifest, results []*repository.RangeResult) {
	var ids []uint32
	for _, result := range results {
		ids = append(ids, result.UnavailableVolumes...)
		if result.HasOutdatedVolumes {
			// Without a previous backup, the record is that of an interrupted run at an unknown time.
			manifest.OutdatedSinceMs = max(1, b.previous.GetDeletesTime().UnixMilli())
			manifest.HasRecordsBeforeDivergence = b.hasUnexplainedDrops()
		}
	}
	if slices.Sort(ids); len(ids) > 0 {
		manifest.Omission = fmt.Sprintf("files of %d volumes were unavailable, first %v", len(ids), ids[:min(len(ids), maxNamedVolumeCount)])
	}
}
