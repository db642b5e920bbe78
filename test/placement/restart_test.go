package placement

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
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
	transferDuration          = 2 * defaultShutdownTimeout
)

// throttledReader yields the bytes of source at a constant rate, and without delay once ctx has ended.
type throttledReader struct {
	ctx             context.Context
	source          io.Reader
	durationPerByte time.Duration
}

func newThrottledReader(ctx context.Context, source io.Reader, size int) *throttledReader {
	return &throttledReader{ctx, source, transferDuration / time.Duration(size)}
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

func uploadSlowly(ctx context.Context, gateway *cluster.Node, file storedFile) error {
	content := file.getContent()
	response, err := http.Post(gateway.URL("/"+file.id), "video/mp4", newThrottledReader(ctx, strings.NewReader(content), len(content)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusCreated {
		return fmt.Errorf("POST %s: %d %s", file.id, response.StatusCode, body)
	}
	return readFile(gateway, file)
}

// assignInRack returns a new file whose volume has a replica in rack.
func assignInRack(t *testing.T, c *cluster.Cluster, rack string, size int) storedFile {
	var reply struct{ FID, URL string }
	cluster.WaitUntil(t, waitTimeout, "an assign names a server of "+rack, func() bool {
		status, body := cluster.SendRequest(http.MethodGet, c.MetadataNodes[0].URL("/dir/assign?rack="+rack), nil, "")
		require.Equal(t, http.StatusOK, status, body)
		require.NoError(t, json.Unmarshal([]byte(body), &reply))
		return c.FindNode(reply.URL).Rack == rack
	})
	return storedFile{reply.FID, size}
}

// startSlowTransfers starts a download and an upload through each gateway, of files with a replica in rack. Each failure fails the test.
func startSlowTransfers(ctx context.Context, t *testing.T, c *cluster.Cluster, rack string, running *sync.WaitGroup) {
	video := assignInRack(t, c, rack, videoSize)
	status, body := cluster.SendRequest(http.MethodPut, c.Gateways[0].URL("/"+video.id), nil, video.getContent())
	require.Equal(t, http.StatusCreated, status, body)
	for _, gateway := range c.Gateways {
		file := assignInRack(t, c, rack, longUploadSize)
		running.Go(func() { assert.NoError(t, readSlowly(ctx, gateway, video), "download from %s", rack) })
		running.Go(func() { assert.NoError(t, uploadSlowly(ctx, gateway, file), "upload to %s", rack) })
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
	ctx, endThrottling := context.WithCancel(t.Context())
	defer endThrottling()
	var transfers sync.WaitGroup
	t.Cleanup(transfers.Wait)
	stopScenarios := make(gatewayLoad, 1<<20).startScenarios(t, c.Gateways[0])

	var overhead time.Duration
	timedOutCount := 0
	for rackIndex := range rackCount {
		startSlowTransfers(ctx, t, c, fmt.Sprint("rack-", rackIndex), &transfers)
		startTime := time.Now()
		shutdownDuration := restartRack(t, c, listServers(rackIndex))
		overhead += time.Since(startTime) - shutdownDuration
		if shutdownDuration >= shortShutdownTimeout {
			timedOutCount++
		}
		t.Logf("rack %d: %.1f s, of which %.1f s for the shutdown", rackIndex, time.Since(startTime).Seconds(), shutdownDuration.Seconds())
	}
	endThrottling()
	transfers.Wait()
	estimate := overhead + rackCount*defaultShutdownTimeout
	t.Logf("%d scenarios; %d racks had transfers until their timeout; %v if each rack waits %v",
		stopScenarios(), timedOutCount, estimate.Round(time.Second), defaultShutdownTimeout)
	require.Greater(t, timedOutCount, rackCount/2)
	require.Less(t, estimate, 90*time.Minute)
	cluster.WaitUntil(t, 4*time.Minute, "the cluster is healthy", func() bool { return c.NewCommand("status", "--check").Run() == nil })
}
