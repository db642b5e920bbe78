package fencing

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestOutageReadsContinueWithTwoReplicasOnOneServer(t *testing.T) {
	skipWithDefaultReads(t)
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(time.Second)
		c.startWithMovedDisks(servers[1].address, c.powerOff(servers[1])[0], c.powerOff(servers[2])[0])
		time.Sleep(8 * time.Second)
		c.expectEverywhere(http.StatusOK, id, id)
		c.cutFromMetadata(c.listServers()...)
		time.Sleep(2 * time.Second)
		c.expectEverywhere(http.StatusOK, id, id)
	})
}

func (c *cluster) startClient() *client.Client {
	host := c.network.listen(c.newAddress())
	store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: host.Endpoint, SpoolLimit: -1})
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		_ = store.Close()
		_ = host.Close()
	})
	return store
}

func TestOutageReadsContinueAfterAnOutdatedMetadataNodeStarts(t *testing.T) {
	skipWithDefaultReads(t)
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		time.Sleep(2 * time.Second)
		outdated := c.powerOffMetadataNode(2)
		previous, _ := c.replaceAllServers()
		for _, s := range previous {
			require.NoError(c.t, c.drainServer(s))
		}
		c.sealAllVolumes()
		time.Sleep(10 * time.Second)
		id := c.saveFiles(1)[0]
		statFile := func(store *client.Client) error {
			ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
			defer cancel()
			_, err := store.Stat(ctx, id)
			return err
		}
		// Each client reads once, so that it has no cached locations.
		early, late := c.startClient(), c.startClient()
		time.Sleep(5 * time.Second)
		c.powerOffMetadataNode(0)
		c.powerOffMetadataNode(1)
		require.NoError(c.t, statFile(early))
		c.startMetadataNode(2, outdated)
		time.Sleep(time.Minute)
		c.expectEverywhere(http.StatusOK, id, id)
		require.NoError(c.t, statFile(late))
	})
}

// getRedirectAddress returns the server to which a metadata node redirects a delete of id.
func (c *cluster) getRedirectAddress(id string) string {
	request, err := http.NewRequest(http.MethodDelete, "http://"+c.metadataAddresses[0]+"/"+id, nil)
	require.NoError(c.t, err)
	response, err := c.client.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	location, err := response.Location()
	require.NoError(c.t, err)
	return location.Host
}

func TestRedirectedDeleteAvoidsAServerThatIsCutOffFromItsPeers(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		isolated := c.findServer(c.getRedirectAddress(id))
		others := slices.DeleteFunc(servers, func(s *server) bool { return s == isolated })
		c.network.cut(isolated.endpoint, others[0].endpoint, others[1].endpoint)
		time.Sleep(30 * time.Second)
		var statuses []int
		for range 5 {
			status, _ := c.send(http.MethodDelete, c.getRedirectAddress(id), id, "")
			statuses = append(statuses, status)
		}
		c.expect(http.StatusAccepted, http.MethodDelete, others[0], id, "")
		require.Equal(c.t, slices.Repeat([]int{http.StatusAccepted}, len(statuses)), statuses)
	})
}

func TestRebuildKeepsTheIDsOfAReservationThatItsServersLack(t *testing.T) {
	const endReserved = 8_000_000
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		servers, disks := c.replaceAllServers()
		_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(uint32(endReserved))})
		require.ErrorContains(c.t, err, "a recovery may give the reserved ids to new volumes")
		require.True(c.t, c.lookUpFirstNeedle(endReserved-1).Settings.IsReserved(endReserved-1))
		c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, disks)
		c.recoverMetadata()
		volume := c.parseVolume(c.assign())
		const title = "A rebuild from servers that all lack a reservation gives its ids to new volumes"
		knownbug.ExpectFailure(c.t, title, `is not greater than or equal to`, func(t require.TestingT) {
			require.GreaterOrEqual(t, int(volume), endReserved)
		})
	})
}
