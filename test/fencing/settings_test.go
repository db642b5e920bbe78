package fencing

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func (c *cluster) reserveVolumeIDs() error {
	_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, &protocol.ConfigureImportsRequest{EndReserved: new(uint32(1000))})
	return err
}

func TestReservationIsAcknowledgedOnlyByEveryServer(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		disks := c.powerOff(servers[0])
		require.ErrorContains(c.t, c.reserveVolumeIDs(), servers[0].address)
		c.startReady(servers[0].address, disks...)
		require.NoError(c.t, c.reserveVolumeIDs())
	})
}

func TestSettingIsAcknowledgedOnlyByTwoServersWithDisks(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		require.NoError(c.t, c.reserveVolumeIDs())
		configure := func() error {
			request := &protocol.ConfigureImportsRequest{SetsOldMasters: true, OldMasters: []string{"http://old.invalid"}}
			_, err := protocol.ConfigureImports.Call(c.t.Context(), c.admin, request)
			return err
		}
		c.powerOff(servers[0])
		disks := c.powerOff(servers[1])
		time.Sleep(5 * time.Second)
		require.ErrorContains(c.t, configure(), "repeat the command")

		diskless := c.startReady(servers[1].address, disks...)
		require.NoError(c.t, configure())
		disks[0].SetHook(func(vfs.Operation, string) error { return syscall.EIO })
		c.waitUntil("the disk is out of service", func() bool { return diskless.checkReady() != nil })
		time.Sleep(5 * time.Second)
		require.ErrorContains(c.t, configure(), "no disk in service")
	})
}
