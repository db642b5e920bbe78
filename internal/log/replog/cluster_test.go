package replog

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	testDirectory = "/log"
	testTimeout   = 20 * time.Second
)

// smallLimits makes snapshots, truncation and chunked transfers happen within a few commands.
var smallLimits = Limits{
	SegmentBytes:     16 << 10,
	SnapshotBytes:    16 << 10,
	SnapshotInterval: time.Nanosecond,
	RetentionBytes:   64 << 10,
	ChunkBytes:       8 << 10,
}

// testNode is a Log on a loopback port and an in-memory disk. The port outlives each run.
type testNode struct {
	*Log
	t       *testing.T
	config  Config
	disk    *vfs.Memory
	machine *testMachine
	server  atomic.Pointer[rpc.Server]
	// stop ends the run, and returns its result. It is nil while the node is stopped.
	stop func() error
}

type testCluster []*testNode

var lastTestKey atomic.Uint64

// newTestNode returns a stopped node with an empty disk, and the address that it listens on.
func newTestNode(t *testing.T, index int, limits Limits) (*testNode, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", index)
	node := &testNode{t: t, disk: vfs.NewMemory(uint64(index))}
	node.config = Config{ClusterID: "test", Directory: testDirectory, NodeIndex: index, Limits: limits, Logger: logger}
	server := &http.Server{ReadHeaderTimeout: testTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if server := node.server.Load(); server != nil {
			server.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		node.crash()
		require.NoError(t, server.Close())
	})
	return node, listener.Addr().String()
}

func startCluster(t *testing.T, nodeCount int, limits Limits) testCluster {
	t.Parallel()
	cluster, addresses := make(testCluster, nodeCount), make([]string, nodeCount)
	for index := range cluster {
		cluster[index], addresses[index] = newTestNode(t, index, limits)
	}
	for _, node := range cluster {
		node.config.Addresses, node.config.FS = addresses, node.disk
		require.NoError(t, Bootstrap(node.config))
		node.start()
	}
	cluster.waitUntilVoting()
	return cluster
}

func (n *testNode) open() (*Log, Config, error) {
	config := n.config
	config.FS, config.Metrics = n.disk, prometheus.NewPedanticRegistry()
	config.Peers = rpc.NewPool(rpc.Dialer{})
	config.RPC = rpc.NewServer(config.ClusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	n.machine = &testMachine{testState: newTestState()}
	log, err := Open(config, n.machine)
	return log, config, err
}

func (n *testNode) start() {
	log, config, err := n.open()
	require.NoError(n.t, err)
	n.Log = log
	n.server.Store(config.RPC)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- log.Run(ctx) }()
	n.stop = func() error {
		n.server.Store(nil)
		config.RPC.Close()
		config.Peers.Close()
		cancel()
		n.stop = nil
		return <-result
	}
}

// crash stops the node if it is running, and tears its unsynced writes.
func (n *testNode) crash() {
	if n.stop != nil {
		require.NoError(n.t, n.stop())
		n.disk.Crash(vfs.TearUnsynced)
	}
}

func (n *testNode) getStatus() NodeStatus { return n.status.Load().NodeStatus }

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond, description)
}

// commit proposes a command with a new key, repeating it after a timeout, and returns the key.
func (n *testNode) commit(class Class, paddingSize int) uint64 {
	key := lastTestKey.Add(1)
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		_, err := n.Propose(n.t.Context(), Proposal{Command: encodeCommand(key, paddingSize), Class: class})
		if err == nil {
			return key
		}
		require.ErrorIs(n.t, err, ErrUnavailable)
		require.Less(n.t, time.Since(start), testTimeout, "commit at node %d: %v", n.config.NodeIndex, err)
	}
}

// commitMany commits commands of both classes at each node in turn, and returns the keys of the set.
func (c testCluster) commitMany(count, paddingSize int) (keys []uint64) {
	for i := range count {
		keys = append(keys, c[i%len(c)].commit(Commutative, paddingSize))
		if i%4 == 0 {
			c[i%len(c)].commit(Ordered, 0)
		}
	}
	return keys
}

func (c testCluster) waitUntilVoting() {
	waitUntil(c[0].t, "all nodes vote", func() bool {
		return !slices.ContainsFunc(c, func(node *testNode) bool { return !node.Status().Voting })
	})
}

// requireState checks that a linearizable read at each node returns the same state, with keys in it.
func (c testCluster) requireState(keys []uint64) {
	t := c[0].t
	t.Helper()
	c[0].commit(Ordered, 0) // This decides the slots of any proposal that timed out.
	for _, node := range c {
		waitUntil(t, "a read succeeds", func() bool {
			round, err := node.Read(t.Context())
			return err == nil && node.WaitApplied(t.Context(), round.HighestSlot) == nil
		})
		for _, key := range keys {
			require.True(t, node.machine.contains(key), "node %d lacks key %d", node.config.NodeIndex, key)
		}
		require.Equal(t, c[0].machine.copyState(), node.machine.copyState())
	}
}
