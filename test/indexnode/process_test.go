package indexnode

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// configVariable makes the test binary run the node that its JSON value describes.
const configVariable = "SMALTI_TEST_INDEX_NODE"

type processConfig struct {
	Directory string
	Addresses []string
	NodeIndex int
	Limits    indexnode.Limits
}

func (c processConfig) newNodeConfig() indexnode.Config {
	return indexnode.Config{ClusterID: clusterID, Directory: c.Directory, Addresses: c.Addresses, NodeIndex: c.NodeIndex, Limits: c.Limits}
}

// runNodeProcess serves until the node fails, or the parent closes the standard input.
func runNodeProcess(encoded string) error {
	var decoded processConfig
	if err := json.Unmarshal([]byte(encoded), &decoded); err != nil {
		return err
	}
	config := decoded.newNodeConfig()
	config.Authorize, config.Peers = authorizeAll, rpc.NewPool(rpc.Dialer{ClusterID: clusterID})
	config.Logger = slog.Default().With("node", config.NodeIndex)
	node, result := indexnode.New(config), make(chan error)
	go func() { result <- http.ListenAndServe(config.Addresses[config.NodeIndex], node) }()
	go func() { result <- node.Run(context.Background()) }()
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		result <- err
	}()
	return <-result
}

type process struct {
	t       *testing.T
	config  processConfig
	client  *client
	command *exec.Cmd
	cpuTime time.Duration // of the runs that have ended
	peakKiB int64
}

func startProcesses(t *testing.T, limits indexnode.Limits) (processes []*process, c *client) {
	const nodeCount = 5
	var addresses []string
	for index, firstPort := 0, cluster.ReservePorts(t, nodeCount); index < nodeCount; index++ {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", firstPort+index))
	}
	c = newClient(t, rpc.Dialer{}, addresses)
	for index := range nodeCount {
		p := &process{t: t, config: processConfig{t.TempDir(), addresses, index, limits}, client: c.selectNode(index)}
		require.NoError(t, indexnode.Bootstrap(t.Context(), p.config.newNodeConfig()))
		p.startNode()
		t.Cleanup(p.killNode)
		processes = append(processes, p)
	}
	for _, p := range processes {
		p.waitUntilServing()
	}
	return processes, c
}

func (p *process) startNode() {
	encoded, err := json.Marshal(p.config)
	require.NoError(p.t, err)
	p.command = exec.Command(os.Args[0])
	p.command.Env, p.command.Stderr = append(os.Environ(), configVariable+"="+string(encoded)), p.t.Output()
	_, err = p.command.StdinPipe()
	require.NoError(p.t, err)
	require.NoError(p.t, p.command.Start())
}

func (p *process) killNode() {
	if p.command.ProcessState != nil {
		return
	}
	assert.NoError(p.t, p.command.Process.Kill())
	assert.EqualError(p.t, p.command.Wait(), "signal: killed")
	p.cpuTime += p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
	p.peakKiB = max(p.peakKiB, p.command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)
}

func (p *process) getStatus() *indexrpc.NodeStatus {
	status, err := callWithRetries(p.t.Context(), p.client, indexrpc.GetStatus, &indexrpc.StatusRequest{})
	require.NoError(p.t, err)
	return status
}

func (p *process) waitUntilServing() {
	waitUntil(p.t, "the node serves", func() bool { return p.getStatus().Phase == indexrpc.NodeStatus_SERVING })
	_, err := callWithRetries(p.t.Context(), p.client, indexrpc.Query, &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{}}})
	require.NoError(p.t, err)
}
