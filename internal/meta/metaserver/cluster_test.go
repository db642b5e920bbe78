package metaserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

const (
	testClusterID = "test"
	testTimeout   = 20 * time.Second
	pollInterval  = 10 * time.Millisecond
)

// testCluster is three metadata nodes in this process, and volume servers that
// only register, send heartbeats and confirm tombstones.
type testCluster struct {
	t       *testing.T
	nodes   []*testNode
	servers []*fakeVolumeServer
	group   *rpc.Group
	// clockOffsets has the error of each node's wall clock, in nanoseconds.
	clockOffsets [3]atomic.Int64
}

type testNode struct {
	*Server
	address string
	client  *rpc.Client
	stop    func()
}

type fakeVolumeServer struct {
	*protocol.RegisterResponse
	request  *protocol.RegisterRequest
	isSilent atomic.Bool
	statuses atomic.Pointer[[]*protocol.ReplicaStatus]
}

func startTestCluster(t *testing.T, serverCount int) *testCluster {
	t.Parallel()
	pool := rpc.NewPool(rpc.Dialer{ClusterID: testClusterID})
	t.Cleanup(pool.Close)
	var listeners []net.Listener
	var addresses []string
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	c := &testCluster{t: t, group: rpc.NewGroup(pool, addresses)}
	for index, listener := range listeners {
		config := Config{ClusterID: testClusterID, Directory: t.TempDir(), Addresses: addresses, NodeIndex: index}
		config.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(c.clockOffsets[index].Load())) }
		require.NoError(t, Bootstrap(config))
		server, stop := startTestNode(t, config, listener)
		c.nodes = append(c.nodes, &testNode{server, addresses[index], pool.Client(addresses[index]), stop})
	}
	for _, node := range c.nodes {
		c.waitUntil("the node is ready", func() bool { return node.CheckReady(t.Context()) == nil })
	}
	for index := range serverCount {
		c.servers = append(c.servers, c.startVolumeServer(index))
	}
	for _, node := range c.nodes {
		c.waitUntil("the node has keys", func() bool { return serverCount < replicaset.VoterCount || node.keys.Unconstrained.CountKeys() > 0 })
	}
	return c
}

// newPeerDialer connects the addresses of all fake volume servers to one that serves PersistAllTombstones and ConfirmReplica.
func newPeerDialer(t *testing.T) rpc.Dialer {
	procedures := rpc.NewServer(testClusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	protocol.PersistExpiry.Handle(procedures, func(context.Context, *protocol.PersistExpiryRequest) (*protocol.Empty, error) {
		return new(protocol.Empty), nil
	})
	protocol.PersistAllTombstones.Handle(procedures, func(context.Context, *protocol.GetFileStatesRequest) (*protocol.Empty, error) {
		return new(protocol.Empty), nil
	})
	protocol.PersistCatalogs.Handle(procedures, func(context.Context, *protocol.PersistCatalogsRequest) (*protocol.Empty, error) {
		return new(protocol.Empty), nil
	})
	// A stall of the nodes can count as a restart of the majority, after which each volume needs confirmations.
	protocol.ConfirmReplica.Handle(procedures, func(context.Context, *protocol.ConfirmRequest) (*protocol.ConfirmResponse, error) {
		return new(protocol.ConfirmResponse), nil
	})
	server := httptest.NewServer(procedures)
	t.Cleanup(server.Close)
	t.Cleanup(procedures.Close)
	return rpc.Dialer{ClusterID: testClusterID, Connect: func(ctx context.Context, address string) (net.Conn, error) {
		if strings.Contains(address, ".invalid:") {
			address = server.Listener.Addr().String()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}
}

func startTestNode(t *testing.T, config Config, listener net.Listener) (server *Server, stop func()) {
	environment := node.Environment{
		Admission: admission.NewController(admission.Config{MaxConnections: 1000, ThreadCount: 1}),
		Version:   new(version.Active),
		Logger:    slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), Auth: new(auth.Authority),
		RPC:   rpc.NewServer(testClusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil }),
		Peers: rpc.NewPool(newPeerDialer(t)), HTTP: http.DefaultClient,
	}
	server, err := New(config, environment)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle(rpc.Path, environment.RPC)
	mux.Handle("/", server)
	httpServer := &http.Server{Handler: mux}
	go func() { _ = httpServer.Serve(listener) }()
	ctx, cancel := context.WithCancel(context.Background())
	results := make(chan error, 1)
	go func() { results <- server.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		_ = httpServer.Close()
		environment.RPC.Close()
		environment.Peers.Close()
		cancel()
		require.NoError(t, <-results)
	})
	t.Cleanup(stop)
	return server, stop
}

