package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// restartMetadataWithStatusPages makes each metadata node serve its overview.
func (c *cluster) restartMetadataWithStatusPages() {
	for index, address := range c.metadataAddresses {
		device := c.powerOffMetadataNode(index)
		p := c.startProcess(address, func(environment node.Environment) (_ node.Service, err error) {
			c.metadata[index], err = metaserver.New(c.configureMetadataNode(index, device), environment)
			return statuspage.Wrap(c.metadata[index], clusterID, environment), err
		})
		c.metadataEndpoints[index], c.metadataNodes[index] = p.endpoint, &metadataNode{p, device}
		time.Sleep(5 * time.Second)
	}
}

func TestStopOfTheOnlyMetadataNodeThatTheVolumeServersReachIsRefused(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.restartMetadataWithStatusPages()
		c.saveFiles(1)
		for _, s := range servers {
			c.network.cut(s.endpoint, c.metadataEndpoints[1:]...)
		}
		time.Sleep(30 * time.Second)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], c.assign(), "before")
		unusedID := c.assign()
		var overview statuspage.Overview
		require.NoError(c.t, statuspage.FetchJSON(c.t.Context(), c.client, "http://"+c.metadataAddresses[0]+statuspage.OverviewPath, "", &overview))
		selected, err := overview.CheckQuorumsWithout(&protocol.ServerSelector{Server: c.metadataAddresses[0]})

		c.powerOffMetadataNode(0)
		time.Sleep(5 * time.Second)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], unusedID, "after")
		const title = "`ok-to-stop` does not check the links from volume servers or gateways to metadata and index nodes"
		knownbug.ExpectFailure(c.t, title, `accepted the stop of \[m0:1\]`, func(t require.TestingT) {
			require.Error(t, err, "the check accepted the stop of %v", selected)
		})
	})
}
