package erasure

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/test/cluster"
)

var (
	weedPath = flag.String("weed", "", "path of SeaweedFS's binary, which enables the comparison of the rates")
	runCount = flag.Int("runs", 3, "number of alternating runs of the comparison")
)

const (
	dataShardCount, shardCount = 10, 14
	ratePollInterval           = 10 * time.Millisecond
)

// stepTimes are the durations of the encoding of one volume, and of the rebuild of one of its shards.
type stepTimes struct{ encoding, rebuild time.Duration }

// TestUnthrottledRates gives both systems the same files. Each step starts with none of its input in the page cache.
func TestUnthrottledRates(t *testing.T) {
	if *weedPath == "" {
		t.Skip(`run "make compare-erasure"`)
	}
	for run := 1; run <= *runCount; run++ {
		var files []storedFile
		var contentBytes int
		report := func(name string, measure func(t *testing.T) stepTimes) {
			t.Run(fmt.Sprint(name, "-", run), func(t *testing.T) {
				times, megabytes := measure(t), float64(contentBytes)/1e6
				fmt.Printf("run %d %-9s encoding of %.0f MB: %.2f s, %.0f MB/s; rebuild of a shard: %.2f s, %.0f MB/s\n", run, name, megabytes,
					times.encoding.Seconds(), megabytes/times.encoding.Seconds(), times.rebuild.Seconds(), megabytes/dataShardCount/times.rebuild.Seconds())
			})
		}
		report("smalti", func(t *testing.T) stepTimes {
			s := startSiteWith(t, cluster.Options{ExtraArguments: []string{"--racks=6"}, Environment: []string{"SMALTI_REPAIR_RATE=1TiB"}})
			files, contentBytes = s.files, s.contentBytes
			return s.measureSteps()
		})
		report("seaweedfs", func(t *testing.T) stepTimes { return startSeaweedFS(t).measureSteps(files) })
		report("disk", func(t *testing.T) stepTimes { return measureDisk(t, contentBytes/dataShardCount) })
	}
}

// measureSteps includes the verification and the activation in the encoding, and the sync of the shard in the rebuild.
func (s *site) measureSteps() (times stepTimes) {
	time.Sleep(10 * time.Second) // The replicas compare their files after the seal.
	evictFiles(s.t, filepath.Join(s.Directory, "*", "*"))
	startTime := time.Now()
	s.RunCommand("admin", "encode", "--no-wait")
	for s.getVolume().Stripe.GetNumber() == 0 {
		require.Less(s.t, time.Since(startTime), convergenceTimeout)
		time.Sleep(ratePollInterval)
	}
	times.encoding = time.Since(startTime)

	s.waitUntilUsage(2.45)
	server := s.FindNode(s.getVolume().Stripe.Shards[0].Address)
	path := findShardFile(s.t, server)
	// An index replica's read of the first file goes to the first shard, whose server then finds it empty.
	var indexReplica *cluster.Node
	for _, replica := range s.getVolume().Replicas {
		if replica.IsIndex {
			indexReplica = s.FindNode(replica.Address)
		}
	}
	require.NoError(s.t, os.Truncate(path, 0)) // A removal would count as a fault of the disk, which is then opened again.
	evictFiles(s.t, filepath.Join(s.Directory, "*", "*"))
	startTime = time.Now()
	require.NoError(s.t, requireStatus(http.StatusOK, http.MethodHead, indexReplica.URL("/"+s.files[0].id), ""))
	for server.ReadMetric("smalti_volume_rebuilt_shards_total") == 0 {
		require.Less(s.t, time.Since(startTime), convergenceTimeout)
		time.Sleep(ratePollInterval)
	}
	times.rebuild = time.Since(startTime)
	require.NoError(s.t, s.checkFiles())
	return times
}

// measureDisk does only the I/O of the two steps, on plain files: one reader or writer for each shard.
func measureDisk(t *testing.T, shardBytes int) (times stepTimes) {
	directory, block := t.TempDir(), []byte(storedFile{size: 1 << 20}.getContent())
	writeFile := func(path string) error {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		defer file.Close()
		for offset := 0; offset < shardBytes; offset += len(block) {
			if _, err := file.Write(block[:min(len(block), shardBytes-offset)]); err != nil {
				return err
			}
		}
		return file.Sync()
	}
	readFile := func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{file}, make([]byte, len(block)))
		return err
	}
	transfer := func(readPrefix string, readCount int, writePrefix string, writeCount int) time.Duration {
		evictFiles(t, filepath.Join(directory, "*"))
		startTime := time.Now()
		var group errgroup.Group
		for index := range readCount {
			group.Go(func() error { return readFile(filepath.Join(directory, fmt.Sprint(readPrefix, index))) })
		}
		for index := range writeCount {
			group.Go(func() error { return writeFile(filepath.Join(directory, fmt.Sprint(writePrefix, index))) })
		}
		require.NoError(t, group.Wait())
		return time.Since(startTime)
	}
	for index := range dataShardCount {
		require.NoError(t, writeFile(filepath.Join(directory, fmt.Sprint("replica", index))))
	}
	times.encoding = transfer("replica", dataShardCount, "shard", shardCount) + transfer("shard", shardCount, "", 0)
	times.rebuild = transfer("shard", dataShardCount, "rebuilt", 1)
	return times
}

// evictFiles removes the files that match pattern from the page cache.
func evictFiles(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	syscall.Sync()
	for _, path := range paths {
		if file, err := os.Open(path); err == nil { // A server may have removed it.
			require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			require.NoError(t, file.Close())
		}
	}
}
