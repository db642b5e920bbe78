package fencing

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestDiskThatOpensLateKeepsItsReplicas(t *testing.T) {
	const delayedCallCount, callDelay = 4, 10 * time.Second
	simulate(t, 1, []int{2, 1, 1, 1}, func(c *cluster, servers []*server) {
		c.saveFilesOnEachDisk(servers[0])
		time.Sleep(time.Second)
		disks := c.powerOff(servers[0])
		var callCount atomic.Int32
		disks[0].SetHook(func(vfs.Operation, string) error {
			if callCount.Add(1) <= delayedCallCount {
				time.Sleep(callDelay)
			}
			return nil
		})
		c.startReady(servers[0].address, disks...)
		require.Empty(c.t, c.getStatus().Moves)
		hasMoves := pollUntil(time.Minute, func() bool { return len(c.getStatus().Moves) > 0 })
		require.False(c.t, hasMoves, "replicas are moved off a disk that has returned no error")
	})
}

func TestUploadWhoseCommitWasLostIsRepeatedAfterAReadFault(t *testing.T) {
	const content = "content whose commit is lost"
	for _, faultDuration := range []time.Duration{3 * time.Second, 25 * time.Second} {
		t.Run(faultDuration.String(), func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id := c.assign()
				time.Sleep(10 * time.Second)
				c.sleepPastTick()
				var backups []disk
				for _, n := range c.metadataNodes {
					backups = append(backups, copyDisks(n.disk)...)
				}
				c.expect(http.StatusCreated, http.MethodPut, servers[0], id, content)
				servers, disks := c.powerOffAll()
				for index := range backups {
					c.powerOffMetadataNode(index)
				}
				for index, backup := range backups {
					c.startMetadataNode(index, backup)
				}
				faultEnd := time.Now().Add(faultDuration)
				for _, serverDisks := range disks {
					serverDisks[0].SetHook(func(operation vfs.Operation, name string) error {
						if operation == vfs.OperationRead && strings.HasSuffix(name, ".data") && time.Now().Before(faultEnd) {
							return syscall.EIO
						}
						return nil
					})
				}
				c.restartAll(servers, disks)
				time.Sleep(faultDuration + 3*time.Second)
				c.expectEverywhere(http.StatusOK, id, content)
			})
		})
	}
}
