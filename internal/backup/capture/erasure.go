package capture

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
)

// minMassDeleteCount keeps the deletes of a small collection from suspending erasure.
const minMassDeleteCount = 100

// countRecentDeletes returns those of manifest.RecentDeletes that are within retention, and the deletes since previous, which may be nil.
func countRecentDeletes(previous, manifest *repository.Manifest, retention time.Duration) []*repository.DeleteCount {
	counts := slices.DeleteFunc(slices.Clone(manifest.RecentDeletes), func(count *repository.DeleteCount) bool {
		return count.TimeMs <= manifest.StartTimeMs-retention.Milliseconds()
	})
	byCollection := map[string]uint64{}
	for _, summary := range manifest.Volumes {
		if previousCount := previous.FindVolume(summary.Volume).GetDeletedCount(); summary.DeletedCount > previousCount {
			byCollection[summary.Collection] += summary.DeletedCount - previousCount
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byCollection)) {
		counts = append(counts, &repository.DeleteCount{TimeMs: manifest.StartTimeMs, Collection: name, FileCount: byCollection[name]})
	}
	return counts
}

// decideErasureRefusal returns why no later backup may erase what manifest has until an operator confirms, or "".
func decideErasureRefusal(manifest *repository.Manifest, hasDiverged bool, massDeletePercent float64) string {
	startTime := manifest.GetStartTime().Format(time.RFC3339)
	liveCounts, deletedCounts, missingCount := map[string]uint64{}, map[string]uint64{}, uint64(0)
	for _, summary := range manifest.Volumes {
		liveCounts[summary.Collection] += summary.LiveCount
		missingCount += summary.MissingCount
	}
	if missingCount > 0 {
		return fmt.Sprintf("a diverged history: at %s, the cluster had neither saved nor deleted %d files of the backup", startTime, missingCount)
	} else if hasDiverged {
		return fmt.Sprintf("a diverged history: before %s, the metadata was rebuilt or restored, or a loss was declared", startTime)
	}
	for _, count := range manifest.RecentDeletes {
		deletedCounts[count.Collection] += count.FileCount
	}
	for _, name := range slices.Sorted(maps.Keys(deletedCounts)) {
		deletedCount, totalCount := deletedCounts[name], deletedCounts[name]+liveCounts[name]
		if deletedCount >= minMassDeleteCount && 100*float64(deletedCount) > massDeletePercent*float64(totalCount) {
			return fmt.Sprintf("a mass delete: before %s, %d of the %d files of the collection %q were deleted", startTime, deletedCount, totalCount, collection.FormatName(name))
		}
	}
	return ""
}
