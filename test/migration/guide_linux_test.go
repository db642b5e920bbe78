//go:build programs

package migration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const fullFileCount = 1_000_000

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// workstation runs the commands of docs/migration.md as they are written.
type workstation struct {
	t         *testing.T
	directory string
	hosts     string
}

func newWorkstation(t *testing.T, c *cluster.Cluster, old *oldCluster) *workstation {
	w := &workstation{t: t, directory: t.TempDir(), hosts: old.directory}
	require.NoError(t, errors.Join(
		os.Symlink(c.Directory+"/setup", w.directory+"/smalti-setup"), os.Mkdir(w.directory+"/bin", 0o755),
		os.Symlink(cluster.BuildBinary(t), w.directory+"/bin/smalti"), os.WriteFile(w.directory+"/bin/ssh", []byte(sshScript), 0o755),
	))
	return w
}

func (w *workstation) getCommands(heading string) (commands string) {
	page, err := os.ReadFile("../../docs/migration.md")
	require.NoError(w.t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range shellBlockPattern.FindAllStringSubmatch(section, -1) {
		commands += match[1]
	}
	require.NotEmpty(w.t, commands, heading)
	return commands
}

// newShell returns a shell for a section, which needs the definitions of the first section again.
func (w *workstation) newShell(heading string) *exec.Cmd {
	command := exec.CommandContext(w.t.Context(), "bash", "-eu", "-c", w.getCommands("Prepare")+w.getCommands(heading))
	command.Dir, command.Env = w.directory, append(os.Environ(), "PATH="+w.directory+"/bin:"+os.Getenv("PATH"), "HOSTS_DIRECTORY="+w.hosts)
	return command
}

// rebuildDuringMove destroys the metadata while importers copy the second batch. The loop of the guide stops, or waits for the resumption.
func (w *workstation) rebuildDuringMove(site *cluster.Cluster, c *clients) {
	move := w.newShell("Move")
	require.NoError(w.t, move.Start())
	cluster.WaitUntil(w.t, waitTimeout, "the second batch is being copied", func() bool {
		moved, _ := os.ReadFile(w.directory + "/moved.txt")
		_, sentBytes := w.findImporter("s1")
		return len(moved) > 0 && sentBytes > 0
	})
	c.isInOutage.Store(true)
	cluster.Kill(site.MetadataNodes...)
	for _, node := range site.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(site.MetadataNodes...)
	cluster.WaitUntil(w.t, waitTimeout, "the metadata is rebuilt", func() bool { return site.NewCommand("admin", "recover", "--yes").Run() == nil })
	time.Sleep(10 * time.Second) // Importers and clients meet the suspension.
	require.Error(w.t, site.NewCommand("status", "--check").Run())
	site.RunCommand("admin", "recover", "--declare-loss", "--yes")
	site.RunCommand("admin", "accept-loss", "--imports", "--yes")
	site.RunCommand("admin", "resume", "compaction")
	time.Sleep(time.Second) // The last refusals reach their clients.
	c.isInOutage.Store(false)
	require.NoError(w.t, move.Wait())
}

func (w *workstation) runSection(heading string) {
	start := time.Now()
	output, err := w.newShell(heading).CombinedOutput()
	if err != nil {
		events, _ := exec.Command("sh", "-c", "tail -n 20 "+w.directory+"/*.json").Output()
		require.NoError(w.t, err, "%s\n%s", output, events)
	}
	w.t.Logf("%s: %v", heading, time.Since(start).Round(time.Second))
}

var sentBytesPattern = regexp.MustCompile(`wchar: (\d+)`)

// findImporter returns the process of a host's importer, or 0, and what it has sent.
func (w *workstation) findImporter(host string) (pid int, sentBytes int64) {
	text, _ := os.ReadFile(filepath.Join(w.hosts, host, "pid"))
	_, _ = fmt.Sscan(string(text), &pid)
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	match := sentBytesPattern.FindSubmatch(counters)
	if string(name) != "smalti\n" || match == nil {
		return 0, 0
	}
	_, _ = fmt.Sscan(string(match[1]), &sentBytes)
	return pid, sentBytes
}

// watchImporters kills the first importer of each host that has sent killSize bytes.
func (w *workstation) watchImporters(ctx context.Context, killSize int64) (killCount int, peakMemory int64) {
	isKilled := map[string]bool{}
	for async.Sleep(ctx, 10*time.Millisecond) {
		for index := range oldHostCount {
			host := fmt.Sprint("s", index+1)
			if pid, sentBytes := w.findImporter(host); pid != 0 {
				peakMemory = max(peakMemory, getPeakMemory(pid))
				if sentBytes >= killSize && !isKilled[host] && syscall.Kill(pid, syscall.SIGKILL) == nil {
					isKilled[host] = true
				}
			}
		}
	}
	return len(isKilled), peakMemory
}

// getPeakMemory returns 0 for a process that has ended.
func getPeakMemory(pid int) (size int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &size)
	return size << 10
}

