package fencing

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func (c *cluster) drainServer(s *server) error {
	_, err := protocol.DrainServer.Call(c.t.Context(), c.admin, &protocol.DrainServerRequest{Server: s.address})
	return err
}

func (c *cluster) requireSealed(id string) {
	c.t.Helper()
	listing, err := protocol.ListVolumes.Call(c.t.Context(), c.admin, &protocol.ListVolumesRequest{Volumes: []uint32{c.parseVolume(id)}})
	require.NoError(c.t, err)
	require.Equal(c.t, protocol.VolumeState_VOLUME_STATE_SEALED, listing.Volumes[0].State)
}

func TestRepeatsThatWaitForSilentPeersDoNotDelayTheSeal(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		ids := c.assignBatch(200)
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		var uploads sync.WaitGroup
		for _, id := range ids {
			uploads.Go(func() {
				status, reply := c.send(http.MethodPut, servers[0].address, id, id)
				assert.Equal(c.t, http.StatusServiceUnavailable, status, reply)
			})
		}
		uploads.Wait()
		for _, s := range servers[1:] {
			c.powerOff(s)
		}
		c.restartMetadata()
		time.Sleep(5 * time.Second) // The repeats begin while the volume is unconfirmed.
		c.acceptLoss(ids[0])
		time.Sleep(70 * time.Second)
		c.requireSealed(ids[0])
	})
}

func TestDrainWithoutATargetIsRefusedForAWitnessOfAVolume(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id := c.saveFiles(1)[0]
		servers, disks := c.powerOffAll()
		c.restartMetadata()
		c.startReady(servers[2].address, disks[2]...)
		time.Sleep(2 * time.Second)
		for _, s := range servers {
			require.ErrorContains(c.t, c.drainServer(s), "has no target")
		}
		c.requireRefusedEverywhere(id)
		c.acceptLoss(id)
		c.waitForOnlyStatus(http.StatusOK, id)
	})
}
