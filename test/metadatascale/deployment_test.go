package metadatascale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	// clusterID is fixed, so that one run can use the directories of another.
	clusterID   = "metadata-scale"
	waitTimeout = 3 * time.Minute
	// bytesPerFile is the mean of 9 PB in 4 billion files.
	bytesPerFile = 2_250_000
	mebibyte     = 1 << 20
)

type size struct {
	serverCount, volumeCount, filesPerVolume uint32
	hasStripes                               bool
}

func (s size) getVolumeBytes() uint64 { return uint64(s.filesPerVolume) * bytesPerFile }

// deployment is five metadata processes with loaded state, and simulated volume servers.
type deployment struct {
	t         *testing.T
	size      size
	nodes     []*cluster.Node
	addresses []string
	servers   []*simulatedServer
	tokens    fencingTokens
	// disconnectServers stops all traffic of the servers. Their connections stay open.
	disconnectServers func()
	stalePools        []*rpc.Pool
}

func startDeployment(t *testing.T, size size) *deployment {
	processes := cluster.Start(t, cluster.Options{VolumeServerCount: 3})
	cluster.Kill(processes.Nodes()...)
	d := &deployment{t: t, size: size, nodes: processes.MetadataNodes, addresses: cluster.ListAddresses(processes.MetadataNodes)}
	for _, node := range d.nodes {
		node.Command[slices.Index(node.Command, "--cluster-id")+1] = clusterID
		node.Command[slices.Index(node.Command, "--volume-size")+1] = "30GiB"
	}
	start := time.Now()
	loadOrCopy(t, d.nodes, size)
	debug.FreeOSMemory()
	t.Logf("loaded %d servers, %d volumes and %d files in %.0f s",
		size.serverCount, size.volumeCount, uint64(size.volumeCount)*uint64(size.filesPerVolume), time.Since(start).Seconds())

	cluster.Restart(d.nodes...)
	start = time.Now()
	d.restartServers()
	d.connectServers()
	t.Cleanup(func() { d.disconnectServers() })
	d.waitUntilCurrent()
	t.Logf("cold start: servers current after %.1f s", time.Since(start).Seconds())
	// A reconnection ends the reading of bitmaps, which a steady state does not have.
	d.disconnectServers()
	d.connectServers()
	d.waitUntilCurrent()
	d.verifyLoadedFiles()
	return d
}

func (d *deployment) newPool() *rpc.Pool {
	pool := rpc.NewPool(rpc.Dialer{ClusterID: clusterID})
	d.t.Cleanup(pool.Close)
	return pool
}

// restartServers replaces the disconnected servers by new processes.
func (d *deployment) restartServers() {
	d.servers = nil
	for id := range d.size.serverCount {
		d.servers = append(d.servers, &simulatedServer{id: id + 1, size: d.size, identity: newRegistration(id + 1), tokens: &d.tokens})
	}
}

// connectServers opens new connections for all servers at once, and only then closes the old ones.
func (d *deployment) connectServers() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var pools []*rpc.Pool
	for _, server := range d.servers {
		pool := d.newPool()
		pools, server.group = append(pools, pool), rpc.NewGroup(pool, d.addresses)
		running.Go(func() { server.run(ctx, server.group) })
	}
	stalePools := d.stalePools
	time.AfterFunc(time.Second, func() {
		for _, pool := range stalePools {
			pool.Close()
		}
	})
	d.stalePools = pools
	d.disconnectServers = func() {
		cancel()
		running.Wait()
	}
}

func (d *deployment) waitUntilCurrent() {
	cluster.WaitUntil(d.t, waitTimeout, "all servers are current", func() bool {
		return !slices.ContainsFunc(d.servers, func(server *simulatedServer) bool { return !server.isCurrent.Load() })
	})
}

// callNode repeats a call to one node until it succeeds.
func callNode[Request, Response any](d *deployment, client *rpc.Client, procedure rpc.Procedure[Request, Response], request *Request) (response *Response) {
	cluster.WaitUntil(d.t, waitTimeout, client.Address()+" answers", func() bool {
		var err error
		response, err = procedure.Call(d.t.Context(), client, request)
		return err == nil
	})
	return response
}

// verifyLoadedFiles compares a sample of the loaded files at every node with what was loaded.
func (d *deployment) verifyLoadedFiles() {
	request := new(protocol.LookupFilesRequest)
	var expected []protocol.FileState
	for range 2000 {
		volume, key := 1+rand.Uint32N(d.size.volumeCount), rand.Uint32N(d.size.filesPerVolume)&^1
		state := protocol.FileState_FILE_STATE_SAVED
		if getDeletedWord(volume, key/64)>>(key%64)&1 != 0 {
			state = protocol.FileState_FILE_STATE_DELETED
		}
		request.Files, expected = append(request.Files, protocol.PackFile(volume, key)), append(expected, state)
	}
	pool := d.newPool()
	defer pool.Close()
	for _, address := range d.addresses {
		for index, record := range callNode(d, pool.Client(address), protocol.LookupFiles, request).Records {
			require.Equal(d.t, expected[index], record.State, "file %x at %s", request.Files[index], address)
		}
	}
}

// verifyTopology requires that every node lists each server once, as reachable,
// with all its replicas, and that none has proposed a move.
func (d *deployment) verifyTopology() {
	pool := d.newPool()
	defer pool.Close()
	for _, node := range d.nodes {
		cluster.WaitUntil(d.t, waitTimeout, node.Name()+" lists all servers and replicas", func() bool {
			status := callNode(d, pool.Client(node.Address), protocol.GetClusterStatus, new(protocol.Empty))
			require.Len(d.t, status.Servers, int(d.size.serverCount))
			require.Zero(d.t, status.MoveCount, "the simulated servers complete no move, so any would still be listed")
			var replicaCount uint64
			for _, server := range status.Servers {
				if server.Reachable {
					replicaCount += uint64(server.Disks[0].ReplicaCount)
				}
			}
			return replicaCount == 3*(status.WritableVolumeCount+status.DrainingVolumeCount+status.SealedVolumeCount)
		})
	}
}

var processFieldPattern = regexp.MustCompile(`(\w+):\s*(\d+)`)

// scrape returns the first value of each metric of a node; for a histogram, its
// count. On Linux it adds the numeric fields of the process's status and io files.
func (d *deployment) scrape(node *cluster.Node) map[string]float64 {
	response, err := http.Get(node.URL("/metrics"))
	require.NoError(d.t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(d.t, err)
	values := make(map[string]float64)
	for name, family := range families {
		metric := family.Metric[0]
		values[name] = metric.GetGauge().GetValue() + metric.GetCounter().GetValue() + float64(metric.GetHistogram().GetSampleCount())
	}
	for _, name := range []string{"status", "io"} {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", node.PID, name))
		for _, match := range processFieldPattern.FindAllSubmatch(text, -1) {
			values[string(match[1])], _ = strconv.ParseFloat(string(match[2]), 64)
		}
	}
	return values
}