func populate(t *testing.T, c *clients, random *rand.Rand, fileCount int) {
	const batchCount = 100
	var group errgroup.Group
	group.SetLimit(48)
	for index := range fileCount / batchCount {
		batchRandom, collection := rand.New(rand.NewPCG(random.Uint64(), 0)), collections[index%len(collections)]
		group.Go(func() error {
			if index < len(collections) && index <= fileCount/20_000 {
				if err := c.uploadChunkedFile(batchRandom, collection); err != nil {
					return err
				}
			}
			return c.uploadToSeaweedFS(batchRandom, collection, batchCount)
		})
	}
	require.NoError(t, group.Wait())
	for range fileCount / 100 {
		if f := c.files[random.IntN(len(c.files))]; f.state.CompareAndSwap(live, deleted) {
			require.True(t, deleteAtSeaweedFS(f), f.id)
		}
	}
	vacuum := exec.CommandContext(t.Context(), "weed", "shell", "-master", oldMaster)
	vacuum.Stdin = strings.NewReader("lock\nvolume.vacuum -garbageThreshold 0 -volumeId 1\nvolume.vacuum -garbageThreshold 0 -volumeId 13\nunlock\n")
	require.NoError(t, vacuum.Run())
	cluster.WaitUntil(t, time.Minute, "the master reports a vacuum", func() bool {
		_, status, _ := send("GET", "http://"+oldMaster+"/vol/status", nil)
		return strings.Contains(string(status), `"CompactRevision":1`)
	})
}

// computeSpaceLimit returns 1.75 times oldSize, except for the files that dominate a small run. A chunked file is in
// SeaweedFS, and in Smalti both as chunks and joined. A file that is added to SeaweedFS during the run is in both clusters.
func computeSpaceLimit(oldSize int64, initialFiles, addedFiles []*file) int64 {
	const copyCount = 3
	var chunkedSize, addedSize int64
	for _, f := range initialFiles {
		if f.isChunked {
			chunkedSize += copyCount * int64(f.size)
		}
	}
	for _, f := range addedFiles {
		if addedSize += copyCount * int64(f.size); f.isOld {
			addedSize += copyCount * int64(f.size)
		}
	}
	return (oldSize-chunkedSize)*7/4 + 3*chunkedSize + addedSize
}

func TestGuide(t *testing.T) { runGuide(t, false) }

func TestGuideWithARebuild(t *testing.T) { runGuide(t, true) }

