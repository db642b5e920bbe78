package statuspage

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// timeFormat rounds down, so a printed bound claims no more than the status.
const timeFormat = "2006-01-02T15:04:05.000Z"

// assessReclaim fails only if a disk is overdue. An unknown age is no problem by itself: a new disk has one for a second.
func (o *Overview) assessReclaim() Verdict {
	status := o.Storage.GetReclaim()
	if status == nil {
		return newVerdict(LevelUnknown, `no deadline for the erasure of their bytes until "smalti admin finalize"`)
	}
	if !o.IsCurrent { // The node may have a disk's report, and lack an earlier one of the disk that has copied its shard.
		status.ErasedBeforeUnixMilli = 0
	}
	diskTimeMs := status.ErasedBeforeUnixMilli
	if diskTimeMs != 0 && len(o.Index) > 0 {
		status.ErasedBeforeUnixMilli = findErasedObjectsTime(o.Index, diskTimeMs)
	}
	if status.ErasedBeforeUnixMilli != 0 {
		status.OldestAgeMilliseconds += diskTimeMs - status.ErasedBeforeUnixMilli
	}
	verdict, age := Verdict{Level: LevelOK}, formatMilliseconds(status.OldestAgeMilliseconds)
	var parts []string
	if status.OverdueDiskCount > 0 && o.IsCurrent {
		verdict.Level = LevelFailing
		parts = append(parts, fmt.Sprintf("OVERDUE on %s, longest on %s (%s)", countDisks(status.OverdueDiskCount), status.OldestDisk, describeObstacle(o.Storage.ClusterStatus)))
	}
	if status.ErasedBeforeUnixMilli != 0 {
		parts = append(parts, "erased up to "+time.UnixMilli(status.ErasedBeforeUnixMilli).UTC().Format(timeFormat), "the oldest that may remain is "+age+" old")
	} else if parts = append(parts, describeUnknownErasure(status, diskTimeMs)); verdict.Level == LevelOK {
		verdict.Level = LevelUnknown
	}
	parts = append(parts, "deadline "+formatMilliseconds(status.DeadlineMilliseconds))
	if status.AbsentDiskCount > 0 {
		parts = append(parts, countDisks(status.AbsentDiskCount)+" absent")
	}
	if diskCount := len(status.RemovedDisks); diskCount > 0 {
		parts = append(parts, fmt.Sprintf("%s removed, see %s", countDisks(uint32(diskCount)), protocol.ConfirmWipedCommand))
	}
	if status.ClosedReplicaCount > 0 {
		parts = append(parts, english.Plural(int(status.ClosedReplicaCount), "retired replica", "")+" kept")
	}
	verdict.Summary = strings.Join(parts, "; ")
	return verdict
}

// findErasedObjectsTime returns the time before which the S3 deletes and the ends of uploads are erased, given that of the deletes
// of files. It is 0 without evidence.
func findErasedObjectsTime(nodes []IndexNode, diskTimeMs int64) (timeMs int64) {
	for _, node := range nodes {
		for _, watermark := range node.status.GetGarbageWatermarks() {
			if watermark.CollectedBeforeMs <= diskTimeMs {
				timeMs = max(timeMs, watermark.EndedBeforeMs)
			}
		}
	}
	return min(timeMs, diskTimeMs)
}

func describeUnknownErasure(status *protocol.ReclaimStatus, diskTimeMs int64) string {
	switch {
	case diskTimeMs != 0:
		return "unknown for the name index"
	case status.UnknownDiskCount > status.AbsentDiskCount:
		return "unknown on " + countDisks(status.UnknownDiskCount)
	case status.AbsentDiskCount > 0:
		return "unknown while a disk is absent"
	case len(status.RemovedDisks) > 0:
		return "unknown until the removed disks are wiped"
	default:
		return "unknown"
	}
}

func describeObstacle(storage *protocol.ClusterStatus) string {
	fallback := "its compaction or encoding has not finished"
	if storage.CompactionPaused {
		fallback = "compaction is paused"
	}
	return cmp.Or(storage.Reclaim.Obstacle, fallback)
}

func countDisks(diskCount uint32) string { return english.Plural(int(diskCount), "disk", "") }

// formatMilliseconds rounds up to seconds.
func formatMilliseconds(milliseconds int64) string {
	return (time.Duration(milliseconds+999) * time.Millisecond).Truncate(time.Second).String()
}
