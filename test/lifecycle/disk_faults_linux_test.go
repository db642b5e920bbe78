package lifecycle

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// detectionTimeout is the documented time within which the status names a faulty disk.
const detectionTimeout = 30 * time.Second

// runOnTwelveDisks runs test on a new cluster for each file system, idle and under load.
// prepare, unless nil, runs before the load starts.
func runOnTwelveDisks(t *testing.T, name string, prepare, test func(*twelveDiskFixture, *cluster.Disk)) {
	for _, fileSystem := range []cluster.FileSystem{cluster.Ext4, cluster.XFS} {
		for _, load := range []string{"idle", "loaded"} {
			t.Run(fmt.Sprintf("%s/%s/%s", name, fileSystem, load), func(t *testing.T) {
				t.Parallel()
				f := startTwelveDiskFixture(t, fileSystem, replicatingServerCount)
				disk, files := f.chooseFullestDisk()
				if prepare != nil {
					prepare(f, disk)
				}
				if load == "loaded" {
					defer f.startLoad(files)()
				}
				test(f, disk)
				require.NoError(t, runConcurrently(f.files, f.readFromServer))
			})
		}
	}
}

func (f *twelveDiskFixture) waitForHealth(disk *cluster.Disk, expected protocol.DiskHealth) {
	f.t.Helper()
	cluster.WaitUntil(f.t, detectionTimeout, fmt.Sprint(disk.Directory, " is ", expected), func() bool {
		detail := f.describeDisk(disk)
		return detail != nil && detail.Health == expected
	})
}

// requireIsolation follows a disk from the injection of its fault to the replacement of its replicas.
func (f *twelveDiskFixture) requireIsolation(disk *cluster.Disk, expected protocol.DiskHealth) {
	startTime, replicas := time.Now(), f.listReplicas()
	f.waitUntil("the status names the disk", func() bool { return f.describeDisk(disk).GetHealth() != metadata.DiskHealthy })
	namedAfter, diskID := time.Since(startTime), f.describeDisk(disk).Id
	time.Sleep(time.Second) // The metadata nodes rank their volumes again.
	volumes := f.listVolumesOn(diskID)
	require.NotEmpty(f.t, volumes)
	for index := range 200 {
		reply, err := sendPlainRequest("GET", f.MetadataNodes[index%len(f.MetadataNodes)].URL("/dir/assign"), nil, 200)
		require.NoError(f.t, err)
		for _, volume := range volumes {
			require.NotContains(f.t, string(reply), `"`+volume+",", "the disk gets assigns")
		}
	}
	f.waitForHealth(disk, expected)
	require.Less(f.t, time.Since(startTime), detectionTimeout)
	f.t.Logf("named after %.1f s, %v by %.1f s: %s", namedAfter.Seconds(), expected, time.Since(startTime).Seconds(), f.describeDisk(disk).Reason)
	output, err := f.NewCommand("status", "--check").Output()
	require.Error(f.t, err)
	require.Contains(f.t, string(output), disk.Directory)
	require.EqualValues(f.t, expected, f.getMetric(f.server, fmt.Sprintf(`smalti_disk_health{disk="%016x",path=%q}`, diskID, disk.Directory)))

	cluster.WaitUntil(f.t, 3*time.Minute, "the disk's replicas are replaced", func() bool { return len(f.listVolumesOn(diskID)) == 0 })
	require.Equal(f.t, expected, f.describeDisk(disk).GetHealth(), "the status must keep naming the disk")
	f.requireReplicasUnmoved(replicas, diskID)
}

var diskFaults = []struct {
	name     string
	expected protocol.DiskHealth
	inject   func(*twelveDiskFixture, *cluster.Disk) (repair func())
}{
	{"shutdown", metadata.DiskFailed, func(_ *twelveDiskFixture, disk *cluster.Disk) func() {
		disk.ShutDown()
		return disk.Remount
	}},
	{"hung writes", metadata.DiskFailed, func(_ *twelveDiskFixture, disk *cluster.Disk) func() { return disk.Stall(time.Hour) }},
	{"hung reads", metadata.DiskFailed, func(f *twelveDiskFixture, disk *cluster.Disk) func() {
		disk.Sync()
		evictFiles(f.t, &cluster.Node{DataDirectory: disk.Directory})
		return disk.Throttle(map[cluster.DiskLimit]int{cluster.ReadBytes: 1})
	}},
	{"slow", metadata.DiskSlow, func(_ *twelveDiskFixture, disk *cluster.Disk) func() {
		return disk.Throttle(map[cluster.DiskLimit]int{cluster.WriteOperations: 20, cluster.WriteBytes: 10 << 20})
	}},
	{"unmounted", metadata.DiskFailed, func(_ *twelveDiskFixture, disk *cluster.Disk) func() {
		disk.Detach()
		return disk.Replace
	}},
	{"removed", metadata.DiskFailed, func(f *twelveDiskFixture, disk *cluster.Disk) func() {
		f.waitUntil("the directory is removed", func() bool { return os.RemoveAll(disk.Directory) == nil })
		return disk.Replace
	}},
}

