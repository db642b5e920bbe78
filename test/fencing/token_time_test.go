package fencing

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
)

func TestReadTokenHasItsLifetimeAfterARestartWithOneWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{4 * time.Minute, -4 * time.Minute} {
		setClock := func(config *metaserver.Config) {
			if config.NodeIndex == 1 {
				config.ReadWallClock = func() time.Time { return time.Now().Add(offset) }
			}
		}
		simulateWith(t, 1, threeServers, options{editMetadataConfig: setClock}, func(c *cluster, _ []*server) {
			_, err := protocol.ConfigureCollection.Call(c.t.Context(), c.admin,
				&protocol.ConfigureCollectionRequest{Name: "private", Creates: true, IsPrivate: true, ReadKey: collection.GenerateReadKey()})
			require.NoError(c.t, err)
			var assignment struct{ FID string }
			_, reply := c.send(http.MethodGet, c.metadataAddresses[0], "dir/assign?collection=private", "")
			require.NoError(c.t, json.Unmarshal([]byte(reply), &assignment))
			c.sendToAny(http.StatusCreated, http.MethodPut, assignment.FID, "photo")
			disks := []disk{c.powerOffMetadataNode(0), c.powerOffMetadataNode(1)}
			c.powerOffMetadataNode(2)
			for index, device := range disks {
				c.startMetadataNode(index, device)
			}
			time.Sleep(5 * time.Second)

			issued, err := protocol.IssueReadToken.Call(c.t.Context(), c.admin, &protocol.IssueReadTokenRequest{FileId: assignment.FID, LifetimeSeconds: 10})
			require.NoError(c.t, err)
			path := assignment.FID + "?jwt=" + issued.Token
			time.Sleep(9 * time.Second)
			c.sendToAny(http.StatusOK, http.MethodGet, path, "")
			time.Sleep(3 * time.Second)
			c.sendToAny(http.StatusUnauthorized, http.MethodGet, path, "")
		})
	}
}
