package fencing

import (
	"bytes"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
)

func TestRetiredTargetRetriesOnlyTheFilesThatAwaitARepair(t *testing.T) {
	simulateBootstrap(t, 1, threeServers, metaserver.Bootstrap, func(c *cluster, servers []*server) {
		const marker, intactCount = "start of the content", 200
		id, content := c.assign(), marker+strings.Repeat("content ", 10)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, content)
		for savedCount := 0; savedCount < intactCount; {
			if intactID := c.assign(); c.parseVolume(intactID) == c.parseVolume(id) {
				c.expect(http.StatusCreated, http.MethodPut, servers[0], intactID, strings.Repeat("intact ", 100))
				savedCount++
			}
		}
		address, disks := c.rollBackMove(servers, id, marker)
		var readCount atomic.Int64
		for _, s := range servers {
			c.flipByte(s.mounts[0].Load(), marker, -20)
			s.mounts[0].Load().SetHook(func(operation vfs.Operation, name string) error {
				// Scrubs and repairs read the same files.
				if operation == vfs.OperationRead && bytes.Contains(debug.Stack(), []byte("listStoredDigests")) {
					readCount.Add(1)
				} else if operation == vfs.OperationWrite && strings.HasSuffix(name, ".data") {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		target := c.startReady(address, disks...)
		time.Sleep(time.Minute)
		require.Greater(c.t, readCount.Swap(0), int64(intactCount), "the first comparison reads every file")
		time.Sleep(30 * time.Second)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
		require.Less(c.t, readCount.Load(), int64(intactCount))

		for _, s := range servers {
			s.mounts[0].Load().SetHook(nil)
		}
		c.waitUntilStoreIsErased(disks[0], marker)
		c.powerOff(target)
		c.expectEverywhere(http.StatusOK, id, content)
	})
}