func TestDiskFaultIsIsolated(t *testing.T) {
	for _, fault := range diskFaults {
		runOnTwelveDisks(t, fault.name, nil, func(f *twelveDiskFixture, disk *cluster.Disk) {
			repair := fault.inject(f, disk)
			f.requireIsolation(disk, fault.expected)
			repair() // The server keeps running.
			f.waitForHealth(disk, metadata.DiskHealthy)
			f.waitUntilHealthy()
		})
	}
	restartWithoutDisk := func(f *twelveDiskFixture, disk *cluster.Disk) {
		cluster.Kill(f.server)
		disk.Detach()
		cluster.Restart(f.server)
	}
	runOnTwelveDisks(t, "missing at the start", restartWithoutDisk, func(f *twelveDiskFixture, disk *cluster.Disk) {
		f.requireIsolation(disk, metadata.DiskFailed)
		written, err := filepath.Glob(disk.MountPoint + "/*")
		require.NoError(f.t, err)
		require.Empty(f.t, written, "the server has written to the empty mount point")
		disk.Replace()
		f.waitForHealth(disk, metadata.DiskHealthy)
		f.waitUntilHealthy()
	})
}

// chooseShardDisk encodes the sealed volumes, and returns a disk of the server with a data shard, and the volume of that shard.
func (f *twelveDiskFixture) chooseShardDisk() (*cluster.Disk, string) {
	// A server without a data shard gets one with a later volume.
	for range 10 {
		f.sealAllVolumes()
		for volume := range groupByVolume(f.files, nil) {
			stripe := f.waitForVolume(volume, "has only index replicas", isFullyEncoded).Stripe
			for _, disk := range f.server.Disks {
				if slices.ContainsFunc(stripe.Shards[:stripe.DataCount], isOnDisk(f.describeDisk(disk).Id)) {
					return disk, volume
				}
			}
		}
		f.waitUntilHealthy()
		f.files = append(f.files, f.upload(100, 20_000)...)
	}
	require.FailNow(f.t, "the server has no data shard")
	return nil, ""
}

func isOnDisk(diskID uint64) func(*protocol.ShardDetail) bool {
	return func(shard *protocol.ShardDetail) bool { return shard.Disk == diskID }
}

func TestDiskFaultUnderAShardFailsNoRead(t *testing.T) {
	for _, fault := range diskFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			f := startTwelveDiskFixture(t, cluster.Ext4, encodingServerCount, "--encode-after=1s")
			disk, volume := f.chooseShardDisk()
			diskID := f.describeDisk(disk).Id
			f.waitUntilHealthy()
			defer f.startLoad(groupByVolume(f.files, nil)[volume].live)()
			repair := fault.inject(f, disk)
			f.waitForHealth(disk, fault.expected)
			f.waitForVolume(volume, "has all its shards on other disks", func(detail *protocol.VolumeDetail) bool {
				return detail.TolerableFailureCount >= int32(detail.Stripe.ParityCount) && !slices.ContainsFunc(detail.Stripe.Shards, isOnDisk(diskID))
			})
			repair()
			f.waitForHealth(disk, metadata.DiskHealthy)
			f.waitUntilHealthy()
			require.NoError(t, runConcurrently(f.files, f.readFromServer))
		})
	}
}

func TestDiskFaultThatPassesMovesNoData(t *testing.T) {
	// Each fault but the first outlasts the time after which one disk would fail, or be replaced.
	requireNoFailure := func(f *twelveDiskFixture, duration time.Duration) {
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			for _, disk := range f.server.Disks {
				detail := f.describeDisk(disk)
				require.NotEqual(f.t, metadata.DiskFailed, detail.Health, detail.Reason)
			}
		}
	}
	for name, inject := range map[string]func(*twelveDiskFixture, *cluster.Disk){
		"one disk stalls": func(f *twelveDiskFixture, disk *cluster.Disk) {
			defer disk.Stall(time.Hour)()
			requireNoFailure(f, 8*time.Second)
		},
		"all disks stall": func(f *twelveDiskFixture, _ *cluster.Disk) {
			for _, disk := range f.server.Disks {
				defer disk.Stall(time.Hour)()
			}
			requireNoFailure(f, diskGracePeriod+15*time.Second)
		},
		"all disks shut down": func(f *twelveDiskFixture, _ *cluster.Disk) {
			for _, disk := range f.server.Disks {
				disk.ShutDown()
			}
			time.Sleep(25 * time.Second)
			for _, disk := range f.server.Disks {
				disk.Remount()
			}
		},
	} {
		runOnTwelveDisks(t, name, nil, func(f *twelveDiskFixture, disk *cluster.Disk) {
			replicas := f.listReplicas()
			inject(f, disk)
			f.waitUntilHealthy()
			f.requireReplicasUnmoved(replicas, 0)
		})
	}
	t.Run("no file descriptors", func(t *testing.T) {
		t.Parallel()
		f := startTwelveDiskFixture(t, cluster.Ext4, replicatingServerCount)
		var limit unix.Rlimit
		require.NoError(t, unix.Prlimit(f.server.PID, unix.RLIMIT_NOFILE, nil, &limit))
		require.NoError(t, unix.Prlimit(f.server.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
		requireNoFailure(f, detectionTimeout)
		require.NoError(t, unix.Prlimit(f.server.PID, unix.RLIMIT_NOFILE, &limit, nil))
		require.Positive(t, f.server.ReadMetric("smalti_disk_errors_total"))
	})
}
