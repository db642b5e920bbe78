// Package fencing runs the production metadata nodes and volume servers in one process, on a
// simulated clock, network and disks, while disks are moved, cloned and restored.
package fencing

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const clusterID = "simulated"

var (
	showsLogs        = flag.Bool("logs", false, "print the logs of the nodes")
	usesDefaultReads = flag.Bool("default-reads", false, "leave outage-reads off in every test, and skip those that need it")
)

type cluster struct {
	t                 *testing.T
	network           *network
	client            *http.Client
	peers             *rpc.Pool
	admin             *rpc.Client
	metadataAddresses []string
	metadata          []*metaserver.Server
	metadataEndpoints []*endpoint
	metadataNodes     []*metadataNode
	addressCount      int
	// extraCapacityBytes is added to the disk capacity of the servers that start from now on.
	extraCapacityBytes uint64
	// migrates is metaserver.Config.Migrates of the nodes that start from now on.
	migrates bool
	options  options
	// preassignedIDs are the next results of assign.
	preassignedIDs []string

	mutex   sync.Mutex
	servers []*server // The running ones.
}

// options changes the nodes of a cluster. Each function may be nil.
type options struct {
	bootstrap          func(metaserver.Config) error
	editMetadataConfig func(*metaserver.Config)
	// hasDefaultReads leaves volumeserver.Config.OutageReads off.
	hasDefaultReads  bool
	editServerConfig func(*volumeserver.Config)
}

// process is one run of a node.
type process struct {
	*endpoint
	environment node.Environment
	service     node.Service
	stop        func()
}

type metadataNode struct {
	*process
	disk disk
}

type server struct {
	*process
	mounts mounts
}

// simulate runs test against three metadata nodes, and volume servers with diskCounts disks.
func simulate(t *testing.T, seed uint64, diskCounts []int, test func(c *cluster, servers []*server)) {
	simulateBootstrap(t, seed, diskCounts, metaserver.Bootstrap, test)
}

func simulateBootstrap(t *testing.T, seed uint64, diskCounts []int, bootstrap func(metaserver.Config) error, test func(c *cluster, servers []*server)) {
	simulateWith(t, seed, diskCounts, options{bootstrap: bootstrap}, test)
}

func simulateWith(t *testing.T, seed uint64, diskCounts []int, options options, test func(c *cluster, servers []*server)) {
	options.hasDefaultReads = options.hasDefaultReads || *usesDefaultReads
	if options.bootstrap == nil {
		options.bootstrap = metaserver.Bootstrap
	}
	harness.RunBubble(t, seed, func(t *testing.T) {
		c := &cluster{t: t, options: options, network: newNetwork(seed), metadataAddresses: []string{"m0:1", "m1:1", "m2:1"}}
		clientEndpoint := c.network.listen("client:1")
		c.client = clientEndpoint.NewHTTPClient()
		pool := rpc.NewPool(rpc.Dialer{ClusterID: clusterID, Connect: clientEndpoint.connect})
		c.peers, c.admin = pool, pool.Client(c.metadataAddresses[0])
		t.Cleanup(func() {
			pool.Close()
			_ = clientEndpoint.Close()
		})
		nodeCount := len(c.metadataAddresses)
		c.metadata, c.metadataEndpoints, c.metadataNodes = make([]*metaserver.Server, nodeCount), make([]*endpoint, nodeCount), make([]*metadataNode, nodeCount)
		for index := range nodeCount {
			device := newDisk()
			require.NoError(t, options.bootstrap(c.configureMetadataNode(index, device)))
			c.startMetadataNode(index, device)
		}
		for _, diskCount := range diskCounts {
			disks := make([]disk, diskCount)
			for index := range disks {
				disks[index] = newDisk()
			}
			c.start(c.newAddress(), disks...)
		}
		c.waitUntilReady(c.listServers()...)
		c.assign()
		test(c, c.listServers())
	})
}

// assignToken stands for a token of the scope assign.
const assignToken = "assign"

// authorizeConnection grants the role of a node to every connection without assignToken.
func authorizeConnection(request *http.Request) (rpc.Grant, error) {
	if auth.GetToken(request) == assignToken {
		return rpc.Grant{Role: rpc.RoleAssigner}, nil
	}
	return rpc.Grant{Role: rpc.RoleNode}, nil
}

func (c *cluster) startProcess(address string, newService func(node.Environment) (node.Service, error)) *process {
	p, registry, logger := &process{endpoint: c.network.listen(address)}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler)
	if *showsLogs {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", address)
	}
	p.environment = node.Environment{
		Logger: logger, Metrics: registry, Gatherer: registry, Auth: new(auth.Authority), Version: new(version.Active),
		RPC:   rpc.NewServer(clusterID, authorizeConnection),
		Peers: rpc.NewPool(rpc.Dialer{ClusterID: clusterID, Connect: p.connect}), HTTP: p.NewHTTPClient(),
		Admission: admission.NewController(admission.Config{MaxConnections: 1000, ThreadCount: 1}),
	}
	var err error
	p.service, err = newService(p.environment)
	require.NoError(c.t, err)
	mux := http.NewServeMux()
	mux.Handle(rpc.Path, p.environment.RPC)
	mux.Handle("/", p.service)
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { _ = http.Serve(p.endpoint, mux) })
	workers.Go(func() {
		if err := p.service.Run(ctx); ctx.Err() == nil && !errors.Is(err, node.ErrRestart) {
			c.t.Errorf("%s has exited: %v", address, err)
		}
	})
	p.stop = sync.OnceFunc(func() {
		_ = p.Close()
		p.environment.RPC.Close()
		p.environment.Peers.Close()
		cancel()
		workers.Wait()
	})
	c.t.Cleanup(p.stop)
	return p
}

