package fencing

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

func TestReplicaThatMissesAnUploadFetchesItWithinASecond(t *testing.T) {
	for coordinatorIndex := range 2 {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			c.saveFiles(1)
			id := c.assign()
			device := servers[0].mounts.listDisks()[0]
			device.SetHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationWrite {
					return syscall.ENOSPC
				}
				return nil
			})
			c.expect(http.StatusCreated, http.MethodPut, servers[coordinatorIndex], id, id)
			device.SetHook(nil)
			require.True(c.t, pollUntil(time.Second, func() bool { return servers[0].countFetchedFiles() == 1 }))
		})
	}
}

func TestSmallFilesAreRepairedFromDisksThatAreNeverIdle(t *testing.T) {
	const fileCount = 1000
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		disks := c.powerOff(servers[0])
		for range fileCount {
			id := c.assign()
			c.expect(http.StatusCreated, http.MethodPut, servers[1], id, id)
		}
		// The repair's own reads keep the sources busy.
		for _, source := range servers[1:] {
			source.mounts.listDisks()[0].SetHook(func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationRead && strings.HasSuffix(name, ".data") {
					time.Sleep(50 * time.Millisecond)
				}
				return nil
			})
		}
		restarted := c.startReady(servers[0].address, disks...)
		c.waitUntil("the repair starts", func() bool { return restarted.countFetchedFiles() > fileCount/3 })
		time.Sleep(500 * time.Millisecond)
		require.EqualValues(c.t, fileCount, restarted.countFetchedFiles())
	})
}

func TestServersThatReturnOnEmptyDisksAreReplacedWithoutTheGracePeriod(t *testing.T) {
	simulate(t, 1, []int{3, 3, 3, 3}, func(c *cluster, servers []*server) {
		c.saveFilesOnEachDisk(servers[0])
		c.powerOff(servers[0])
		c.startReady(servers[0].address, newDisk(), newDisk(), newDisk())
		time.Sleep(repairTime)
		require.Zero(c.t, c.getStatus().DegradedVolumeCount)
	})
}
