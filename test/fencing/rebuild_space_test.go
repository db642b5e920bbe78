package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// The only server that is present at the rebuild has no replica.
func TestRebuildKeepsAMountPointThatNoPresentReplicaRecords(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		// runServer returns the error with which the server has exited, or nil if it has become ready.
		runServer := func(mountPoint string, device disk) error {
			system, directories := mountDisks([]disk{device})
			exited := make(chan error, 1)
			started := c.startProcess(servers[0].address, func(environment node.Environment) (node.Service, error) {
				service, err := volumeserver.New(volumeserver.Config{
					ClusterID: clusterID, Address: servers[0].address, MetadataAddresses: c.metadataAddresses,
					FileSystem: mountsAtPoint{system, mountPoint}, Directories: directories, DiskCapacity: 60 << 20,
				}, environment)
				return exitRecorder{service, exited}, err
			})
			defer started.stop()
			time.Sleep(5 * time.Second)
			if len(exited) > 0 {
				return <-exited
			}
			require.NoError(c.t, started.service.CheckReady(c.t.Context()))
			return nil
		}
		const refusal = "no file system is mounted at /0;"
		c.saveFiles(1)
		require.NoError(c.t, runServer("/0", c.powerOff(servers[0])[0]))
		require.ErrorContains(c.t, runServer("/", newDisk()), refusal)

		c.powerOffAll()
		time.Sleep(3 * time.Second) // No new volume gets a replica on the stopped servers.
		c.startReady(c.newAddress(), newDisk())
		time.Sleep(7 * time.Second) // The disk stores the server list.
		c.rebuildFromRunningServers()
		err := runServer("/", newDisk())
		knownbug.ExpectFailure(c.t, "A rebuild can forget a mount point", `An error is expected but got nil`, func(t require.TestingT) {
			require.ErrorContains(t, err, refusal)
		})
	})
}

func TestEmptyVolumeIsDroppedAfterARebuildWithoutAFormerDisk(t *testing.T) {
	// isDroppedAfterRebuild moves a replica away from a stopped server, which returns before the rebuild if includesFormerDisk is set.
	isDroppedAfterRebuild := func(includesFormerDisk bool) (isDropped bool) {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			id := c.saveContent(servers[0])
			c.sealImmediately(id)
			time.Sleep(repairTime)
			formerDisks := c.powerOff(servers[2])
			c.moveReplica(id, servers[2], c.startReady(c.newAddress(), newDisk()))
			if includesFormerDisk {
				c.startReady(servers[2].address, formerDisks...)
			}
			c.recoverAfterPowerLoss()
			time.Sleep(5 * time.Second)
			first := c.findServer(servers[0].address)
			c.expect(http.StatusAccepted, http.MethodDelete, first, id, "")
			c.setCompactionPaused(false) // A rebuild pauses the drops.
			isDropped = c.isDroppedWithin(time.Minute, first, id)
		})
		return isDropped
	}
	require.True(t, isDroppedAfterRebuild(true))
	isDropped := isDroppedAfterRebuild(false)
	knownbug.ExpectFailure(t, "An empty volume stays after a rebuild without a former replica's disk", "Should be true", func(t require.TestingT) {
		require.True(t, isDropped)
	})
}
