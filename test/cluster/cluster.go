// Package cluster runs a Smalti cluster of real processes for a test, and
// injects faults into it. It uses only the public interface: the binary,
// cluster.json and HTTP.
//
//	c := cluster.Start(t, cluster.Options{VolumeSize: "1MiB"})
//	cluster.Kill(c.MetadataNodes[0], c.VolumeServers[2])
//	...
//	cluster.Restart(c.MetadataNodes[0], c.VolumeServers[2])
//
// Functions fail the test instead of returning errors, so call them on the
// test's goroutine and run load in the background. When the test ends, every
// process is killed. A node that exited on its own, panicked or reported a data
// race fails the test, and a failed test keeps the nodes' logs.
package cluster

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startTimeout bounds start-up and recovery. It is long because it detects
// hangs on a loaded machine; it is not a speed assertion.
const startTimeout = 2 * time.Minute

// Options configures `smalti dev`. The zero value is a small default cluster.
type Options struct {
	MetadataNodeCount int    // default 5
	VolumeServerCount int    // default 4, the fewest that survive the loss of one
	VolumeSize        string // default "8MiB"
	DiskSize          string // default "1GiB"
	// DistinctAddresses gives each node its own loopback address, which
	// Network requires.
	DistinctAddresses bool
	// HasIndex starts the name index, which S3 and tus need.
	HasIndex bool
	// Directory holds the cluster; the default is t.TempDir().
	Directory string
	// Binary runs the nodes; the default is BuildBinary.
	Binary string
	// ExtraArguments are appended to the `smalti dev` command line.
	ExtraArguments []string
	// Environment holds KEY=value settings for every process of the cluster.
	Environment []string
}

// Cluster is the nodes that Start or Deploy has started.
type Cluster struct {
	Directory     string
	MetadataNodes []*Node
	VolumeServers []*Node
	// Gateways is set only by Start.
	Gateways []*Node
	// IndexNodes and the S3 credentials are set with Options.HasIndex.
	IndexNodes               []*Node
	S3AccessKey, S3SecretKey string
	// TLS and Token, which has the admin scope, are set only by Deploy.
	TLS   *tls.Config
	Token string

	t           testing.TB
	environment []string
	processes   *processGroup
	supervisor  *os.Process
}

// Start starts a cluster on free ports and returns once it accepts uploads.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	volumeServerCount := cmp.Or(options.VolumeServerCount, 4)
	arguments := []string{
		cmp.Or(options.Binary, BuildBinary(t)), "dev",
		"--dir", options.Directory,
		"--base-port", strconv.Itoa(reserveClusterPorts(t, 100+2*volumeServerCount, options.HasIndex)),
		"--metadata-nodes", strconv.Itoa(cmp.Or(options.MetadataNodeCount, 5)),
		"--volume-servers", strconv.Itoa(volumeServerCount),
		"--volume-size", cmp.Or(options.VolumeSize, "8MiB"),
		"--disk-size", cmp.Or(options.DiskSize, "1GiB"),
	}
	if options.DistinctAddresses {
		arguments = append(arguments, "--distinct-addresses")
	}
	arguments = append(arguments, options.ExtraArguments...)

	c := &Cluster{Directory: options.Directory, t: t, processes: startProcessGroup(t)}
	// Earlier releases ignore the variable, and would refuse the flag.
	c.environment = append([]string{clockFileVariable + "=" + c.getClockPath(), "SMALTI_DISABLE_INDEX=" + strconv.FormatBool(!options.HasIndex)}, options.Environment...)
	t.Cleanup(c.shutDown)
	c.supervisor = c.processes.startProcess(arguments, c.environment, filepath.Join(c.Directory, "dev.log"))
	c.loadManifest()
	return c
}

