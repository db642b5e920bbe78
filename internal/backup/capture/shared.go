package capture

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/async"
)

// The hosts poll at a tenth of the time that they have waited, within these limits.
const (
	minPollInterval = 100 * time.Millisecond
	maxPollInterval = 30 * time.Second
)

// waitForPeers calls check with listings of the generation until it returns no description of what is awaited.
func (b *backup) waitForPeers(ctx context.Context, check func(*repository.RunListing) (awaited string, _ error)) error {
	startTime, lastChangeTime, objectCount := time.Now(), time.Now(), 0
	for {
		runs, err := b.repository.ListRuns(ctx, b.generation)
		if err != nil {
			return err
		}
		awaited, err := check(runs)
		if err != nil || awaited == "" {
			return err
		}
		if runs.CountObjects() != objectCount {
			lastChangeTime, objectCount = time.Now(), runs.CountObjects()
		} else if time.Since(lastChangeTime) > b.PeerTimeout {
			return fmt.Errorf("the shared backup waits for %s, and no other host has worked for %v", awaited, b.PeerTimeout)
		}
		if !async.Sleep(ctx, min(max(time.Since(startTime)/10, minPollInterval), maxPollInterval)) {
			return ctx.Err()
		}
	}
}

// collectRanges returns own and the results of the other hosts, once their ranges cover all ids.
func (b *backup) collectRanges(ctx context.Context, run *repository.Run, own *repository.RangeResult) ([]*repository.RangeResult, error) {
	results := map[string]*repository.RangeResult{"": own}
	err := b.waitForPeers(ctx, func(runs *repository.RunListing) (string, error) {
		if err := runs.ReadRangeResults(ctx, run.Id, results); err != nil {
			return "", err
		}
		nextID := uint64(1)
		for _, result := range slices.SortedFunc(maps.Values(results), func(a, b *repository.RangeResult) int { return cmp.Compare(a.Range.GetFirst(), b.Range.GetFirst()) }) {
			if first := uint64(result.Range.GetFirst()); first < nextID {
				return "", fmt.Errorf("the --volumes of two hosts include volume %d", first)
			} else if first > nextID {
				break
			}
			if err := b.checkErasures(result, run); err != nil {
				return "", err
			}
			nextID = uint64(result.Range.Last) + 1
		}
		if nextID <= math.MaxUint32 {
			return fmt.Sprintf("a host whose --volumes start at %d", nextID), nil
		}
		return "", nil
	})
	return slices.Collect(maps.Values(results)), err
}

// checkErasures fails if a host of release 0.4.0 has erased the oldest deleted files of a volume, although run keeps them.
func (b *backup) checkErasures(result *repository.RangeResult, run *repository.Run) error {
	if result.HasOnlyOwnErasures {
		return nil
	}
	oldestDeletionsMs := map[uint32]int64{}
	for _, summary := range result.Volumes {
		oldestDeletionsMs[summary.Volume] = summary.OldestDeletionMs
	}
	for _, previous := range b.previous.GetVolumes() {
		mustKeep := result.Range.Contains(previous.GetRangeID()) && previous.OldestDeletionMs > run.ErasureTimeMs
		if oldestMs := oldestDeletionsMs[previous.Volume]; mustKeep && (oldestMs == 0 || oldestMs > previous.OldestDeletionMs) {
			return fmt.Errorf("the host whose --volumes start at %d would erase deleted files of volume %d that this backup must keep; "+
				"upgrade it from release 0.4.0, and run the backup again", result.Range.First, previous.Volume)
		}
	}
	return nil
}

// follow copies this host's range for each run of the generation, until one is committed.
func (b *backup) follow(ctx context.Context) (*repository.Manifest, error) {
	for lastRunID := uint64(0); ; {
		var run *repository.Run
		var runs *repository.RunListing
		var isCommitted bool
		err := b.waitForPeers(ctx, func(listing *repository.RunListing) (string, error) {
			var readErr error
			runs = listing
			run, readErr = runs.ReadLastRun(ctx) // A commit deletes the run.
			last, err := b.repository.FindLastGeneration(ctx)
			if isCommitted = last >= b.generation; err != nil || isCommitted {
				return "", err
			} else if readErr != nil || run != nil && run.Id != lastRunID {
				return "", readErr
			}
			return "the host whose --volumes start at 1", nil
		})
		if err != nil {
			return nil, err
		} else if isCommitted && lastRunID == 0 {
			return nil, repository.ErrSuperseded
		} else if isCommitted {
			return b.repository.ReadLastManifest(ctx)
		}
		result, err := b.copyRange(ctx, runs, run, func(context.Context, *progressLog) error { return nil })
		if err != nil {
			return nil, err
		}
		if err := b.repository.WriteRangeResult(ctx, b.generation, run.Id, result); err != nil {
			return nil, err
		}
		lastRunID = run.Id
	}
}
