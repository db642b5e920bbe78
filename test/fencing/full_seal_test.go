package fencing

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestReplicaThatIsSealedOnAFullDiskKeepsItsMarks(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveContent(servers[0])
		time.Sleep(6 * time.Second)
		for _, s := range servers[:2] {
			s.mounts[0].Load().SetHook(func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationWrite && strings.Contains(name, ".index") {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		c.sealImmediately(id)
		time.Sleep(repairTime)
		intact := c.powerOff(servers[2])
		c.loseMetadataAndHeaders(false)
		require.EqualValues(c.t, 1, c.recoverMetadata().LiveFileCount)
		c.recoverWith(servers[2].address, intact)
		c.waitUntilCopiesAreRepaired(id)
	})
}
