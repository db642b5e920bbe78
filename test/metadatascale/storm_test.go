package metadatascale

import (
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// runStorm cuts off all servers and two metadata nodes until the log is truncated
// past those nodes, and then lets them all return at once. The servers only
// reconnect, or all have a wrong replica digest and so send a full report, or have
// all restarted, which also invalidates every prefetched key.
func (d *deployment) runStorm(index int, steady steadyLatencies) {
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
		load.areServersRestarting.Store(true)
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
	assigns := load.assigns.GetDistribution(healTime, load.end)
	// The whole storm includes the nodes' download, which would dilute the servers' return.
	earlyP99 := load.assigns.GetDistribution(healTime, healTime.Add(maxReportTime)).GetMilliseconds(0.99)
	d.t.Logf("storm %d %s: servers %.1f s, nodes %.1f s, WAL %.0f MiB, assign p99 %.1f ms in the first %v; %v",
		index+1, variant, serversTime.Seconds(), nodesTime.Seconds(), walBytes/mebibyte, earlyP99, maxReportTime, assigns)
	d.t.Logf("assign p99 by second, ms: %.0f", load.assigns.ListBySecond(healTime, load.end, 0.99))
	// A restart of every server is no partition: no key is usable until its volume's servers are back.
	if variant != "restart" {
		d.checkTimeLimit("the time until all servers are current in s", serversTime.Seconds(), maxReportTime.Seconds())
		d.checkTimeLimit("assign p99 in the storm in ms", max(earlyP99, assigns.GetMilliseconds(0.99)), maxStormRatio*steady.assignP99)
	}
	if assigns.CountFailures() > 0 {
		d.t.Errorf("assigns failed after the heal; the first error of the storm was: %v", load.assigns.GetFirstError())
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
			request.Replicas[0].Token = d.tokens.get(1, request.Replicas[0].Replica)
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
