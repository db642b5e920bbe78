// Package metadatascale tests real metadata nodes with a large state and
// simulated volume servers. The default size suits a small machine; the make
// targets in make/metadatascale.mk run it at the size of docs/capacity.md.
//
// The tests require correct answers and progress. They report latencies, but
// set no limit on them.
package metadatascale

import (
	"flag"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

var (
	serverCount    = flag.Uint("servers", 30, "number of simulated volume servers, a multiple of 10")
	volumeCount    = flag.Uint("volumes", 1000, "number of loaded volumes")
	filesPerVolume = flag.Uint("files-per-volume", 13_334, "number of loaded files in each volume")
	assignRate     = flag.Int("assign-rate", 200, "assign calls per second")
	idsPerAssign   = flag.Uint("ids-per-assign", 1, "ids in each assign call and in its commit")
	steadyDuration = flag.Duration("steady", 2*time.Second, "duration of the load without faults")
	checkRate      = flag.Int("check-rate", 200, "bitmaps that a server reads per second after it has listed its volumes")
	stormVariants  = flag.String("storm-variants", "digest,reconnect", "what the servers do in successive storms: reconnect, digest or restart")
	stormCount     = flag.Int("storms", 1, "number of reconnect storms")
)

// maxWALBytes is several times what a node retains for lagging peers.
const maxWALBytes = 512 * mebibyte

func TestMetadataAtScale(t *testing.T) {
	d := startDeployment(t, size{uint32(*serverCount), uint32(*volumeCount), uint32(*filesPerVolume)})
	d.measureSteadyLoad()
	d.measureRestart()
	for index := range *stormCount {
		d.runStorm(index)
	}
	d.verifyLoadedFiles()
	d.logMemory()
}

func (d *deployment) measureSteadyLoad() {
	pool := d.newPool()
	defer pool.Close()
	for _, address := range d.addresses {
		callNode(d, pool.Client(address), protocol.Assign, &protocol.AssignRequest{IdCount: 1})
	}
	load := d.startTraffic(*assignRate, uint32(*idsPerAssign))
	// The nodes adapt their prefetching to the rate in the first second.
	time.Sleep(time.Second)
	start, before := time.Now(), d.scrape(d.nodes[0])
	for time.Since(start) < *steadyDuration {
		callNode(d, pool.Client(d.addresses[rand.IntN(len(d.nodes))]), protocol.GetClusterStatus, new(protocol.Empty))
		time.Sleep(100 * time.Millisecond)
	}
	after := d.scrape(d.nodes[0])
	load.stop()
	require.NoError(d.t, load.verify())

	d.t.Logf("assign: %v", load.assigns.getDistribution(start, load.end))
	d.t.Logf("commit: %v", load.commits.getDistribution(start, load.end))
	d.t.Logf("lookup: %v", load.lookups.getDistribution(start, load.end))
	d.t.Logf("commit p99.9 by second, ms: %.0f", load.commits.listBySecond(start, load.end, 0.999))
	getRate := func(name string) float64 { return (after[name] - before[name]) / load.end.Sub(start).Seconds() }
	d.t.Logf("one node: %.1f cores, %.0f snapshots, live heap %.0f MiB, snapshot %.0f MiB",
		getRate("process_cpu_seconds_total"), after["smalti_log_snapshots_total"]-before["smalti_log_snapshots_total"],
		d.getLiveHeapBytes(d.nodes[0])/mebibyte, after["smalti_log_snapshot_bytes"]/mebibyte)
	d.t.Logf("one node per second: %.0f WAL syncs, %.1f MB written to files and sockets, %.1f MB read",
		getRate("smalti_log_wal_sync_seconds"), getRate("wchar")/1e6, getRate("rchar")/1e6)
	d.logMemory()
}

func (d *deployment) measureRestart() {
	node := d.nodes[1]
	cluster.Kill(node)
	start := time.Now()
	cluster.Restart(node)
	d.t.Logf("restart after SIGKILL: ready in %.1f s", time.Since(start).Seconds())
}

// runStorm cuts off all servers and two metadata nodes until the log is truncated
// past those nodes, and then lets them all return at once. The servers only
// reconnect, or all have a wrong replica digest and so send a full report, or have
// all restarted, which also invalidates every prefetched key.
func (d *deployment) runStorm(index int) {
	load := d.startTraffic(*assignRate, uint32(*idsPerAssign))
	away := []*cluster.Node{d.nodes[2*index%5], d.nodes[(2*index+1)%5]}
	remaining := []*cluster.Node{d.nodes[(2*index+2)%5], d.nodes[(2*index+3)%5], d.nodes[(2*index+4)%5]}
	installedCounts := []float64{d.countInstalledSnapshots(away[0]), d.countInstalledSnapshots(away[1])}
	d.disconnectServers()
	cluster.Pause(away...)
	d.growLogUntilTruncated(remaining)

	variants := strings.Split(*stormVariants, ",")
	variant := variants[index%len(variants)]
	switch variant {
	case "restart":
		d.restartServers()
	case "digest":
		for _, server := range d.servers {
			server.hasWrongDigest = true
		}
	default:
		require.Equal(d.t, "reconnect", variant, "unknown storm variant")
	}
	healTime := time.Now()
	cluster.Resume(away...)
	d.connectServers()
	var nodesTime time.Duration
	var readiness sync.WaitGroup
	readiness.Go(func() {
		for (!away[0].IsReady() || !away[1].IsReady()) && time.Since(healTime) < waitTimeout {
			time.Sleep(50 * time.Millisecond)
		}
		nodesTime = time.Since(healTime)
	})
	d.waitUntilCurrent()
	serversTime := time.Since(healTime)
	readiness.Wait()
	d.verifyTopology()
	load.stop()

	require.NoError(d.t, load.verify())
	var walBytes float64
	for position, node := range away {
		require.Greater(d.t, d.countInstalledSnapshots(node), installedCounts[position], "%s needed no snapshot", node.Name())
	}
	for _, node := range d.nodes {
		walBytes = max(walBytes, d.scrape(node)["smalti_log_wal_bytes"])
	}
	require.Less(d.t, walBytes, float64(maxWALBytes))
	assigns := load.assigns.getDistribution(healTime, load.end)
	d.t.Logf("storm %d %s: servers %.1f s, nodes %.1f s, WAL %.0f MiB, assign %v",
		index+1, variant, serversTime.Seconds(), nodesTime.Seconds(), walBytes/mebibyte, assigns)
	d.t.Logf("assign p99 by second, ms: %.0f", load.assigns.listBySecond(healTime, load.end, 0.99))
	if assigns.countFailures() > 0 {
		d.t.Errorf("assigns failed after the heal; the first error of the storm was: %v", load.assigns.firstError)
	}
}

func (d *deployment) countInstalledSnapshots(node *cluster.Node) float64 {
	return d.scrape(node)["smalti_log_snapshots_installed_total"]
}

// growLogUntilTruncated logs reports until all nodes have truncated the present
// slots, which otherwise takes a minute of traffic.
func (d *deployment) growLogUntilTruncated(nodes []*cluster.Node) {
	pool := d.newPool()
	defer pool.Close()
	var index float64
	for round := 0; len(nodes) > 0; round++ {
		for range 16 {
			request := &protocol.ReportHeldRequest{Replicas: []*protocol.HeldKeys{newFiller(1)}}
			if _, err := protocol.ReportHeld.Call(d.t.Context(), pool.Client(nodes[0].Address), request); rpc.CodeOf(err) != rpc.Unavailable {
				require.NoError(d.t, err)
			}
		}
		// The paused nodes still receive what their sockets had room for, so the mark comes later.
		if metrics := d.scrape(nodes[0]); round <= 4 {
			index = metrics["smalti_log_applied_index"]
		} else if metrics["smalti_log_truncated_index"] > index {
			nodes = nodes[1:]
		}
	}
}

// getLiveHeapBytes returns the heap after a collection.
func (d *deployment) getLiveHeapBytes(node *cluster.Node) float64 {
	response, err := http.Get(node.URL("/debug/pprof/heap?gc=1"))
	require.NoError(d.t, err)
	response.Body.Close()
	return d.scrape(node)["go_memstats_heap_alloc_bytes"]
}

// logMemory reports the highest resident memory that any running node has had.
func (d *deployment) logMemory() {
	var peakKibibytes float64
	for _, node := range d.nodes {
		peakKibibytes = max(peakKibibytes, d.scrape(node)["VmHWM"])
	}
	d.t.Logf("peak resident memory: %.0f MiB", peakKibibytes/1024)
}
