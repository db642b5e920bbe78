package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestDeletesDoNotRestartTheComparisonOfARetiredTarget(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		const marker, maxDeleteCount = "start of the content", 25
		ids := c.assignBatch(200)
		for _, id := range ids {
			c.expect(http.StatusCreated, http.MethodPut, servers[0], id, marker)
		}
		address, disks := c.rollBackMove(servers, ids[0], marker)
		for _, s := range servers {
			s.mounts[0].Load().SetHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationRead {
					time.Sleep(5 * time.Millisecond) // One comparison then outlasts several deletes.
				}
				return nil
			})
		}
		c.startReady(address, disks...)
		for deleteCount := 0; len(listFilesWith(disks[0], marker)) > 0; deleteCount++ {
			require.Less(c.t, deleteCount, maxDeleteCount, "the retired replica or a displaced copy is still on the disk")
			c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[len(ids)-1-deleteCount], "")
			time.Sleep(time.Second)
		}
		c.expect(http.StatusOK, http.MethodGet, servers[0], ids[0], "")
	})
}