func (c *testCluster) startVolumeServer(index int) *fakeVolumeServer {
	address := fmt.Sprintf("volume-%d.invalid:9400", index)
	disks := []*protocol.DiskStatus{{Disk: uint64(index + 1), CapacityBytes: 1 << 40, FreeBytes: 1 << 40}}
	server := &fakeVolumeServer{request: &protocol.RegisterRequest{
		Location: &protocol.Location{Address: address, PublicAddress: "public-" + address}, ProcessId: []byte("first"), Disks: disks,
		MaxClusterVersion: uint32(version.MaxCluster),
	}}
	server.RegisterResponse = callUntilAvailable(c, func() (*protocol.RegisterResponse, error) {
		return protocol.Register.CallAny(c.t.Context(), c.group, server.request)
	})
	go func() {
		heartbeat := &protocol.HeartbeatRequest{Server: server.Server, Registration: server.Registration, Disks: disks}
		for c.t.Context().Err() == nil {
			heartbeat.Sequence++
			if statuses := server.statuses.Swap(nil); statuses != nil {
				heartbeat.Replicas = *statuses
			}
			if !server.isSilent.Load() {
				_, _ = protocol.Heartbeat.CallAny(c.t.Context(), c.group, heartbeat)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return server
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// callUntilAvailable retries as a client does, because a loaded test machine may cause a 503.
func callUntilAvailable[Response any](c *testCluster, call func() (Response, error)) (response Response) {
	c.t.Helper()
	var err error
	c.waitUntil("the call is answered", func() bool {
		response, err = call()
		return rpc.CodeOf(err) != rpc.Unavailable
	})
	require.NoError(c.t, err)
	return response
}

func call[Request, Response any](c *testCluster, nodeIndex int, procedure rpc.Procedure[Request, Response], request *Request) *Response {
	c.t.Helper()
	return callUntilAvailable(c, func() (*Response, error) { return procedure.Call(c.t.Context(), c.nodes[nodeIndex].client, request) })
}

// testReply is the union of the JSON replies.
type testReply struct {
	Status int         `json:"-"`
	Header http.Header `json:"-"`
	httpapi.Location
	FileID         string   `json:"fid"`
	FileIDs        []string `json:"fids"`
	Count          int
	ExpiresAt      int64
	Replicas       []httpapi.Location
	VolumeOrFileID string
	Locations      []httpapi.Location
	Error          string
}

func (c *testCluster) sendOnce(nodeIndex int, method, path string) (reply testReply) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, "http://"+c.nodes[nodeIndex].address+path, nil)
	require.NoError(c.t, err)
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	if len(body) > 0 {
		require.NoError(c.t, json.Unmarshal(body, &reply), "body: %s", body)
	}
	reply.Status, reply.Header = response.StatusCode, response.Header
	return reply
}

func (c *testCluster) send(nodeIndex int, method, path string) (reply testReply) {
	c.t.Helper()
	c.waitUntil(path+" is answered", func() bool {
		previousError := reply.Error
		if reply = c.sendOnce(nodeIndex, method, path); reply.Error != previousError {
			c.t.Logf("%s %s: %d %s", method, path, reply.Status, reply.Error)
		}
		return reply.Status != http.StatusServiceUnavailable
	})
	return reply
}

func (c *testCluster) assignFile(nodeIndex int) fileid.ID {
	reply := c.send(nodeIndex, http.MethodGet, "/dir/assign")
	id, err := fileid.Parse(reply.FileID)
	require.NoError(c.t, err, reply.Error)
	return id
}

func packFile(id fileid.ID) []uint64 { return []uint64{protocol.PackFile(id.Volume, id.Key())} }

func newCommitRequest(id fileid.ID) *protocol.CommitRequest {
	return &protocol.CommitRequest{Files: packFile(id), FirstHolders: []uint32{1}, SecondHolders: []uint32{2}}
}

func (c *testCluster) commitFile(nodeIndex int, id fileid.ID) protocol.FileState {
	return call(c, nodeIndex, protocol.Commit, newCommitRequest(id)).States[0]
}

// changeVolume repeats the change until it wins the compare-and-swap, and returns once it is final.
func (c *testCluster) changeVolume(id uint32, action metadata.VolumeChange_Action) {
	node := c.nodes[0]
	c.waitUntil("the volume is changed", func() bool {
		change := &metadata.VolumeChange{Action: action, Volume: id, Epoch: node.state.Volume(id).Epoch}
		proposal := metadata.NewProposal(&metadata.ChangeVolumes{Changes: []*metadata.VolumeChange{change}})
		proposal.AwaitFinality = true
		result, err := node.log.Propose(c.t.Context(), proposal)
		return err == nil && result.Value.([]error)[0] == nil
	})
}
