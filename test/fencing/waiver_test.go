package fencing

import (
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// tryAcceptLoss calls the waiver for the volume of id.
func (c *cluster) tryAcceptLoss(id string) error {
	_, err := protocol.AcceptLoss.Call(c.t.Context(), c.admin, &protocol.AcceptLossRequest{Volumes: []uint32{c.parseVolume(id)}, IsConfirmed: true})
	return err
}

// acceptLoss declares the absent disks lost, and waives the promises for the volumes of ids.
func (c *cluster) acceptLoss(ids ...string) {
	c.t.Helper()
	c.declareLoss()
	for _, id := range ids {
		require.NoError(c.t, c.tryAcceptLoss(id))
	}
	time.Sleep(time.Second)
}

// requireRefusedEverywhere requires that a lookup of id and its reads get a 503 that names the waiver.
func (c *cluster) requireRefusedEverywhere(id string) {
	c.t.Helper()
	status, reply := c.send(http.MethodGet, c.metadataAddresses[0], "dir/lookup?fileId="+id, "")
	require.Equal(c.t, http.StatusServiceUnavailable, status, reply)
	require.Contains(c.t, reply, "smalti admin accept-loss")
	c.expectEverywhere(http.StatusServiceUnavailable, id, "smalti admin accept-loss")
}
