// Package purge tests that a bulk delete fails no upload or read, on real processes that share a few cores.
// It measures the cluster's capacities first, and derives every rate from them. "make test-purge" runs it.
package purge

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/command/bench"
	"github.com/mosaic-lens/smalti/test/cluster"
)

var (
	clusterCPUs = flag.String("cluster-cpus", "", "the CPUs of the cluster, as for taskset -c; without it, the tests are skipped")
	requestRate = flag.Int("request-rate", 0, "uploads and reads per second, for a comparison of two binaries; by default a share of the measured capacity")
	deleteRate  = flag.Int("delete-rate", 0, "deletes per second, likewise")
)

const (
	// The uploads and reads alone take requestLoadPercent of the cluster's capacity, and the deletes would take deleteLoadPercent.
	requestLoadPercent = 40
	deleteLoadPercent  = 200
	// minDeletedPercent of the deletes must succeed, so that refusing them all is no solution.
	minDeletedPercent = 10

	serverCount         = 6
	downTime, upTime    = 1500 * time.Millisecond, 1500 * time.Millisecond
	purgeDuration       = serverCount * (downTime + upTime)
	requestTimeout      = 2 * time.Second
	closedLoopCallCount = 512
	calibrationCount    = 60_000
)

func TestPurgeFailsNoUploadOrRead(t *testing.T) {
	if *clusterCPUs == "" {
		t.Skip("run with: make test-purge")
	}
	for _, name := range []string{"http", "client", "gateway"} {
		t.Run(name, func(t *testing.T) { runPurge(t, name) })
	}
}

func runPurge(t *testing.T, routeName string) {
	c := cluster.Start(t, cluster.Options{VolumeServerCount: serverCount})
	for _, node := range c.Nodes() {
		node.Command = append([]string{"taskset", "-c", *clusterCPUs}, node.Command...)
		cluster.Restart(node)
	}
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	defer store.Close()
	deleteFile, addresses := chooseRoute(c, store, routeName)
	requestsPerSecond, deletesPerSecond := *requestRate, *deleteRate
	if requestsPerSecond == 0 {
		for _, result := range startRequests(t, c, addresses, 0, 3*time.Second)().Results {
			requestsPerSecond += int(result.PerSecond) * requestLoadPercent / 100
		}
	}
	if capacity := measureDeleteCapacity(t, store, deleteFile); deletesPerSecond == 0 {
		deletesPerSecond = capacity * deleteLoadPercent / 100
	}
	t.Logf("sending %d uploads and reads and %d deletes a second", requestsPerSecond, deletesPerSecond)
	ids := uploadFiles(t, store, deletesPerSecond*int(purgeDuration.Seconds()))

	waitForReport := startRequests(t, c, addresses, requestsPerSecond, purgeDuration)
	var deletedIDs []string
	var purge sync.WaitGroup
	purge.Go(func() { deletedIDs = deleteInOpenLoop(t.Context(), deleteFile, ids, deletesPerSecond) })
	for _, server := range c.VolumeServers {
		time.Sleep(upTime)
		cluster.WaitUntilReady(c.VolumeServers...)
		cluster.Kill(server)
		time.Sleep(downTime)
		cluster.Launch(server)
	}
	purge.Wait()
	report := waitForReport()

	t.Logf("%d of %d deletes succeeded", len(deletedIDs), len(ids))
	assert.GreaterOrEqual(t, len(deletedIDs), len(ids)*minDeletedPercent/100, "successful deletes")
	assert.Zero(t, report.WrongAnswers)
	for _, result := range report.Results {
		t.Logf("%s: %d succeeded, %d failed, p50 %.0f ms, p99 %.0f ms, maximum %.0f ms", result.Operation, result.Succeeded, result.Failed, result.P50, result.P99, result.Max)
		assert.Zero(t, result.Failed, "failed %ss", result.Operation)
	}
	for index := 0; index < len(deletedIDs); index += 1000 {
		_, err := store.Stat(t.Context(), deletedIDs[index])
		require.ErrorIs(t, err, client.ErrNotFound)
	}
}

// chooseRoute returns how files are deleted, and the addresses for assigns.
func chooseRoute(c *cluster.Cluster, store *client.Client, routeName string) (deleter, []string) {
	transport := &http.Transport{MaxIdleConnsPerHost: maxDeletesInFlight}
	switch routeName {
	case "gateway":
		return func(ctx context.Context, id string) error {
			return sendDelete(ctx, transport, c.Gateways[0].Address, id)
		}, cluster.ListAddresses(c.Gateways)
	case "client":
		return store.Delete, cluster.ListAddresses(c.MetadataNodes)
	default:
		return newHTTPDeleter(store, transport), cluster.ListAddresses(c.MetadataNodes)
	}
}

// startRequests sends uploads and reads over HTTP, in a closed loop if requestsPerSecond is 0.
func startRequests(t *testing.T, c *cluster.Cluster, addresses []string, requestsPerSecond int, duration time.Duration) (waitForReport func() bench.Report) {
	command := c.NewCommand("bench", "--json", "--protocol=http", "--mix=upload,read", "--sizes=512B", "--threads=4", "--metadata="+strings.Join(addresses, ","),
		fmt.Sprint("--rate=", requestsPerSecond), fmt.Sprint("--duration=", duration), fmt.Sprint("--timeout=", requestTimeout))
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, os.Stderr
	require.NoError(t, command.Start())
	return func() (report bench.Report) {
		exitErr := command.Wait() // The report has the failures that cause an exit status.
		require.NoError(t, json.Unmarshal(output.Bytes(), &report), "bench: %v", exitErr)
		require.Len(t, report.Results, 2)
		return report
	}
}

func runClosedLoop(t *testing.T, callCount int, call func(ctx context.Context, index int) error) {
	group, ctx := errgroup.WithContext(t.Context())
	for firstIndex := range closedLoopCallCount {
		group.Go(func() (err error) {
			for index := firstIndex; index < callCount && err == nil; index += closedLoopCallCount {
				err = call(ctx, index)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

// uploadFiles returns the ids in random order, as the files of a user are in many volumes.
func uploadFiles(t *testing.T, store *client.Client, fileCount int) []string {
	ids := make([]string, fileCount)
	runClosedLoop(t, fileCount, func(ctx context.Context, index int) error {
		info, err := store.Upload(ctx, bytes.NewReader(make([]byte, 256)), client.Attributes{})
		ids[index] = info.ID
		return err
	})
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func measureDeleteCapacity(t *testing.T, store *client.Client, deleteFile deleter) (deletesPerSecond int) {
	ids := uploadFiles(t, store, calibrationCount)
	startTime := time.Now()
	runClosedLoop(t, len(ids), func(ctx context.Context, index int) error { return deleteFile(ctx, ids[index]) })
	deletesPerSecond = int(calibrationCount / time.Since(startTime).Seconds())
	t.Logf("the delete capacity is %d a second", deletesPerSecond)
	return deletesPerSecond
}
