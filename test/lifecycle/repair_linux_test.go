package lifecycle

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
	"github.com/mosaic-lens/smalti/test/workload"
)

// corruptCopy alters a stopped server's copy of a file at an offset, in every
// segment: after an interrupted compaction, the old segment has an unused duplicate.
func corruptCopy(t *testing.T, node *cluster.Node, target file, offset int) {
	t.Helper()
	isFound := false
	for path := range listFiles(node, segmentPattern) {
		segment, err := os.ReadFile(path)
		require.NoError(t, err)
		if index := bytes.Index(segment, target.makeContent()[offset:][:32]); index >= 0 {
			segment[index] ^= 0xff
			require.NoError(t, os.WriteFile(path, segment, 0o600))
			isFound = true
		}
	}
	require.True(t, isFound, "%s has no copy of %s", node.Name(), target.id)
}

// hasIntactCopy reports whether a segment has the whole content of a small file. The count of
// fetches cannot tell, because it is not by key.
func hasIntactCopy(node *cluster.Node, target file) bool {
	for path := range listFiles(node, segmentPattern) {
		// A compaction may have removed the segment since the listing.
		if segment, err := os.ReadFile(path); err == nil && bytes.Contains(segment, target.makeContent()) {
			return true
		}
	}
	return false
}

func TestCorruptCopiesAreRepaired(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VolumeSize: "64MiB"})
	files := slices.Concat(f.upload(2, 2000), f.upload(1, 5<<20))
	small, neverRead, large := files[0], files[1], files[2]
	node := f.VolumeServers[0]
	f.waitForCopies(f.VolumeServers, files, 2.5)
	cluster.Stop(node)
	corruptCopy(t, node, small, 1000)
	corruptCopy(t, node, neverRead, 1000)
	corruptCopy(t, node, large, 3_000_000)
	cluster.Restart(node)

	status, body, err := get(node, large.id, "2999990-3000009")
	require.NoError(t, err)
	require.Equal(t, http.StatusPartialContent, status)
	require.Equal(t, large.makeContent()[2999990:3000010], body)
	f.requireFiles(node, []file{small, large}, nil)
	f.waitUntil("the scrub has found the unread file, and all three are repaired", func() bool {
		return f.getMetric(node, "smalti_maintenance_scrub_errors_total") >= 1 && f.getMetric(node, "smalti_maintenance_scrub_passes_total") >= 1 &&
			f.getMetric(node, "smalti_volume_fetched_files_total") >= 3 && hasIntactCopy(node, neverRead)
	})
	require.GreaterOrEqual(t, f.getMetric(node, "smalti_storage_corrupt_reads_total"), 3.0)
	f.requireOwnCopies(node, files, nil)
}

func TestReplicaCatchesUpWithoutReads(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{})
	node := f.VolumeServers[0]
	files := f.upload(50, 5000)
	cluster.Stop(node)
	node.BackUpDisk()
	cluster.Restart(node)
	files = append(files, f.upload(50, 5000)...)
	f.waitForCopies(f.VolumeServers, files, 1.5)

	cluster.Stop(node)
	node.RollBackDisk()
	files = slices.Concat(files, f.upload(selectSize(200, 20_000), 5000), f.upload(1, 3<<20))
	cluster.Restart(node)
	f.waitUntil("the server has fetched what it lost and what it missed", func() bool {
		return f.getMetric(node, "smalti_storage_appended_files_total") >= float64(len(files)-50) && f.getMetric(node, "smalti_maintenance_missing_files") == 0
	})
	f.requireOwnCopies(node, files, nil)
}

func TestServerStartsOnDamagedFiles(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{})
	node := f.VolumeServers[0]
	crash := prepareCrashes(node, 512<<20)
	run := faults.StartRun(t, f.Cluster, workload.Config{Rate: selectSize(100, 2000)})
	rewrite := func(path string, change func([]byte) []byte) error {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return os.WriteFile(path, change(content), 0o600)
	}
	for _, damage := range []struct {
		pattern string
		apply   func(path string) error
	}{
		{"*.data", func(path string) error {
			return rewrite(path, func(log []byte) []byte { return append(log, log[:min(len(log), 70)]...) })
		}},
		{"*.index", func(path string) error {
			return rewrite(path, func(index []byte) []byte { return index[:len(index)/32*16+7] })
		}},
		{"*.index", os.Remove},
	} {
		run.WaitForUploads(selectSize[int64](50, 30_000))
		fault := run.BeginFault("damage", node)
		if len(listFiles(node, damage.pattern)) == 0 {
			cluster.Stop(node) // writes the indexes
			cluster.Restart(node)
		}
		crash()
		require.NotEmpty(t, listFiles(node, damage.pattern))
		for path := range listFiles(node, damage.pattern) {
			require.NoError(t, damage.apply(path))
		}
		cluster.Launch(node)
		fault.End()
	}
	f.waitUntil("the server stores new files", func() bool { return f.getMetric(node, "smalti_storage_appended_files_total") > 0 })
	run.Finish()
}

