package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func newReportedDisk(path string, erasedBefore int64) reclaimDisk {
	return reclaimDisk{address: "server", path: path, erasedBefore: erasedBefore, report: &protocol.ReclaimReport{ErasedBeforeUnixMilli: erasedBefore}}
}

// summarizeWithCurrentDisk summarizes other and a disk that is 1 s old, at 100 s.
func summarizeWithCurrentDisk(other reclaimDisk, deadline time.Duration) *protocol.ReclaimStatus {
	return summarizeReclaim([]reclaimDisk{newReportedDisk("/current", 99_000), other}, time.UnixMilli(100_000), deadline)
}

func TestAbsentDiskGivesNoErasureTime(t *testing.T) {
	disk := newReportedDisk("/absent", 50_000)
	require.EqualValues(t, 50_000, summarizeWithCurrentDisk(disk, time.Minute).ErasedBeforeUnixMilli)
	disk.isAbsent = true
	require.Equal(t, &protocol.ReclaimStatus{
		DeadlineMilliseconds: 60_000, OldestAgeMilliseconds: 50_000, OldestDisk: "server /absent", Obstacle: "it is absent", AbsentDiskCount: 1,
	}, summarizeWithCurrentDisk(disk, time.Minute))
	require.EqualValues(t, 1, summarizeWithCurrentDisk(disk, 10*time.Second).OverdueDiskCount)
}

func TestDiskWithoutAnErasureTimeIsUnknownAndBecomesOverdue(t *testing.T) {
	for name, disk := range map[string]reclaimDisk{
		"no report":           {silence: metadata.SilentDisk{StartUnixMilli: 50_000}},
		"old garbage":         {report: &protocol.ReclaimReport{TrackedSinceUnixMilli: 50_000}},
		"former registration": {report: &protocol.ReclaimReport{ErasedBeforeUnixMilli: 50_000}},
	} {
		status := summarizeWithCurrentDisk(disk, time.Minute)
		require.Zero(t, status.ErasedBeforeUnixMilli, name)
		require.Zero(t, status.OverdueDiskCount, name)
		require.EqualValues(t, 1, status.UnknownDiskCount, name)
		require.EqualValues(t, 1, summarizeWithCurrentDisk(disk, 10*time.Second).OverdueDiskCount, name)
	}
}
