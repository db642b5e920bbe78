package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestImmediateSealFollowsTheRepeatedUploads(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		id := c.loseCommit("saved")
		c.sealImmediately(id)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}

func TestImmediateSealIsRefusedUntilTheUploadsAreRepeated(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		c.loseLastCommands(func() { c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "saved") })
		witness := c.listServers()[0]
		disks := c.powerOff(witness)
		target := c.startReady(c.newAddress(), newDisk())
		time.Sleep(2 * time.Second)
		volume := c.parseVolume(id)
		_, err := protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: volume, Immediate: true})
		require.ErrorContains(c.t, err, "may have uploads to repeat")
		_, err = protocol.MoveReplica.Call(c.t.Context(), c.admin,
			&protocol.MoveReplicaRequest{Volume: volume, Source: servers[0].address, Target: target.address, Immediate: true})
		require.ErrorContains(c.t, err, "may have uploads to repeat")
		c.powerOff(target)
		c.startReady(witness.address, disks...)
		c.waitForOnlyStatus(http.StatusOK, id)
	})
}

func TestImmediateSealIsRefusedUntilTheRestartIsRecorded(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		volume := c.parseVolume(c.saveFiles(1)[0])
		c.powerOffAll()
		c.restartMetadata()
		time.Sleep(2 * time.Second)
		_, err := protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: volume, Immediate: true})
		require.ErrorContains(c.t, err, "may have uploads to repeat")
	})
}
