//go:build programs

package migration

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// The model of a hard disk.
const diskBandwidth, diskOperationRate = 180 << 20, 200

// writeVolumes writes three volumes of files whose sizes are log-uniform, and removes them from the page cache.
func writeVolumes(t *testing.T, directory string, totalSize, minSize, maxSize int) (writtenSize int) {
	random, noise := rand.New(rand.NewPCG(1, 0)), makeNoise(maxSize)
	for volumeID := range uint32(3) {
		volume := oldvolume.Create(t, directory, volumeID+1, oldvolume.Options{})
		for key, size := uint64(1), 0; size < totalSize/3; key++ {
			content := noise[:int(float64(minSize)*math.Pow(float64(maxSize)/float64(minSize), random.Float64()))]
			volume.Put(oldvolume.File{Key: key, Cookie: 1, Content: content, Name: "photo.jpg", ContentType: "image/jpeg"})
			size, writtenSize = size+len(content), writtenSize+len(content)
		}
	}
	paths, err := filepath.Glob(directory + "/*")
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(t, file.Close())
	}
	return writtenSize
}

// measureImport polls the memory, because the figure of wait4 includes that of the parent.
func (s *site) measureImport(t *testing.T, directory string) (elapsed time.Duration, cores float64, peakMemory int64) {
	command, start := s.NewCommand("import", "--source-stopped", directory), time.Now()
	command.Stderr = new(strings.Builder)
	require.NoError(t, command.Start())
	for size := int64(1); size > 0; time.Sleep(5 * time.Millisecond) {
		size = getPeakMemory(command.Process.Pid)
		peakMemory = max(peakMemory, size)
	}
	require.NoError(t, command.Wait(), "%s", command.Stderr)
	elapsed = time.Since(start)
	return elapsed, (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds() / elapsed.Seconds(), peakMemory
}

// TestBandwidth imports from one disk to three. The time includes the start of the command and its last commit.
func TestBandwidth(t *testing.T) {
	const totalSize = 1600 << 20
	for _, mix := range []struct {
		name             string
		minSize, maxSize int
	}{{"photos", 200_000, 8_000_000}, {"thumbnails", 10_000, 200_000}, {"videos", 20_000_000, 100_000_000}, {"icons", 1000, 10_000}} {
		for _, slowSide := range []string{"source", "cluster", "both"} {
			t.Run(mix.name+"/"+slowSide, func(t *testing.T) {
				cluster.RequireNamespaces(t)
				s := &site{Cluster: cluster.Start(t, cluster.Options{VolumeServerCount: 3, VolumeSize: "1GiB", DiskSize: "8GiB", ExtraArguments: []string{"--first-volume-id", "1000"}})}
				source := cluster.CreateDisk(s.MetadataNodes[0], "source", cluster.XFS, 4<<30)
				size := writeVolumes(t, source.Directory, totalSize, mix.minSize, mix.maxSize)
				for _, node := range s.VolumeServers {
					cluster.Stop(node)
					disk := cluster.CreateDisk(node, node.Name()+"-disk", cluster.XFS, 16<<30)
					disk.Overwrite(node.DataDirectory)
					node.AttachDisks(disk)
					if cluster.Restart(node); slowSide != "source" {
						disk.Throttle(map[cluster.DiskLimit]int{cluster.WriteBytes: diskBandwidth, cluster.WriteOperations: diskOperationRate})
					}
				}
				cluster.WaitUntil(t, waitTimeout, "the cluster is healthy", func() bool { return s.NewCommand("status", "--check").Run() == nil })
				if slowSide != "cluster" {
					source.ThrottleCommands(map[cluster.DiskLimit]int{cluster.ReadBytes: diskBandwidth, cluster.ReadOperations: diskOperationRate})
				}
				elapsed, cores, peakMemory := s.measureImport(t, source.Directory)
				rate := float64(size) / elapsed.Seconds()
				t.Logf("%s: %.0f MiB/s, %.0f%% of a disk; %d MiB of memory and %.2f cores", t.Name(), rate/(1<<20), 100*rate/diskBandwidth, peakMemory>>20, cores)
			})
		}
	}
}

func TestKillLosesSecondsOfWork(t *testing.T) {
	const rate, killDelay = 20 << 20, 13 * time.Second
	s := startSite(t, 3)
	directory := t.TempDir()
	size := writeVolumes(t, directory, 400<<20, 10_000, 200_000)
	killed := s.NewCommand("import", "--source-stopped", directory, "--disk-rate", fmt.Sprint(rate))
	require.NoError(t, killed.Start())
	time.Sleep(killDelay)
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())
	lost := killDelay - time.Duration(int64(size)-s.runImport(t, 0, directory, "--read-back").summary.SavedBytes)*time.Second/rate
	t.Logf("the kill lost %v of work", lost.Round(100*time.Millisecond))
	require.Less(t, lost, 6*time.Second)
}

func measureHeap(t *testing.T, node *cluster.Node) float64 {
	for range 2 { // The second collection empties the buffer pools.
		_, _, err := send("GET", node.URL("/debug/pprof/heap?gc=1"), nil)
		require.NoError(t, err)
	}
	return node.ReadMetric("go_memstats_heap_alloc_bytes")
}

// TestMemoryPerFile measures a restarted volume server, after it has served every map, at two file counts.
func TestMemoryPerFile(t *testing.T) {
	const filesPerVolume = 250_000
	s, volumeCount := startSite(t, 3), uint32(0) // Each server has every file.
	var heapBytes []float64
	for _, addedCount := range []int{2, 8} {
		directory := t.TempDir()
		for range addedCount {
			volumeCount++
			volume := oldvolume.Create(t, directory, volumeCount, oldvolume.Options{})
			for key := range uint64(filesPerVolume) {
				volume.Put(oldvolume.File{Key: 1 + key*1000, Cookie: 1, Content: []byte("content")})
			}
		}
		elapsed, cores, peakMemory := s.measureImport(t, directory)
		t.Logf("imported %.0f files/s with %d MiB of memory and %.2f cores", float64(addedCount*filesPerVolume)/elapsed.Seconds(), peakMemory>>20, cores)
		require.Equal(t, int(volumeCount)*filesPerVolume, strings.Count(string(s.RunCommand("ls")), "\n"))

		cluster.Stop(s.Nodes()...)
		cluster.Restart(s.Nodes()...)
		cluster.WaitUntil(t, waitTimeout, "the cluster is healthy", func() bool { return s.NewCommand("status", "--check").Run() == nil })
		var reads errgroup.Group
		reads.SetLimit(16)
		for index := range int(volumeCount) * 2000 {
			reads.Go(func() error {
				id := fmt.Sprintf("/%d,%02x00000001", 1+index/2000, 1+index%2000*(filesPerVolume/2000)*1000)
				_, err := fetch(http.StatusOK, "GET", s.VolumeServers[0].URL(id), nil)
				return err
			})
		}
		require.NoError(t, reads.Wait())
		httpClient.CloseIdleConnections()
		heapBytes = append(heapBytes, measureHeap(t, s.VolumeServers[0]))
	}
	perFile := (heapBytes[1] - heapBytes[0]) / (8 * filesPerVolume)
	t.Logf("per file, the live heap of a volume server grows by %.2f bytes", perFile)
	require.Less(t, perFile, 4.0)
}
