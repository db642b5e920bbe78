package cluster

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const deployedMetadataNodeCount = 5

// Deploy configures a cluster with TLS and tokens as docs/deployment.md does, with
// one volume server for each entry of racks. It starts no node. The nodes have
// fixed addresses, so the test needs a network namespace; see RunInNamespaces.
func Deploy(t testing.TB, binary string, racks []string) *Cluster {
	t.Helper()
	return DeployInSubnet(t, binary, racks, 0)
}

// DeployInSubnet is Deploy with the addresses 127.*.subnet.*, so that several clusters can share a network namespace.
func DeployInSubnet(t testing.TB, binary string, racks []string, subnet int) *Cluster {
	t.Helper()
	return deploy(t, binary, racks, 0, func(role string, index int) string {
		if role == RoleMetadata {
			return fmt.Sprintf("127.1.%d.%d:9333", subnet, index+1)
		}
		return fmt.Sprintf("127.2.%d.%d:9400", subnet, index+1)
	})
}

// DeployOnFreePorts is Deploy with every node on 127.0.0.1, which needs no namespace.
func DeployOnFreePorts(t testing.TB, racks []string) *Cluster {
	t.Helper()
	return DeployBinary(t, BuildBinary(t), racks)
}

// DeployBinary is DeployOnFreePorts with another binary, such as that of an earlier release.
func DeployBinary(t testing.TB, binary string, racks []string) *Cluster {
	t.Helper()
	return deployOnFreePorts(t, binary, racks, 0)
}

// DeployWithIndex is DeployOnFreePorts with three index nodes.
func DeployWithIndex(t testing.TB, racks []string) *Cluster {
	t.Helper()
	return deployOnFreePorts(t, BuildBinary(t), racks, 3)
}

func deployOnFreePorts(t testing.TB, binary string, racks []string, indexNodeCount int) *Cluster {
	port := ReservePorts(t, deployedMetadataNodeCount+len(racks)+indexNodeCount) - 1
	return deploy(t, binary, racks, indexNodeCount, func(string, int) string {
		port++
		return formatLoopbackAddress(port)
	})
}

func deploy(t testing.TB, binary string, racks []string, indexNodeCount int, allocateAddress func(role string, index int) string) *Cluster {
	c := &Cluster{Directory: t.TempDir(), t: t, processes: startProcessGroup(t)}
	c.environment = []string{clockFileVariable + "=" + c.getClockPath()}
	t.Cleanup(c.shutDown)
	for i := range deployedMetadataNodeCount {
		c.MetadataNodes = append(c.MetadataNodes, c.newDeployedNode(binary, RoleMetadata, i, allocateAddress(RoleMetadata, i)))
	}
	var placements []string
	for i, rack := range racks {
		server := c.newDeployedNode(binary, RoleVolume, i, allocateAddress(RoleVolume, i))
		c.VolumeServers, placements = append(c.VolumeServers, server), append(placements, server.Address+"@"+rack)
	}

	runBinary := func(arguments ...string) {
		output, err := exec.Command(binary, arguments...).CombinedOutput()
		require.NoError(t, err, "smalti %q: %s", arguments, output)
	}
	arguments := []string{"init", "--setup-dir", c.getSetupPath(), "--metadata", strings.Join(ListAddresses(c.MetadataNodes), ","), "--volume", strings.Join(placements, ",")}
	for i := range indexNodeCount {
		node := c.newDeployedNode(binary, RoleIndex, i, allocateAddress(RoleIndex, i))
		c.IndexNodes, arguments = append(c.IndexNodes, node), append(arguments, "--index", node.Address)
	}
	runBinary(arguments...)
	for _, node := range slices.Concat(c.MetadataNodes, c.IndexNodes) {
		runBinary(append([]string{"bootstrap"}, node.Command[2:]...)...)
	}
	c.loadCredentials()
	return c
}

// AddIndexNode appends a stopped index node to a cluster from DeployBinary. "smalti init" has yet to write its config file.
func (c *Cluster) AddIndexNode() {
	address := formatLoopbackAddress(ReservePorts(c.t, 1))
	c.IndexNodes = append(c.IndexNodes, c.newDeployedNode(BuildBinary(c.t), RoleIndex, len(c.IndexNodes), address))
}

func (c *Cluster) getSetupPath(elements ...string) string {
	return filepath.Join(c.Directory, "setup", filepath.Join(elements...))
}

func (c *Cluster) newDeployedNode(binary, role string, index int, address string) *Node {
	node := &Node{Role: role, Index: index, Address: address, cluster: c}
	node.DataDirectory = filepath.Join(c.Directory, node.Name())
	name := role
	if slices.ContainsFunc(c.Nodes(), func(other *Node) bool { return other.Role == role && other.Host() == node.Host() }) {
		name += "-" + strings.TrimPrefix(address, node.Host()+":")
	}
	node.Command = []string{binary, role, "--config", c.getSetupPath("hosts", node.Host(), name+".toml"), "--data-dir", node.DataDirectory}
	return node
}

func (c *Cluster) loadCredentials() {
	certificate, err := os.ReadFile(c.getSetupPath("ca.crt"))
	require.NoError(c.t, err)
	token, err := os.ReadFile(c.getSetupPath("admin.token"))
	require.NoError(c.t, err)
	c.TLS, c.Token = &tls.Config{RootCAs: x509.NewCertPool()}, strings.TrimSpace(string(token))
	require.True(c.t, c.TLS.RootCAs.AppendCertsFromPEM(certificate))
}

// ListCredentialVariables returns the KEY=value settings that give a smalti command
// the cluster's credentials, if it has any.
func (c *Cluster) ListCredentialVariables() []string {
	if c.TLS == nil {
		return nil
	}
	return []string{"SMALTI_CA_FILE=" + c.getSetupPath("ca.crt"), "SMALTI_TOKEN=" + c.Token}
}

// NewGateway returns a stopped gateway of a cluster from Deploy. It serves plain
// HTTP on loopback, as on an application's host.
func (c *Cluster) NewGateway(index int) *Node {
	node := &Node{Role: RoleGateway, Index: index, Address: formatLoopbackAddress(ReservePorts(c.t, 1)), cluster: c}
	node.Command = []string{BuildBinary(c.t), "gateway", "--config", c.getSetupPath("gateway", "gateway.toml"), "--listen", node.Address}
	node.Environment = []string{"SMALTI_LEND_TOKEN=true"} // Release 0.2.0 would refuse the flag.
	c.t.Cleanup(func() { Kill(node) })
	return node
}