// hasOnlyUncommittedFiles reports whether node has nothing of a volume but the uploads that a crash has left without a commit.
func (f *fixture) hasOnlyUncommittedFiles(node *cluster.Node, volume string) bool {
	const maxOverheadBytes = 16 << 10 // Of each upload, for its header and the index.
	var storedBytes uint64
	files := listFiles(node, volume+"-*")
	for _, size := range files {
		storedBytes += uint64(size)
	}
	if len(files) == 0 {
		return true
	}
	var status struct {
		Storage struct {
			UncommittedBytes uint64 `json:"uncommittedBytes,string"`
		}
	}
	listed, listErr := f.NewCommand("ls", "--uncommitted").Output()
	encoded, statusErr := f.NewCommand("status", "--json").Output()
	uploadCount := uint64(strings.Count("\n"+string(listed), "\n"+volume+","))
	return errors.Join(listErr, statusErr, json.Unmarshal(encoded, &status)) == nil &&
		uploadCount > 0 && storedBytes <= status.Storage.UncommittedBytes+uploadCount*maxOverheadBytes
}

func TestMoveSurvivesTheCrashOfEachParticipant(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VolumeServerCount: 4, Environment: []string{"SMALTI_REPAIR_RATE=2MiB"}})
	run := faults.StartRun(t, f.Cluster, workload.Config{Rate: selectSize(100, 1000)})
	sources := map[string]*cluster.Node{} // By volume.
	for _, faultyNodeRole := range slices.Repeat([]string{"source", "destination", "metadata"}, selectSize(1, 5)) {
		run.WaitForUploads(selectSize[int64](50, 2000))
		var anchor file // keeps its volume from being dropped
		var replicas []string
		lookUpReplicas := func() bool {
			locations, err := f.client.Lookup(t.Context(), anchor.id)
			replicas = nil
			for _, location := range locations {
				replicas = append(replicas, location.Address)
			}
			return err == nil && len(replicas) == 3
		}
		f.waitUntil("a writable volume has three replicas", func() bool {
			anchor = f.upload(1, 1<<20)[0]
			return lookUpReplicas()
		})
		source := f.FindNode(replicas[0])
		destination := f.VolumeServers[slices.IndexFunc(f.VolumeServers, func(node *cluster.Node) bool { return !slices.Contains(replicas, node.Address) })]
		faultyNode := map[string]*cluster.Node{"source": source, "destination": destination, "metadata": f.MetadataNodes[0]}[faultyNodeRole]

		f.RunCommand("admin", "move", anchor.getVolume(), source.Address, destination.Address, "--immediate", "--no-wait", "--metadata", f.MetadataNodes[0].Address)
		f.waitUntil("the copy has started", func() bool { return len(listFiles(destination, anchor.getVolume()+"-*.data")) > 0 })
		fault := run.BeginFault("kill "+faultyNodeRole, faultyNode)
		cluster.Kill(faultyNode)
		cluster.Launch(faultyNode)
		fault.End()
		f.waitUntil("volume "+strconv.Quote(anchor.getVolume())+" has moved", func() bool {
			return lookUpReplicas() && slices.Contains(replicas, destination.Address) && !slices.Contains(replicas, source.Address)
		})
		f.waitUntil("the source has erased its replica", func() bool { return f.hasOnlyUncommittedFiles(source, anchor.getVolume()) })
		f.requireFiles(destination, []file{anchor}, nil)
		sources[anchor.getVolume()] = source
	}
	run.Finish()

	// The history must not see these deletes, since no client of the run sends them.
	for volume, source := range sources {
		f.waitUntil("the source has no file of volume "+volume+" after the delete of its uncommitted uploads", func() bool {
			if ids := strings.Fields(string(f.RunCommand("ls", "--uncommitted"))); len(ids) > 0 {
				t.Logf("deleting the uncommitted uploads %v", ids)
				f.RunCommand(append([]string{"rm"}, ids...)...)
			}
			return len(listFiles(source, volume+"-*")) == 0
		})
	}
}
