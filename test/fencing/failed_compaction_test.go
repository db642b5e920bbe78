package fencing

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
)

func TestRequestedCompactionReportsItsFailures(t *testing.T) {
	simulateBootstrap(t, 1, threeServers, metaserver.Bootstrap, func(c *cluster, servers []*server) {
		keptID, deletedID := c.assign(), c.assign()
		for c.parseVolume(deletedID) != c.parseVolume(keptID) {
			deletedID = c.assign()
		}
		c.expect(http.StatusCreated, http.MethodPut, servers[0], keptID, strings.Repeat("kept ", 40000))
		c.expect(http.StatusCreated, http.MethodPut, servers[0], deletedID, strings.Repeat("deleted ", 2000))
		time.Sleep(repairTime)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], deletedID, "")
		time.Sleep(repairTime)
		runPass := func() (response *protocol.CompactResponse) {
			c.waitUntil("the pass has ended", func() bool {
				var err error
				response, err = protocol.Compact.Call(c.t.Context(), c.admin, &protocol.CompactRequest{Volume: c.parseVolume(keptID), Targets: response.GetTargets()})
				require.NoError(c.t, err)
				return response.RemainingCount == 0
			})
			return response
		}
		servers[1].mounts[0].Load().SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationWrite && strings.HasSuffix(name, ".data") {
				return syscall.ENOSPC
			}
			return nil
		})
		response := runPass()
		require.EqualValues(c.t, 1, response.FailedCount)
		require.Equal(c.t, servers[1].address, response.FirstFailure.Server)
		servers[1].mounts[0].Load().SetHook(nil)
		require.Zero(c.t, runPass().FailedCount)
	})
}