// runGuide goes beyond the guide in that some clients keep uploading to SeaweedFS and deleting there.
func runGuide(t *testing.T, rebuildsMetadata bool) {
	fileCount, seed := 20_000, rand.Uint64()
	if os.Getenv("SMALTI_TEST_FULL_SIZE") != "" {
		fileCount = fullFileCount
	}
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	old, c, start := startSeaweedFS(t), &clients{t: t}, time.Now()
	populate(t, c, random, fileCount)
	oldSize, initialCount := measureSpace(old.directory, ".dat", ".idx"), len(c.files)
	t.Logf("SeaweedFS has %d files, which take %d MiB with their copies, after %v", len(c.files), oldSize>>20, time.Since(start).Round(time.Second))

	t.Setenv("SMALTI_FIRST_VOLUME_ID", "1000000")
	site := cluster.DeployOnFreePorts(t, []string{"a", "b", "c", "d"})
	gateway := site.NewGateway(0)
	cluster.Restart(append(site.Nodes(), gateway)...)
	cluster.WaitUntil(t, waitTimeout, "the cluster is healthy", func() bool { return site.NewCommand("status", "--check").Run() == nil })
	c.gateway, c.token = "http://"+gateway.Address, site.Token
	w := newWorkstation(t, site, old)
	w.runSection("Forward")

	ctx, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	startWorkers(ctx, &workers, random, 16, 5*time.Millisecond, func(random *rand.Rand) { c.read(c.pick(random)) })
	startWorkers(ctx, &workers, random, 4, 20*time.Millisecond, c.uploadToSmalti)
	startWorkers(ctx, &workers, random, 4, 30*time.Millisecond, func(random *rand.Rand) { c.delete(c.pick(random), random.IntN(2) == 0) })
	startWorkers(ctx, &workers, random, 2, 20*time.Millisecond, func(random *rand.Rand) {
		// They stop once a batch has moved. An upload to a read-only volume fails.
		if moved, _ := os.ReadFile(w.directory + "/moved.txt"); len(moved) == 0 && c.uploadToSeaweedFS(random, collections[random.IntN(len(collections))], 1) == nil {
			c.oldUploadCount.Add(1)
		}
	})
	var peakSize, peakMemory int64
	var killCount int
	startWorkers(ctx, &workers, random, 1, 200*time.Millisecond, func(*rand.Rand) {
		peakSize = max(peakSize, measureSpace(old.directory, ".dat", ".idx")+measureSpace(site.Directory, ".data", ".chunks", ".index"))
	})
	workers.Go(func() { killCount, peakMemory = w.watchImporters(ctx, oldSize/100) })
	w.runSection("Check")
	if rebuildsMetadata {
		w.rebuildDuringMove(site, c)
	}
	w.runSection("Move")
	w.runSection("Finish")
	stop()
	workers.Wait()
	t.Logf("meanwhile: %d reads; %d uploads and %d deletes at Smalti; %d uploads and %d deletes at SeaweedFS",
		c.readCount.Load(), c.uploadCount.Load(), c.deleteCount.Load(), c.oldUploadCount.Load(), c.oldDeleteCount.Load())
	t.Logf("%d importers killed; their peak memory: %d MiB; peak space of both clusters: %d MiB", killCount, peakMemory>>20, peakSize>>20)
	require.Positive(t, killCount)
	spaceLimit := computeSpaceLimit(oldSize, c.files[:initialCount], c.files[initialCount:])
	t.Logf("limit of the peak space: %d MiB", spaceLimit>>20)
	require.Less(t, peakSize, spaceLimit)
	if fileCount == fullFileCount { // With few volumes, the first batch is a large part of the space.
		require.Less(t, peakSize, oldSize*7/4)
	}
	require.Zero(t, measureSpace(old.directory, ".dat"))

	start = time.Now()
	var audit errgroup.Group
	audit.SetLimit(128)
	liveCount := 0
	for _, f := range c.files {
		if f.state.Load() == live {
			liveCount++
		}
		audit.Go(func() error { c.read(f); return nil })
	}
	require.NoError(t, audit.Wait())
	listedCount := strings.Count(string(site.RunCommand("ls")), "\n")
	t.Logf("read all %d ids in %v: %d are live, %d are listed; %d failures in all", len(c.files), time.Since(start).Round(time.Second), liveCount, listedCount, c.failureCount.Load())
	require.GreaterOrEqual(t, listedCount, liveCount)
	require.LessOrEqual(t, listedCount, liveCount+int(c.unknownCount.Load()))
}
