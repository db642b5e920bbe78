package fencing

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestSettingIsAcknowledgedOnlyByTwoServersWithDisks(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		configure := func() error {
			_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(uint32(1000))})
			return err
		}
		c.powerOff(servers[0])
		disks := c.powerOff(servers[1])
		time.Sleep(5 * time.Second)
		require.ErrorContains(c.t, configure(), "repeat the command")

		damaged := copyDisks(disks...)
		damaged[0].SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationSync && strings.Contains(name, "lineage") {
				return syscall.EIO
			}
			return nil
		})
		diskless := c.start(servers[1].address, damaged...)
		time.Sleep(5 * time.Second)
		require.ErrorContains(c.t, configure(), "no disk in service")

		c.powerOff(diskless)
		c.startReady(servers[1].address, disks...)
		require.NoError(c.t, configure())
	})
}
