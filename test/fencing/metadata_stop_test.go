package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

// restartMetadataWithStatusPages makes each metadata node serve its overview.
func (c *cluster) restartMetadataWithStatusPages(indexAddresses ...string) {
	for index, address := range c.metadataAddresses {
		device := c.powerOffMetadataNode(index)
		p := c.startProcess(address, func(environment node.Environment) (_ node.Service, err error) {
			c.metadata[index], err = metaserver.New(c.configureMetadataNode(index, device), environment)
			return statuspage.Wrap(c.metadata[index], clusterID, environment, indexAddresses...), err
		})
		c.metadataEndpoints[index], c.metadataNodes[index] = p.endpoint, &metadataNode{p, device}
		time.Sleep(5 * time.Second)
	}
}

func (c *cluster) fetchOverview() *statuspage.Overview {
	overview := new(statuspage.Overview)
	require.NoError(c.t, statuspage.FetchJSON(c.t.Context(), c.client, "http://"+c.metadataAddresses[0]+statuspage.OverviewPath, "", overview))
	return overview
}

func (c *cluster) checkMetadataStop(index int) error {
	_, err := c.fetchOverview().CheckQuorumsWithout(&protocol.ServerSelector{Server: c.metadataAddresses[index]})
	return err
}

func TestStopOfTheOnlyMetadataNodeThatTheVolumeServersReachIsRefused(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.restartMetadataWithStatusPages()
		c.saveFiles(1)
		require.NoError(c.t, c.checkMetadataStop(0))
		for _, s := range servers {
			c.network.cut(s.endpoint, c.metadataEndpoints[1:]...)
		}
		time.Sleep(30 * time.Second)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], c.assign(), "before")
		unusedID := c.assign()
		require.ErrorContains(c.t, c.checkMetadataStop(0), "reaches the metadata node m0:1, and none of the remaining ones")
		require.NoError(c.t, c.checkMetadataStop(1))

		c.powerOffMetadataNode(0)
		time.Sleep(5 * time.Second)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], unusedID, "after")
	})
}

func TestStopOfTheOnlyMetadataNodeThatAGatewayReachesIsRefused(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		// The volume servers stand for index nodes, of which the gateway needs only pings.
		c.restartMetadataWithStatusPages(servers[0].address, servers[1].address)
		upstream := c.network.listen(c.newAddress())
		c.t.Cleanup(func() { _ = upstream.Close() })
		c.startProcess("gateway:1", func(environment node.Environment) (node.Service, error) {
			environment.SourceAddress = upstream.Endpoint
			return gateway.New(gateway.Config{Client: client.Config{Addresses: c.metadataAddresses, SpoolLimit: -1}, Address: "gateway:1", MemoryLimit: 64 << 20}, environment)
		})
		time.Sleep(5 * time.Second)
		require.NoError(c.t, c.checkMetadataStop(0))
		c.network.cut(upstream, c.metadataEndpoints[1:]...)
		c.network.cut(upstream, servers[1].endpoint)
		time.Sleep(6 * time.Second)
		require.ErrorContains(c.t, c.checkMetadataStop(0), "the gateway gateway:1")
		require.Equal(c.t, []string{servers[0].address}, c.fetchOverview().Metadata[0].Report.Clients[0].ReachedIndexNodes)

		c.network.cut(upstream, c.metadataEndpoints[0])
		time.Sleep(6 * time.Second)
		require.NoError(c.t, c.checkMetadataStop(0))
	})
}
