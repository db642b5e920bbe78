package fencing

import (
	"bytes"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestRetriedUploadHasOneTimeOnAllReplicas(t *testing.T) {
	const partitionDuration = 5 * time.Second
	for _, size := range []int{100, protocol.MaxInlineSize + 1} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				host := c.network.listen(c.newAddress())
				defer host.Close()
				store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: host.Endpoint, RetryTimeout: time.Minute})
				require.NoError(c.t, err)
				defer store.Close()
				id := c.assign()
				// Only the first server stores the attempts before the end of the partition.
				c.network.cut(host, servers[1].endpoint, servers[2].endpoint)
				c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
				time.AfterFunc(partitionDuration, func() {
					for _, s := range servers {
						c.network.closeConnections(s.endpoint) // Discards the requests that the partition has delayed.
					}
					c.network.restoreLinks()
				})
				startTime := time.Now()
				saved, err := store.Put(c.t.Context(), client.Assignment{ID: id}, bytes.NewReader(make([]byte, size)), client.Attributes{})
				require.NoError(c.t, err)
				require.GreaterOrEqual(c.t, time.Since(startTime), partitionDuration)

				time.Sleep(repairTime)
				for _, s := range servers {
					response, err := c.client.Head("http://" + s.address + "/" + id)
					require.NoError(c.t, err)
					require.NoError(c.t, response.Body.Close())
					require.Equal(c.t, saved.ModifiedAt.UTC().Format(http.TimeFormat), response.Header.Get("Last-Modified"), "at %s", s.address)
				}
				require.Equal(c.t, startTime.Unix(), saved.ModifiedAt.Unix())
			})
		})
	}
}

// An index node compares the times of two histories, so they must not depend on the clock of the archiving node.
// To a server, a request that is delayed by partitionDuration equals one whose caller's clock is as slow.
func TestArchiveFileHasTheTimeOfAVolumeServer(t *testing.T) {
	const partitionDuration = 5 * time.Second
	for _, size := range []int{100, protocol.MaxInlineSize + 1} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				host := c.network.listen(c.newAddress())
				defer host.Close()
				store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: host.Endpoint, RetryTimeout: time.Minute})
				require.NoError(c.t, err)
				defer store.Close()
				archiveClient := store.WithCollection(protocol.IndexCollection)
				assignment, err := archiveClient.Assign(c.t.Context())
				require.NoError(c.t, err)

				c.network.cut(host, servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
				time.AfterFunc(partitionDuration, c.network.restoreLinks)
				earliestArrival := time.Now().Add(partitionDuration)
				saved, err := archiveClient.Put(c.t.Context(), assignment, bytes.NewReader(make([]byte, size)), client.Attributes{})
				require.NoError(c.t, err)
				require.GreaterOrEqual(c.t, saved.ModifiedAt.Unix(), earliestArrival.Unix())
			})
		})
	}
}
