package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	defaultShutdownTimeout = 150 * time.Second
	// shortShutdownTimeout applies to all racks but the first. It aborts more transfers than the default.
	shortShutdownTimeout = 3 * time.Second
	// videoSize exceeds the socket buffers between a volume server and a viewer.
	videoSize, longUploadSize = 24 << 20, 4 << 20
	// The durations of transfers are uniform between these two.
	minTransferDuration, maxTransferDuration = 20 * time.Second, 2 * defaultShutdownTimeout
)

// throttledReader yields the bytes of source at a constant rate, and without delay once ctx has ended.
type throttledReader struct {
	ctx             context.Context
	source          io.Reader
	durationPerByte time.Duration
}

func newThrottledReader(ctx context.Context, source io.Reader, size int) *throttledReader {
	return &throttledReader{ctx, source, (minTransferDuration + rand.N(maxTransferDuration-minTransferDuration)) / time.Duration(size)}
}

func (r *throttledReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer[:min(len(buffer), 16<<10)])
	async.Sleep(r.ctx, time.Duration(count)*r.durationPerByte)
	return count, err
}

func readSlowly(ctx context.Context, gateway *cluster.Node, video storedFile) error {
	response, err := http.Get(gateway.URL("/" + video.id))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(newThrottledReader(ctx, response.Body, video.size))
	if err == nil && string(content) != video.getContent() {
		err = fmt.Errorf("status %d, %d bytes: %.200s", response.StatusCode, len(content), content)
	}
	return err
}

func uploadSlowly(ctx context.Context, gateway *cluster.Node) error {
	content := strings.Repeat(fmt.Sprintf("%016x", rand.Uint64()), longUploadSize/16)
	response, err := http.Post(gateway.URL("/submit"), "video/mp4", newThrottledReader(ctx, strings.NewReader(content), len(content)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct{ FID, Error string }
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || response.StatusCode != http.StatusCreated {
		return fmt.Errorf("POST /submit: %d %s", response.StatusCode, reply.Error)
	}
	if status, body := cluster.SendRequest(http.MethodGet, gateway.URL("/"+reply.FID), nil, ""); body != content {
		return fmt.Errorf("GET %s: %d %.200s", reply.FID, status, body)
	}
	return nil
}

// startSlowTransfers keeps streamCount downloads and as many uploads in progress. Each failure fails the test.
func startSlowTransfers(t *testing.T, gateways []*cluster.Node, streamCount int) (stop func() (downloadCount, uploadCount int64)) {
	videos := make([]storedFile, streamCount/len(gateways))
	for index := range videos {
		var err error
		videos[index], err = uploadFile(gateways[0], videoSize)
		require.NoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	var downloadCount, uploadCount atomic.Int64
	startStream := func(count *atomic.Int64, runTransfer func() error) {
		running.Go(func() {
			for ctx.Err() == nil && assert.NoError(t, runTransfer()) {
				count.Add(1)
			}
		})
	}
	for _, gateway := range gateways {
		for _, video := range videos {
			startStream(&downloadCount, func() error { return readSlowly(ctx, gateway, video) })
			startStream(&uploadCount, func() error { return uploadSlowly(ctx, gateway) })
		}
	}
	t.Cleanup(running.Wait)
	return func() (int64, int64) {
		cancel()
		running.Wait()
		return downloadCount.Load(), uploadCount.Load()
	}
}

// restartRack follows docs/runbooks.md, and returns the time that the slowest server took to exit.
func restartRack(t *testing.T, c *cluster.Cluster, servers []*cluster.Node) (shutdownDuration time.Duration) {
	rack := servers[0].Rack
	c.RunCommand("admin", "maintenance", "start", "--rack", rack)
	cluster.WaitUntil(t, 4*time.Minute, "ok-to-stop accepts "+rack, func() bool { return c.NewCommand("admin", "ok-to-stop", "--rack", rack).Run() == nil })
	stopTime := time.Now()
	cluster.Stop(servers...)
	shutdownDuration = time.Since(stopTime)
	cluster.Restart(servers...)
	cluster.WaitUntil(t, waitTimeout, "the status has the servers of "+rack, func() bool {
		var overview struct {
			IsCurrent bool
			Storage   struct{ Servers []struct{ Reachable bool } }
		}
		require.NoError(t, json.Unmarshal(c.RunCommand("status", "--json"), &overview))
		return overview.IsCurrent && !slices.Contains(overview.Storage.Servers, struct{ Reachable bool }{false})
	})
	c.RunCommand("admin", "maintenance", "stop", "--rack", rack)
	return shutdownDuration
}

// The servers of a rack restart in parallel, so the number of racks sets the duration, not that of the servers.
func TestRollingRestartOfThirtyRacks(t *testing.T) {
	if !*waitsForSeals {
		t.Skip("needs -wait-for-seals; see make test-rolling-restart")
	}
	const rackCount = 30
	c := cluster.Start(t, cluster.Options{
		VolumeServerCount: 2 * rackCount, VolumeSize: "34MiB", Environment: []string{fmt.Sprint("SMALTI_SHUTDOWN_TIMEOUT=", shortShutdownTimeout)},
		ExtraArguments: []string{fmt.Sprint("--zones=", zoneCount), fmt.Sprint("--gateways=", zoneCount), fmt.Sprint("--racks=", rackCount)},
	})
	listServers := func(rackIndex int) []*cluster.Node {
		servers, _ := splitNodes(c.VolumeServers, func(node *cluster.Node) bool { return node.Rack == fmt.Sprint("rack-", rackIndex) })
		return servers
	}
	for _, server := range listServers(0) {
		server.Command = append(server.Command, fmt.Sprint("--shutdown-timeout=", defaultShutdownTimeout))
	}
	restartRack(t, c, listServers(0))
	stopTransfers := startSlowTransfers(t, c.Gateways, 2*rackCount)
	stopScenarios := make(gatewayLoad, 1<<20).startScenarios(t, c.Gateways[0])
	time.Sleep(minTransferDuration)

	var overhead time.Duration
	timedOutCount := 0
	for rackIndex := range rackCount {
		startTime := time.Now()
		shutdownDuration := restartRack(t, c, listServers(rackIndex))
		overhead += time.Since(startTime) - shutdownDuration
		if shutdownDuration >= shortShutdownTimeout {
			timedOutCount++
		}
		t.Logf("rack %d: %.1f s, of which %.1f s for the shutdown", rackIndex, time.Since(startTime).Seconds(), shutdownDuration.Seconds())
	}
	downloadCount, uploadCount := stopTransfers()
	estimate := overhead + rackCount*defaultShutdownTimeout
	t.Logf("%d slow downloads, %d long uploads and %d scenarios; %d racks had transfers until their timeout; %v if each rack waits %v",
		downloadCount, uploadCount, stopScenarios(), timedOutCount, estimate.Round(time.Second), defaultShutdownTimeout)
	require.Greater(t, timedOutCount, rackCount/2)
	require.Less(t, estimate, 90*time.Minute)
	cluster.WaitUntil(t, 4*time.Minute, "the cluster is healthy", func() bool { return c.NewCommand("status", "--check").Run() == nil })
}