func (c *Cluster) loadManifest() {
	c.t.Helper()
	var content []byte
	WaitUntil(c.t, startTimeout, "smalti dev writes cluster.json", func() bool {
		require.True(c.t, isRunning(c.supervisor), "smalti dev exited before it wrote cluster.json")
		var err error
		content, err = os.ReadFile(filepath.Join(c.Directory, "cluster.json"))
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(c.t, err)
		}
		return err == nil
	})
	var manifest struct {
		Nodes, Gateways []*Node
		S3AccessKey     string `json:"s3_access_key"`
		S3SecretKey     string `json:"s3_secret_key"`
	}
	require.NoError(c.t, json.Unmarshal(content, &manifest))
	c.S3AccessKey, c.S3SecretKey = manifest.S3AccessKey, manifest.S3SecretKey
	for _, node := range slices.Concat(manifest.Nodes, manifest.Gateways) {
		process, err := os.FindProcess(node.PID)
		require.NoError(c.t, err)
		node.cluster, node.process = c, process
		switch node.Role {
		case RoleMetadata:
			c.MetadataNodes = append(c.MetadataNodes, node)
		case RoleGateway:
			c.Gateways = append(c.Gateways, node)
		case RoleIndex:
			c.IndexNodes = append(c.IndexNodes, node)
		default:
			c.VolumeServers = append(c.VolumeServers, node)
		}
	}
}

// AddVolumeServer appends a stopped volume server on 127.0.0.1, with the flags of the first, to a cluster from Start.
func (c *Cluster) AddVolumeServer() *Node {
	node := &Node{Role: RoleVolume, Index: len(c.VolumeServers), Address: formatLoopbackAddress(ReservePorts(c.t, 1)), cluster: c}
	node.DataDirectory, node.Command = filepath.Join(c.Directory, node.Name()), slices.Clone(c.VolumeServers[0].Command)
	node.Command[slices.Index(node.Command, "--address")+1] = node.Address
	node.Command[slices.Index(node.Command, "--data-dir")+1] = node.DataDirectory
	c.VolumeServers = append(c.VolumeServers, node)
	c.t.Cleanup(func() { Kill(node) }) // Before the release of its port.
	return node
}

// Nodes returns the metadata nodes, the volume servers, and then the index nodes.
func (c *Cluster) Nodes() []*Node {
	return slices.Concat(c.MetadataNodes, c.VolumeServers, c.IndexNodes)
}

// FindNode returns the node whose HTTP address is address, as in the "url" of
// an assign or a lookup.
func (c *Cluster) FindNode(address string) *Node {
	c.t.Helper()
	nodes := c.Nodes()
	index := slices.IndexFunc(nodes, func(node *Node) bool { return node.Address == address })
	require.GreaterOrEqual(c.t, index, 0, "no node has the address %q", address)
	return nodes[index]
}

// ListAddresses returns the HTTP address (host:port) of each node.
func ListAddresses(nodes []*Node) []string {
	addresses := make([]string, len(nodes))
	for i, node := range nodes {
		addresses[i] = node.Address
	}
	return addresses
}

// NewCommand returns a smalti command that addresses this cluster.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	c.t.Helper()
	command := exec.CommandContext(c.t.Context(), BuildBinary(c.t), arguments...)
	command.Env = append(os.Environ(), "SMALTI_METADATA="+strings.Join(ListAddresses(c.MetadataNodes), ","))
	command.Env = append(command.Env, c.ListCredentialVariables()...)
	return command
}

// RunCommand runs a smalti command against this cluster, requires that it
// succeeds, and returns its standard output.
func (c *Cluster) RunCommand(arguments ...string) []byte {
	c.t.Helper()
	var errorOutput bytes.Buffer
	command := c.NewCommand(arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(c.t, err, "smalti %q\n%s%s", arguments, output, &errorOutput)
	return output
}

// WaitUntilCommandSucceeds repeats a smalti command until it exits with 0. After timeout, it fails the test with the last output.
func (c *Cluster) WaitUntilCommandSucceeds(timeout time.Duration, arguments ...string) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		output, err := c.NewCommand(arguments...).CombinedOutput()
		if err == nil {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "smalti %q still fails after %v: %v\n%s", arguments, timeout, err, output)
	}
}

// RequireNoCrash fails the test if a node has exited without being told to.
func (c *Cluster) RequireNoCrash() {
	c.t.Helper()
	for _, node := range c.Nodes() {
		require.True(c.t, node.process == nil || isRunning(node.process), "%s exited on its own", node.Name())
	}
}

func (c *Cluster) shutDown() {
	defer c.inspectLogs()
	Kill(c.Nodes()...)
	if c.supervisor != nil {
		// SIGTERM lets a supervisor that never became ready stop its children.
		_ = c.supervisor.Signal(syscall.SIGTERM)
		WaitUntil(c.t, startTimeout, "smalti dev exits", func() bool { return !isRunning(c.supervisor) })
	}
}