func (c *cluster) configureMetadataNode(index int, device disk) metaserver.Config {
	config := metaserver.Config{
		ClusterID: clusterID, FileSystem: device, Directory: "/data", Addresses: c.metadataAddresses, NodeIndex: index, VolumeSizeBytes: 1 << 20,
		Migrates: c.migrates,
	}
	if c.options.editMetadataConfig != nil {
		c.options.editMetadataConfig(&config)
	}
	return config
}

func (c *cluster) startMetadataNode(index int, device disk) {
	p := c.startProcess(c.metadataAddresses[index], func(environment node.Environment) (node.Service, error) {
		return metaserver.New(c.configureMetadataNode(index, device), environment)
	})
	c.metadata[index], c.metadataEndpoints[index], c.metadataNodes[index] = p.service.(*metaserver.Server), p.endpoint, &metadataNode{p, device}
}

// powerOffMetadataNode returns the node's disk, without what was not synced.
func (c *cluster) powerOffMetadataNode(index int) disk {
	defer c.metadataNodes[index].stop()
	_ = c.metadataEndpoints[index].Close()
	return copyDisks(c.metadataNodes[index].disk)[0]
}

func (c *cluster) newAddress() string {
	c.addressCount++
	return fmt.Sprintf("v%d:1", c.addressCount)
}

// start does not wait for the server to register.
func (c *cluster) start(address string, disks ...disk) *server {
	system, directories := mountDisks(disks)
	s := &server{mounts: system, process: c.startProcess(address, func(environment node.Environment) (node.Service, error) {
		config := volumeserver.Config{
			ClusterID: clusterID, Address: address, MetadataAddresses: c.metadataAddresses,
			FileSystem: system, Directories: directories, DiskCapacity: 60<<20 + c.extraCapacityBytes, OutageReads: !c.options.hasDefaultReads,
		}
		if c.options.editServerConfig != nil {
			c.options.editServerConfig(&config)
		}
		return volumeserver.New(config, environment)
	})}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servers = append(c.servers, s)
	return s
}

func (c *cluster) startReady(address string, disks ...disk) *server {
	c.t.Helper()
	s := c.start(address, disks...)
	c.waitUntilReady(s)
	return s
}

// powerOff returns the server's disks, without what was not synced.
func (c *cluster) powerOff(s *server) []disk {
	_ = s.Close()
	disks := s.copyDisks()
	s.stop()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servers = slices.DeleteFunc(c.servers, func(other *server) bool { return other == s })
	return disks
}

func (s *server) copyDisks() []disk { return copyDisks(s.mounts.ListDisks()...) }

func (s *server) checkReady() error { return s.service.CheckReady(context.Background()) }

func (s *server) countFetchedFiles() float64 {
	return s.getCounter("smalti_volume_fetched_files_total")
}

func (s *server) getCounter(name string) float64 {
	families, _ := s.environment.Gatherer.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetCounter().GetValue()
		}
	}
	panic("the metric does not exist")
}

func (c *cluster) listServers() []*server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.servers)
}

func (c *cluster) getStatus() *protocol.ClusterStatus { return c.metadata[0].GetClusterStatus() }

// getServerID returns the id of the reachable server at the address of s, or 0.
func (c *cluster) getServerID(s *server) uint32 {
	time.Sleep(time.Second) // An earlier one becomes unreachable.
	for _, status := range c.getStatus().Servers {
		if status.Reachable && status.Location.Address == s.address {
			return status.Id
		}
	}
	return 0
}

func pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, pollUntil(3*time.Minute, condition), description)
}

func (c *cluster) waitUntilReady(servers ...*server) {
	c.t.Helper()
	for _, s := range servers {
		pollUntil(30*time.Second, func() bool { return s.checkReady() == nil })
		require.NoError(c.t, s.checkReady(), s.address)
	}
}

// send returns the status 0 after a transport error.
func (c *cluster) send(method, address, path, body string) (status int, reply string) {
	request, _ := http.NewRequest(method, "http://"+address+"/"+path, bytes.NewReader([]byte(body)))
	response, err := c.client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

// tryAssign returns a new file id, or "".
func (c *cluster) tryAssign(address string) string {
	var assignment struct{ FID string }
	_, reply := c.send(http.MethodGet, address, "dir/assign", "")
	_ = json.Unmarshal([]byte(reply), &assignment)
	return assignment.FID
}

func (c *cluster) assign() (id string) {
	c.t.Helper()
	if len(c.preassignedIDs) > 0 {
		id, c.preassignedIDs = c.preassignedIDs[0], c.preassignedIDs[1:]
		return id
	}
	c.waitUntil("an assign succeeds", func() bool {
		id = c.tryAssign(c.metadataAddresses[0])
		return id != ""
	})
	return id
}
