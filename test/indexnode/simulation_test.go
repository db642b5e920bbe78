package indexnode

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// simulation is a group of nodes on a simulated clock, network and disks.
type simulation struct {
	network *harness.Network
	hosts   []*host
	client  *client
}

type host struct {
	t        *testing.T
	config   indexnode.Config
	disk     *vfs.Memory
	endpoint *harness.Endpoint
	node     *indexnode.Node
	// stopNode returns the result of Run. It is nil while the host is down.
	stopNode func() error
}

func runSimulation(t *testing.T, seed uint64, nodeCount int, limits indexnode.Limits, test func(*testing.T, *simulation)) {
	harness.RunBubble(t, seed, func(t *testing.T) {
		s := &simulation{network: harness.NewNetwork(seed)}
		var addresses []string
		for index := range nodeCount {
			addresses = append(addresses, fmt.Sprintf("index%d:1", index))
		}
		for index, address := range addresses {
			h := &host{t: t, disk: vfs.NewMemory(seed), endpoint: s.network.Listen(address)}
			h.config = indexnode.Config{
				ClusterID: clusterID, Directory: "/index", Addresses: addresses, NodeIndex: index, Limits: limits, FS: h.disk, Authorize: authorizeAll,
				Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", index),
			}
			require.NoError(t, indexnode.Bootstrap(t.Context(), h.config))
			h.startNode()
			t.Cleanup(func() { h.crashNode(vfs.DropUnsynced) })
			s.hosts = append(s.hosts, h)
		}
		s.client = newClient(t, rpc.Dialer{Connect: s.network.Listen("client:1").Connect}, addresses)
		test(t, s)
	})
}

func (h *host) startNode() {
	h.endpoint.Close()
	h.endpoint = h.endpoint.NewSuccessor()
	listener, err := h.endpoint.OpenListener()
	require.NoError(h.t, err)
	h.config.FS, h.config.Peers = h.disk, rpc.NewPool(rpc.Dialer{ClusterID: clusterID, Connect: h.endpoint.Connect})
	node, result := indexnode.New(h.config), make(chan error, 1)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { _ = http.Serve(listener, node) }()
	go func() { result <- node.Run(ctx) }()
	h.node, h.stopNode = node, func() error {
		h.stopNode = nil
		h.endpoint.Close()
		cancel()
		defer h.config.Peers.Close()
		return <-result
	}
}

// crashNode keeps nothing that the node sends or writes while it stops.
func (h *host) crashNode(mode vfs.CrashMode) {
	h.endpoint.Close()
	h.disk = h.disk.Clone()
	h.disk.Crash(mode)
	if h.stopNode != nil {
		assert.NoError(h.t, h.stopNode(), "node %d", h.config.NodeIndex)
	}
}

func (h *host) restartOnDisk(disk *vfs.Memory) {
	h.crashNode(vfs.DropUnsynced)
	h.disk = disk
	h.startNode()
}

func (h *host) waitForPhase(phase indexrpc.NodeStatus_Phase) {
	h.t.Helper()
	waitUntil(h.t, fmt.Sprintf("node %d is %v", h.config.NodeIndex, phase), func() bool { return h.node.GetStatus().Phase == phase })
}

// isolateHost cuts the links between h and the other nodes.
func (s *simulation) isolateHost(h *host) {
	for _, other := range s.hosts {
		s.network.CutOneWay(h.endpoint, other.endpoint)
		s.network.CutOneWay(other.endpoint, h.endpoint)
	}
	h.endpoint.ResetConnections() // Open ones would deliver every missed message afterwards.
}

// waitUntilTrimmed returns once no node but absent has the commands that are applied now.
func (s *simulation) waitUntilTrimmed(absent *host) {
	var sequence uint64
	for _, h := range s.hosts {
		sequence = max(sequence, h.node.GetStatus().AppliedSequence)
	}
	for _, h := range s.hosts {
		waitUntil(h.t, "the journals are trimmed", func() bool { return h == absent || h.node.GetStatus().FirstJournalSequence > sequence+1 })
	}
}
