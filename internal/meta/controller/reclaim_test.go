package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestReclaimStatusCountsAbsentAndSilentDisks(t *testing.T) {
	newServer := func(isReachable bool, disks ...*protocol.DiskDetail) *protocol.ServerStatus {
		return &protocol.ServerStatus{Location: &protocol.Location{Address: "server"}, Reachable: isReachable, Disks: disks}
	}
	servers := []*protocol.ServerStatus{
		newServer(true, &protocol.DiskDetail{Id: 1, Path: "/current"}, &protocol.DiskDetail{Id: 2, Missing: true}),
		newServer(false, &protocol.DiskDetail{Id: 3, Path: "/absent"}),
	}
	reports := map[uint64]*protocol.ReclaimReport{1: {ErasedBeforeUnixMilli: 99_000}, 3: {ErasedBeforeUnixMilli: 50_000}}
	summarize := func(deadline time.Duration) *protocol.ReclaimStatus {
		return summarizeReclaim(servers, time.UnixMilli(100_000), deadline, func(_ uint32, disk uint64) *protocol.ReclaimReport { return reports[disk] })
	}
	require.Equal(t, &protocol.ReclaimStatus{
		DeadlineMilliseconds: 60_000, ErasedBeforeUnixMilli: 50_000, OldestAgeMilliseconds: 50_000, OldestDisk: "server /absent", Obstacle: "it is absent", AbsentDiskCount: 1,
	}, summarize(time.Minute))
	require.EqualValues(t, 1, summarize(10*time.Second).OverdueDiskCount)

	for _, report := range []*protocol.ReclaimReport{nil, {TrackedSinceUnixMilli: 50_000}} {
		reports[3] = report
		status := summarize(10 * time.Second)
		require.Zero(t, status.ErasedBeforeUnixMilli)
		require.EqualValues(t, 1, status.UnknownDiskCount)
		require.Equal(t, report != nil, status.OverdueDiskCount == 1)
	}
}
