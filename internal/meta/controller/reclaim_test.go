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
		DeadlineMilliseconds: 60_000, OldestAgeMilliseconds: 50_000, OldestDisk: "server /absent", Obstacle: "it is absent", AbsentDiskCount: 1,
	}, summarize(time.Minute))
	require.EqualValues(t, 1, summarize(10*time.Second).OverdueDiskCount)

	servers[1].Reachable = true
	require.EqualValues(t, 50_000, summarize(time.Minute).ErasedBeforeUnixMilli)

	for _, report := range []*protocol.ReclaimReport{nil, {TrackedSinceUnixMilli: 50_000}} {
		reports[3] = report
		status := summarize(10 * time.Second)
		require.Zero(t, status.ErasedBeforeUnixMilli)
		require.EqualValues(t, 1, status.UnknownDiskCount)
		require.Equal(t, report != nil, status.OverdueDiskCount == 1)
	}
}

// A shard with a file that was deleted at 40 s is rebuilt on disk 2 after its report of 50 s. Disk 1 then erases that stripe.
func TestAbsentDiskGivesNoErasureTime(t *testing.T) {
	reports := map[uint64]*protocol.ReclaimReport{1: {ErasedBeforeUnixMilli: 99_000}, 2: {ErasedBeforeUnixMilli: 50_000}}
	for name, absent := range map[string]*protocol.ServerStatus{
		"unreachable": {Disks: []*protocol.DiskDetail{{Id: 2, Path: "/target"}}},
		"missing":     {Reachable: true, Disks: []*protocol.DiskDetail{{Id: 2, Path: "/target", Missing: true}}},
		"failed":      {Reachable: true, Disks: []*protocol.DiskDetail{{Id: 2, Path: "/target", Health: protocol.DiskHealth_DISK_HEALTH_FAILED}}},
	} {
		t.Run(name, func(t *testing.T) {
			servers := []*protocol.ServerStatus{{Reachable: true, Disks: []*protocol.DiskDetail{{Id: 1, Path: "/source"}}}, absent}
			status := summarizeReclaim(servers, time.UnixMilli(100_000), 10*time.Second, func(_ uint32, disk uint64) *protocol.ReclaimReport { return reports[disk] })
			require.Zero(t, status.ErasedBeforeUnixMilli)
			require.EqualValues(t, 1, status.AbsentDiskCount)
			require.EqualValues(t, 1, status.OverdueDiskCount)
		})
	}
}
