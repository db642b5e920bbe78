// Package metadatascale tests real metadata nodes with a large state and
// simulated volume servers. The default size suits a small machine; the make
// targets in make/metadatascale.mk run it at the size of docs/capacity.md.
//
// The tests always require correct answers, progress and bounded memory. The
// limits on time need an idle machine, and apply with -check-time-limits.
package metadatascale

import (
	"flag"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

var (
	serverCount    = flag.Uint("servers", 30, "number of simulated volume servers, a multiple of 10")
	volumeCount    = flag.Uint("volumes", 1000, "number of loaded volumes")
	filesPerVolume = flag.Uint("files-per-volume", 13_334, "number of loaded files in each volume")
	hasStripes     = flag.Bool("stripes", false, "encode nine in ten loaded volumes")
	assignRate     = flag.Int("assign-rate", 200, "assign calls per second")
	idsPerAssign   = flag.Uint("ids-per-assign", 1, "ids in each assign call and in its commit")
	namesRack      = flag.Bool("rack", false, "constrain each assign to a random rack")
	steadyDuration = flag.Duration("steady", 2*time.Second, "duration of the load without faults")
	checkRate      = flag.Int("check-rate", 200, "bitmaps that a server reads per second after it has listed its volumes")
	stormVariants  = flag.String("storm-variants", "digest,reconnect", "what the servers do in successive storms: reconnect, digest or restart")
	stormCount     = flag.Int("storms", 1, "number of reconnect storms")

	referenceVolumeCount = flag.Uint("reference-volumes", 0, "number of volumes of a first cluster, whose latencies the second must match; 0 for none")
	rewritesSnapshot     = flag.Bool("rewrite-snapshot", false, "measure commits while every node rewrites and merges its whole snapshot")
	checksTimeLimits     = flag.Bool("check-time-limits", false, "fail if a latency or a duration exceeds its limit")
	cacheDirectory       = flag.String("cache-directory", "", "directory that keeps the loaded state for later runs")
)

const (
	// maxWALBytes is several times what a node retains for lagging peers.
	maxWALBytes      = 512 * mebibyte
	maxResidentBytes = 4096 * mebibyte
	maxRestartTime   = 10 * time.Second
	// maxReportTime is the time from the end of a partition until all servers are current.
	maxReportTime = 10 * time.Second
	// The limit of assign and lookup p99 relative to the reference cluster.
	maxSizeRatio = 1.5
	// The limits of commit p99.9 during a snapshot and of assign p99 in a storm, relative to the steady load.
	maxSnapshotRatio = 1.5
	maxStormRatio    = 2
)

func TestMain(m *testing.M) {
	// Collections of this process add to the measured latencies.
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}

func getConfiguredSize() size {
	return size{uint32(*serverCount), uint32(*volumeCount), uint32(*filesPerVolume), *hasStripes}
}

func TestMetadataAtScale(t *testing.T) {
	var reference steadyLatencies
	if *referenceVolumeCount > 0 {
		t.Run("reference", func(t *testing.T) {
			small := getConfiguredSize()
			small.volumeCount = uint32(*referenceVolumeCount)
			reference = startDeployment(t, small).measureSteadyLoad()
		})
	}
	d := startDeployment(t, getConfiguredSize())
	steady := d.measureSteadyLoad()
	if *referenceVolumeCount > 0 {
		d.checkTimeLimit("assign p99 in ms", steady.assignP99, maxSizeRatio*reference.assignP99)
		d.checkTimeLimit("lookup p99 in ms", steady.lookupP99, maxSizeRatio*reference.lookupP99)
	}
	if *rewritesSnapshot {
		d.measureSnapshotRewrite(steady)
	}
	d.checkMemory()
	d.measureRestart()
	for index := range *stormCount {
		d.runStorm(index, steady)
	}
	d.verifyLoadedFiles()
	d.checkMemory()
}

func (d *deployment) checkTimeLimit(name string, value, limit float64) {
	d.t.Helper()
	if *checksTimeLimits && !(value <= limit) {
		d.t.Errorf("%s is %.1f, above the limit of %.1f", name, value, limit)
	}
}

// steadyLatencies are in milliseconds.
type steadyLatencies struct {
	assignP99, lookupP99, commitP999 float64
}

func (d *deployment) measureSteadyLoad() steadyLatencies {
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

	assigns, commits := load.assigns.GetDistribution(start, load.end), load.commits.GetDistribution(start, load.end)
	lookups := load.lookups.GetDistribution(start, load.end)
	d.t.Logf("assign: %v", assigns)
	d.t.Logf("commit: %v", commits)
	d.t.Logf("lookup: %v", lookups)
	d.checkTimeLimit("the number of calls that failed", float64(assigns.CountFailures()+commits.CountFailures()+lookups.CountFailures()), 0)
	d.t.Logf("commit p99.9 by second, ms: %.0f", load.commits.ListBySecond(start, load.end, 0.999))
	getRate := func(name string) float64 { return (after[name] - before[name]) / load.end.Sub(start).Seconds() }
	d.t.Logf("one node: %.1f cores, %.0f snapshots, live heap %.0f MiB, snapshot %.0f MiB",
		getRate("process_cpu_seconds_total"), after["smalti_log_snapshots_total"]-before["smalti_log_snapshots_total"],
		d.getLiveHeapBytes(d.nodes[0])/mebibyte, after["smalti_log_snapshot_bytes"]/mebibyte)
	d.t.Logf("one node per second: %.0f WAL syncs, %.1f MB written to files and sockets, %.1f MB read",
		getRate("smalti_log_wal_sync_seconds"), getRate("wchar")/1e6, getRate("rchar")/1e6)
	return steadyLatencies{assigns.GetMilliseconds(0.99), lookups.GetMilliseconds(0.99), commits.GetMilliseconds(0.999)}
}

// measureSnapshotRewrite measures the most expensive snapshots, which real traffic causes once in hours:
// it changes the bitmaps of every volume, and waits until all nodes have merged the layers that result.
func (d *deployment) measureSnapshotRewrite(steady steadyLatencies) {
	const volumesPerReport, reportInterval = 200, 10 * time.Millisecond
	pool := d.newPool()
	defer pool.Close()
	load := d.startTraffic(*assignRate, uint32(*idsPerAssign))
	time.Sleep(time.Second)
	start, before := time.Now(), d.scrape(d.nodes[0])
	// The new layers must outgrow the oldest one, which also has the other records of each volume.
	for reportedCount := uint32(0); reportedCount < d.size.volumeCount*5/4; reportedCount += volumesPerReport {
		request := new(protocol.ReportHeldRequest)
		for offset := range uint32(volumesPerReport) {
			volume := 1 + (reportedCount+offset)%d.size.volumeCount
			request.Replicas = append(request.Replicas, &protocol.HeldKeys{Volume: volume, Replica: 1, Keys: []uint32{0}})
		}
		callNode(d, pool.Client(d.addresses[0]), protocol.ReportHeld, request)
		time.Sleep(reportInterval)
	}
	index := d.scrape(d.nodes[0])["smalti_log_applied_index"]
	for pending := slices.Clone(d.nodes); len(pending) > 0; time.Sleep(time.Second) {
		require.Less(d.t, time.Since(start), waitTimeout, "%s has not merged its snapshot", pending[0].Name())
		pending = slices.DeleteFunc(pending, func(node *cluster.Node) bool {
			metrics := d.scrape(node)
			return metrics["smalti_log_snapshot_index"] > index && metrics["smalti_log_merging"] == 0
		})
	}
	// The merged layers are removed last.
	time.Sleep(3 * time.Second)
	after := d.scrape(d.nodes[0])
	load.stop()
	require.NoError(d.t, load.verify())

	commits := load.commits.GetDistribution(start, load.end)
	d.t.Logf("snapshot rewrite: %.0f MiB written by one node, snapshot %.0f MiB, commit %v",
		(after["write_bytes"]-before["write_bytes"])/mebibyte, after["smalti_log_snapshot_bytes"]/mebibyte, commits)
	d.t.Logf("commit p99.9 by second, ms: %.0f", load.commits.ListBySecond(start, load.end, 0.999))
	require.Less(d.t, after["smalti_log_snapshot_bytes"], 1.5*before["smalti_log_snapshot_bytes"], "the oldest layer was not merged")
	d.checkTimeLimit("commit p99.9 during snapshots in ms", commits.GetMilliseconds(0.999), maxSnapshotRatio*steady.commitP999)
}

func (d *deployment) measureRestart() {
	node := d.nodes[1]
	cluster.Kill(node)
	start := time.Now()
	cluster.Restart(node)
	d.t.Logf("restart after SIGKILL: ready in %.1f s", time.Since(start).Seconds())
	d.checkTimeLimit("the restart time in s", time.Since(start).Seconds(), maxRestartTime.Seconds())
}

// getLiveHeapBytes returns the heap after a collection.
func (d *deployment) getLiveHeapBytes(node *cluster.Node) float64 {
	response, err := http.Get(node.URL("/debug/pprof/heap?gc=1"))
	require.NoError(d.t, err)
	response.Body.Close()
	return d.scrape(node)["go_memstats_heap_alloc_bytes"]
}

// checkMemory checks the highest resident memory that any running node has had.
func (d *deployment) checkMemory() {
	var peakKibibytes float64
	for _, node := range d.nodes {
		peakKibibytes = max(peakKibibytes, d.scrape(node)["VmHWM"])
	}
	d.t.Logf("peak resident memory: %.0f MiB", peakKibibytes/1024)
	assert.Less(d.t, 1024*peakKibibytes, float64(maxResidentBytes))
}
