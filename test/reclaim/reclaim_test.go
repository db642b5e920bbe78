package reclaim

import (
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const fileCount = 3000

var runsAllTests = flag.Bool("all", false, "also run the slower tests")

// checkErasureWithAbsentServer deletes 0.1% of the files, while a server with the bytes of one is down.
func (s *site) checkErasureWithAbsentServer() {
	s.requireErasure(time.Now()) // A disk that stops before its first report has no time.
	paths := s.searchFiles()
	require.NotEmpty(s.t, paths[0])
	absent := s.VolumeServers[slices.IndexFunc(s.VolumeServers, func(server *cluster.Node) bool {
		return strings.HasPrefix(paths[0][0], server.DataDirectory+"/")
	})]
	s.deleteFiles(fileCount / 3)
	cluster.Kill(absent)
	deleteTime := s.deleteFiles(0, 2*fileCount/3)

	s.waitUntilOverdue(deleteTime)
	cluster.WaitUntil(s.t, convergenceTimeout, "the status counts the absent disk", func() bool { return s.getOverview().Storage.Reclaim.AbsentDiskCount == 1 })
	require.Contains(s.t, s.getOverview().Deletes.Summary, "unknown while a disk is absent")
	require.NotEmpty(s.t, s.searchFiles()[0])
	require.Positive(s.t, s.MetadataNodes[0].ReadMetric("smalti_cluster_reclaim_overdue_disks"))

	cluster.Restart(absent)
	s.requireErasure(deleteTime)
	s.requireFilesIntact()
	cluster.WaitUntil(s.t, convergenceTimeout, "no disk is overdue", func() bool { return s.getOverview().Deletes.Level == statuspage.LevelOK })
}

func TestDeletedBytesLeaveAllReplicas(t *testing.T) {
	t.Parallel()
	s := startSite(t, 4, "--reclaim-deadline=3s")
	s.uploadFiles(fileCount)
	// Only sealed replicas get holes. The others are compacted.
	volume, _, _ := strings.Cut(s.ids[0], ",")
	s.RunCommand("admin", "seal", volume, "--immediate")
	s.checkErasureWithAbsentServer()
	require.True(t, slices.ContainsFunc(s.VolumeServers, func(server *cluster.Node) bool { return server.ReadMetric("smalti_volume_hole_punches_total") > 0 }))
}

func TestDeletedBytesLeaveAllShards(t *testing.T) {
	skipUnlessAll(t)
	s := startSite(t, 8, "--reclaim-deadline=5s", "--encode-after=0s")
	s.uploadFiles(fileCount)
	volumes := map[string]bool{}
	for _, id := range s.ids {
		volume, _, _ := strings.Cut(id, ",")
		volumes[volume] = true
	}
	for volume := range volumes {
		s.RunCommand("admin", "seal", volume, "--immediate")
	}
	cluster.WaitUntil(t, convergenceTimeout, "only shards have the files", func() bool {
		if s.getOverview().Storage.Encoding.EncodedVolumeCount < uint64(len(volumes)) {
			return false
		}
		return !slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(s.searchFiles()))...), func(path string) bool { return !strings.HasSuffix(path, ".shard") })
	})
	s.checkErasureWithAbsentServer()
}

func TestAgeSurvivesRestartsAndARebuild(t *testing.T) {
	skipUnlessAll(t)
	s := startSite(t, 4, "--reclaim-deadline=3s")
	s.uploadFiles(100)
	s.requireErasure(time.Now())
	s.RunCommand("admin", "pause", "compaction")
	deleteTime := s.deleteFiles(0, 1)
	overview := s.waitUntilOverdue(deleteTime)
	require.Contains(t, overview.Deletes.Summary, "compaction is paused")

	cluster.Kill(s.Nodes()...)
	cluster.Restart(s.Nodes()...)
	require.Equal(t, getErasedTime(overview), getErasedTime(s.waitUntilOverdue(deleteTime)))

	// A rebuild ends the pause, so a file of a former disk keeps the age.
	server := s.VolumeServers[0]
	blocker := filepath.Join(server.DataDirectory, "1-1.0.data.orphan")
	require.NoError(t, os.WriteFile(blocker, []byte(s.getContent(1)), 0o600))
	blockTime := time.Now()
	s.waitUntilOverdue(blockTime)
	cluster.Kill(s.MetadataNodes...)
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(s.MetadataNodes...)
	cluster.WaitUntil(t, convergenceTimeout, "the metadata is rebuilt", func() bool {
		return s.NewCommand("admin", "recover", "--yes", "--inventory", s.WriteInventory()).Run() == nil
	})
	cluster.WaitUntilReady(s.Nodes()...)
	s.RunCommand("admin", "resume", "compaction")
	cluster.WaitUntil(t, convergenceTimeout, "the status names the orphan file", func() bool {
		return strings.Contains(s.waitUntilOverdue(blockTime).Deletes.Summary, filepath.Base(blocker))
	})
	require.NoError(t, os.Remove(blocker))
	s.requireErasure(time.Now())
	s.requireFilesIntact()
}

func skipUnlessAll(t *testing.T) {
	if !*runsAllTests {
		t.Skip("run with: make test-reclaim")
	}
	t.Parallel()
}
