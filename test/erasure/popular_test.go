package erasure

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// buildWithShortReadPeriods returns a binary that differs in one constant: it takes the reads of 30 s for those of an hour.
func buildWithShortReadPeriods(t *testing.T) string {
	const original, replacement = "= time.Hour / readPeriodCount", "= 30 * time.Second / readPeriodCount"
	sourcePath, err := filepath.Abs("../../internal/volume/replica/read_rate.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Contains(t, string(source), original)
	directory := t.TempDir()
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: directory + "/read_rate.go"}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(directory+"/read_rate.go", []byte(strings.Replace(string(source), original, replacement, 1)), 0o644))
	require.NoError(t, os.WriteFile(directory+"/overlay.json", overlay, 0o644))
	output, err := exec.Command("go", "build", "-overlay", directory+"/overlay.json", "-o", directory+"/smalti", "../../cmd/smalti").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory + "/smalti"
}

// startReaders reads the start of each of files again and again, without a retry. stop returns the first wrong answer.
func (s *site) startReaders(files []storedFile) (stop func() error) {
	const length = 1000
	ctx, cancel := context.WithCancel(s.t.Context())
	var readers errgroup.Group
	for _, file := range files {
		expected, header := file.getContent()[:length], http.Header{"Range": {fmt.Sprintf("bytes=0-%d", length-1)}}
		readers.Go(func() error {
			for ctx.Err() == nil {
				if status, body := cluster.SendRequest(http.MethodGet, s.getURL(file), header, ""); status != http.StatusPartialContent || body != expected {
					return fmt.Errorf("GET %s: status %d: %.300q", file.id, status, body)
				}
			}
			return nil
		})
	}
	return func() error {
		cancel()
		return readers.Wait()
	}
}

func (s *site) listShardFiles() []string {
	paths, err := filepath.Glob(filepath.Join(s.Directory, "*", "*.shard"))
	require.NoError(s.t, err)
	return paths
}

func TestPopularVolumeReturnsToReplicasWhileServersFail(t *testing.T) {
	requireFullSize(t)
	s := startSiteWith(t, cluster.Options{
		Binary: buildWithShortReadPeriods(t), Environment: []string{"SMALTI_READ_CACHE_SIZE=0"},
		ExtraArguments: []string{"--racks=6", "--encode-after=1s", "--repair-grace-period=10s"},
	})
	volume := s.waitUntilComplete(0)
	s.waitUntilUsage(1.45)
	require.Len(t, s.listShardFiles(), len(volume.Stripe.Shards))
	s.deleteFiles(2)

	stopReaders := s.startReaders(s.files[len(s.files)-parallelCallCount:])
	var target *cluster.Node
	cluster.WaitUntil(t, convergenceTimeout, "a full replica has a part of the files", func() bool {
		volume = s.getVolume()
		index := slices.IndexFunc(volume.Replicas, func(replica *protocol.ReplicaDetail) bool { return !replica.IsIndex && replica.SizeBytes > 1<<20 })
		if index >= 0 {
			require.Less(t, volume.Replicas[index].SizeBytes, uint64(s.contentBytes), "the copy has ended before the fault")
			target = s.FindNode(volume.Replicas[index].Address)
		}
		return index >= 0
	})
	// The first copy is lost for good, and the others have to be decoded.
	shardServers := s.listShardServers(volume)
	replaceDisks(target)
	cluster.Kill(shardServers[0])
	corruptShard(t, shardServers[1])
	s.deleteFiles(2)

	faultTime := time.Now()
	cluster.WaitUntil(t, convergenceTimeout, "the volume has three full replicas and no stripe", func() bool {
		volume = s.getVolume()
		return volume.Stripe.GetNumber() == 0 && len(volume.Replicas) == 3
	})
	t.Logf("the copies ended %.0f s after the fault", time.Since(faultTime).Seconds())
	require.NoError(t, stopReaders())
	cluster.Restart(target, shardServers[0])
	cluster.WaitUntil(t, convergenceTimeout, "the shards are erased", func() bool { return len(s.listShardFiles()) == 0 })
	s.waitUntilUsage(3.1)
	require.NoError(t, s.checkFiles())

	// The new replicas have not counted the reads of an hour yet, which must not start another encoding.
	require.Zero(t, s.getVolume().Stripe.GetNumber())
	servers := s.listReplicaServers()
	cluster.Stop(s.VolumeServers...)
	for _, server := range servers {
		s.requireSalvagedFiles([]*cluster.Node{server})
	}
}
