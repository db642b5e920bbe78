package cluster

import (
	"fmt"
	"slices"
	"testing"
)

// DeployInZones is Deploy with five index nodes. The nodes of each role take the zones in turn, and each volume server is a host of its own.
func DeployInZones(t testing.TB, binary string, zoneCount, volumeServerCount int) *Cluster {
	t.Helper()
	c := deploy(t, binary, slices.Repeat([]string{"rack"}, volumeServerCount), deployedMetadataNodeCount, func(role string, index int) string {
		return fmt.Sprintf("127.%d.0.%d:9333", 1+slices.Index([]string{RoleMetadata, RoleVolume, RoleIndex}, role), index+1)
	})
	for _, node := range c.Nodes() {
		node.Zone = fmt.Sprint("zone-", node.Index%zoneCount)
		node.Command = append(node.Command, "--zone", node.Zone)
	}
	for _, server := range c.VolumeServers {
		server.Command = append(server.Command, "--host", server.Name())
	}
	return c
}

// NewS3Gateway is NewGateway for one that serves S3 too.
func (c *Cluster) NewS3Gateway(index int) *Node {
	node := c.NewGateway(index)
	node.S3Address = formatLoopbackAddress(ReservePorts(c.t, 1))
	node.Command = append(node.Command, "--s3-listen", node.S3Address, "--token-file", c.getSetupPath("api.token"))
	return node
}
