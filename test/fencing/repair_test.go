package fencing

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestReplicaThatMissesAnUploadFetchesItWithinASecond(t *testing.T) {
	for coordinatorIndex := range 2 {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			c.saveFiles(1)
			id := c.assign()
			device := servers[0].mounts.ListDisks()[0]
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

// The drop of any replica changes its server's incarnation, which voids the notices of the uploads in flight.
func TestThirdCopiesAreReportedWhileOtherVolumesAreDropped(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.assignBatch(200)
		uploaded, err := fileid.Parse(ids[0])
		require.NoError(c.t, err)
		time.Sleep(repairTime)
		for volume := range uint32(8) {
			if volume+1 != uploaded.Volume {
				_, err := protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: volume + 1, Immediate: true})
				require.NoError(c.t, err)
			}
		}
		require.NotZero(c.t, c.getStatus().SealedVolumeCount)
		for _, id := range ids {
			c.expect(http.StatusCreated, http.MethodPut, servers[0], id, id)
		}
		require.Zero(c.t, c.getStatus().SealedVolumeCount, "the drops must precede the last upload")
		require.False(c.t, pollUntil(10*time.Second, func() bool { return c.getStatus().DegradedVolumeCount > 0 }))
	})
}

func (c *cluster) assignBatch(count int) []string {
	var batch struct{ FIDs []string }
	_, reply := c.send(http.MethodGet, c.metadataAddresses[0], fmt.Sprint("dir/assign?count=", count), "")
	require.NoError(c.t, json.Unmarshal([]byte(reply), &batch))
	return batch.FIDs
}

func TestSmallFilesAreRepairedTogetherFromDisksThatAreNeverIdle(t *testing.T) {
	const fileCount, readDuration = 100, 50 * time.Millisecond
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.assignBatch(fileCount + 1)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], ids[0], "a file of the usual size")
		time.Sleep(time.Second)
		disks := c.powerOff(servers[0])
		for _, id := range ids[1:] {
			c.expect(http.StatusCreated, http.MethodPut, servers[1], id, id)
		}
		// The repair's own reads keep the sources busy.
		var firstReadTime atomic.Pointer[time.Time]
		for _, source := range servers[1:] {
			source.mounts.ListDisks()[0].SetHook(func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationRead && strings.HasSuffix(name, ".data") {
					firstReadTime.CompareAndSwap(nil, new(time.Now()))
					time.Sleep(readDuration)
				}
				return nil
			})
		}
		restarted := c.startReady(servers[0].address, disks...)
		for deadline := time.Now().Add(repairTime); restarted.countFetchedFiles() < fileCount; time.Sleep(readDuration / 5) {
			require.True(c.t, time.Now().Before(deadline), "the repair has not ended")
		}
		require.Less(c.t, time.Since(*firstReadTime.Load()), 3*readDuration)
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
