package lifecycle

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDeletedSpaceIsReclaimed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VolumeSize: selectSize("2MiB", "64MiB"), DiskSize: "4GiB"})
	files := slices.Concat(f.upload(selectSize(1000, 50_000), 4096), f.upload(selectSize(5, 100), 1_500_000))
	live, deleted := f.deletePercent(files, 80)
	start := time.Now()
	f.waitForCopies(f.VolumeServers, live, 1.5)
	for _, node := range f.VolumeServers {
		var ratio float64
		f.waitUntil("all files of a server take at most 1.5 times the live bytes", func() bool {
			ratio = float64(measureFiles(node, "*")) / float64(sumSizes(live))
			return ratio <= 1.5
		})
		t.Logf("%v after the last delete, %s stores %.2f times the live bytes", time.Since(start).Round(time.Millisecond), node.Name(), ratio)
	}
	for _, node := range f.VolumeServers {
		f.requireFiles(node, live, deleted)
	}
}

func TestStaleServerNeverRestoresDeletedFiles(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VolumeSize: "1MiB"})
	files := f.upload(selectSize(400, 20_000), 8192)
	stale, others := f.VolumeServers[0], f.VolumeServers[1:]
	f.waitForCopies(f.VolumeServers, files, 1.1)
	cluster.Kill(stale)

	var emptied, rest []file
	for _, next := range files {
		if next.getVolume() == files[0].getVolume() {
			emptied = append(emptied, next)
		} else {
			rest = append(rest, next)
		}
	}
	f.delete(emptied)
	live, deleted := f.deletePercent(rest, 50)
	deleted = append(deleted, emptied...)
	f.waitForCopies(others, live, 1.5)

	cluster.Launch(stale)
	for answerCount := 0; answerCount < 200; {
		status, _, err := get(stale, deleted[rand.IntN(len(deleted))].id, "")
		if err == nil && status != http.StatusServiceUnavailable {
			require.Equal(t, http.StatusNotFound, status)
			answerCount++
		}
	}
	f.waitForCopies(f.VolumeServers, live, 1.5)
	for _, node := range f.VolumeServers {
		f.requireFiles(node, live, deleted)
	}
}

func TestFullDisksCompactAndTakeNewUploads(t *testing.T) {
	t.Parallel()
	const fileSize = 30_000
	f := startFixture(t, cluster.Options{VolumeSize: "2MiB", DiskSize: selectSize("16MiB", "256MiB")})
	live, deleted := f.deletePercent(f.fillDisks(fileSize), 30)
	f.waitForCopies(f.VolumeServers, live, 1.15)
	var added []file
	f.waitUntil("the freed space takes new uploads", func() bool {
		saved, _ := f.tryUpload(8, fileSize)
		added = append(added, saved...)
		return len(added) >= len(deleted)/2
	})
	for _, node := range f.VolumeServers {
		f.requireFiles(node, slices.Concat(live, added), deleted)
	}
}

func TestCompactionOnAFileSystemThatAnotherProgramFills(t *testing.T) {
	cluster.RequireNamespaces(t)
	f := startFixture(t, cluster.Options{VolumeSize: "8MiB", Environment: []string{"SMALTI_COMPACTION_RATE=4MiB"}})
	node := f.VolumeServers[0]
	cluster.Stop(node)
	disk := cluster.MountDisk(node, 128<<20)
	cluster.Restart(node)
	files := f.upload(2000, 30_000)
	f.waitForCopies(f.VolumeServers, files, 1.1)

	live, deleted := f.deletePercent(files, 30)
	f.waitUntil("a compaction runs", func() bool { return isCompacting(node) })
	release := disk.Fill()
	live, deletedWhileFull := f.deletePercent(live, 30)
	deleted = append(deleted, deletedWhileFull...)
	f.requireOwnCopies(node, live, deleted)
	finishedCount := func() float64 {
		return f.getMetric(node, "smalti_maintenance_compactions_total") + f.getMetric(node, "smalti_maintenance_compaction_failures_total")
	}
	before := finishedCount()
	f.waitUntil("a compaction completes or reports an error", func() bool { return finishedCount() > before })
	f.requireOwnCopies(node, live, deleted)

	release()
	f.waitForCopies(f.VolumeServers, live, 1.4)
	f.requireOwnCopies(node, live, deleted)
	require.Zero(t, f.getMetric(node, "smalti_storage_failed_disks"))
}

func TestCrashesDuringCompaction(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VolumeSize: "4MiB", Environment: []string{"SMALTI_COMPACTION_RATE=4MiB", "SMALTI_GARBAGE_THRESHOLD=0.05"}})
	node := f.VolumeServers[0]
	crash := prepareCrashes(node, 512<<20)
	var live, deleted []file
	for round := range selectSize(2, 50) {
		live = slices.Concat(live, f.upload(200, 10_000), f.upload(1, 1_200_000))
		f.waitUntil("the server has every file", func() bool { return measureFiles(node, segmentPattern) >= sumSizes(live) })
		var justDeleted []file
		live, justDeleted = f.deletePercent(live, 30)
		deleted = append(deleted, justDeleted...)
		f.waitUntil("a compaction runs", func() bool { return isCompacting(node) })
		time.Sleep(rand.N(300 * time.Millisecond))
		if round%2 == 0 {
			crash()
		} else {
			cluster.Kill(node)
		}
		cluster.Restart(node)
		f.requireFiles(node, live, justDeleted)
		f.waitForCopies([]*cluster.Node{node}, live, 1.15)
		// A damaged copy would have been served from another replica.
		require.Zero(t, f.getMetric(node, "smalti_storage_corrupt_reads_total"))
	}
	f.requireFiles(node, live, deleted)
}
