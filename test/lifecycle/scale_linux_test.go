package lifecycle

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// memoryLimits are the bytes of a volume server for each stored file, from docs/capacity.md.
type memoryLimits struct{ liveHeap, resident float64 }

func evictFiles(t testing.TB, node *cluster.Node) {
	t.Helper()
	for path := range listFiles(node, "*") {
		stored, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) { // a running server removes its journal
			continue
		}
		require.NoError(t, err)
		require.NoError(t, stored.Sync())
		require.NoError(t, unix.Fadvise(int(stored.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(t, stored.Close())
	}
}

// The scaled-down form is TestMemoryAndStartupReadsAreUnderOneBytePerFile in package storage.
func TestTenMillionFilesOnOneServer(t *testing.T) {
	if !isFullSize() {
		t.Skip("needs SMALTI_TEST_FULL_SIZE=1")
	}
	t.Run("crash after the seals", func(t *testing.T) { requireMemoryPerFile(t, memoryLimits{4, 4}, (*fixture).waitForSeals) })
	// A server that crashes keeps the commit marks of its unsealed volumes.
	t.Run("crash before the seals", func(t *testing.T) {
		residentPerFile := requireMemoryPerFile(t, memoryLimits{4 + 5, 4 + 20}, func(*fixture) {})
		knownbug.ExpectFailure(t, "A server that crashes keeps the commit marks of its unsealed volumes", `is not less than "4"`, func(t require.TestingT) {
			require.Less(t, residentPerFile, 4.0)
		})
	})
}

// waitForSeals waits until every full volume is sealed and verified, so that its replicas have no commit marks.
func (f *fixture) waitForSeals() {
	cluster.WaitUntil(f.t, 5*time.Minute, "the full volumes are sealed", func() bool {
		time.Sleep(time.Second)
		return !bytes.Contains(f.RunCommand("admin", "volumes"), []byte("draining"))
	})
	f.waitUntil("the replicas are verified", func() bool { return f.NewCommand("status", "--check").Run() == nil })
	time.Sleep(15 * time.Second) // No status shows when the catalog has stored the verifications.
}

func requireMemoryPerFile(t *testing.T, limits memoryLimits, prepareCrash func(*fixture)) (residentPerFile float64) {
	// A file takes 100 bytes with its header and index entry, so 7,000 fill a volume.
	f := startFixture(t, cluster.Options{VolumeSize: "700KB", DiskSize: "4GiB"})
	node := f.VolumeServers[0]
	samples := f.upload(100, 28)
	var fileCount float64
	var fileCounts, residentBytes, heapBytes []float64
	for _, expectedCount := range []float64{1e6, 10e6} {
		for start := f.getMetric(node, "smalti_storage_appended_files_total"); ; {
			f.RunCommand("bench", "--sizes", "28B", "--concurrency", "2048", "--duration", "3s", "--warmup", "0s")
			if added := f.getMetric(node, "smalti_storage_appended_files_total") - start; fileCount+added >= expectedCount {
				fileCount += added
				break
			}
		}
		t.Logf("%.0f files in %d volumes: %d MiB resident after the load; a metadata node has %d MiB", fileCount, len(listFiles(node, "*.data")),
			node.GetMemoryBytes("VmRSS")>>20, f.MetadataNodes[0].GetMemoryBytes("VmRSS")>>20)
		prepareCrash(f)
		for _, stop := range []struct {
			signal string
			send   func(...*cluster.Node)
		}{{"SIGKILL", cluster.Kill}, {"SIGTERM", cluster.Stop}} {
			stop.send(node)
			f.requireFiles(f.VolumeServers[1], samples, nil)
			evictFiles(t, node)
			start := time.Now()
			cluster.Launch(node)
			f.waitUntil("the server serves a file", func() bool {
				status, _, _ := get(node, samples[0].id, "")
				return status == http.StatusOK
			})
			startupTime := time.Since(start)
			time.Sleep(20 * time.Second) // it loads the bitmaps of every volume, and starts a scrub
			steady, peak := node.GetMemoryBytes("VmRSS"), node.GetMemoryBytes("VmHWM")
			t.Logf("after %s: serves in %v; %d MiB resident, peak %d MiB", stop.signal, startupTime.Round(time.Millisecond), steady>>20, peak>>20)
			require.Less(t, startupTime, 10*time.Second)
			require.LessOrEqual(t, peak, 2*steady)
		}
		fileCounts, residentBytes = append(fileCounts, fileCount), append(residentBytes, float64(node.GetMemoryBytes("VmRSS")))
		for range 2 { // the second collection empties the buffer pools
			_, _, err := get(node, "debug/pprof/heap?gc=1", "")
			require.NoError(t, err)
		}
		heapBytes = append(heapBytes, f.getMetric(node, "go_memstats_heap_alloc_bytes"))
	}
	addedCount := fileCounts[1] - fileCounts[0]
	heapPerFile, residentPerFile := (heapBytes[1]-heapBytes[0])/addedCount, (residentBytes[1]-residentBytes[0])/addedCount
	t.Logf("per file, the live heap grows by %.2f bytes and resident memory by %.2f", heapPerFile, residentPerFile)
	require.Less(t, heapPerFile, limits.liveHeap)
	require.Less(t, residentPerFile, limits.resident)
	return residentPerFile
}
