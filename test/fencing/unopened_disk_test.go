package fencing

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// No source remembers the disk, as after it replaced the replicas of those sources.
func TestRebuildCountsAServerWithAnUnreadableDiskAsIncomplete(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		disks, unreadable := c.powerOff(servers[0]), newDisk()
		unreadable.SetHook(func(vfs.Operation, string) error { return syscall.EIO })
		c.wipeMetadataNodes(0, 1, 2)
		c.start(servers[0].address, disks[0], unreadable)

		plan := c.planRecovery(new(protocol.PlanRecoveryRequest))

		require.EqualValues(c.t, len(servers), plan.ServerCount)
		require.Equal(c.t, []string{servers[0].address}, plan.AbsentServers)
		require.Contains(c.t, plan.Refusal, "--inventory")
	})
}
