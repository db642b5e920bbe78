package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestStatusShowsNoMoreFreeSpaceThanCapacity(t *testing.T) {
	s := newSimulation(t, 0)
	server := s.Server(s.AddServer("", "host", diskSize))
	s.Heartbeat(&protocol.HeartbeatRequest{Server: server.ID, Disks: []*protocol.DiskStatus{{Disk: server.Disks[0].ID, FreeBytes: diskSize + 1}}})
	disk := s.getStatus().Servers[0].Disks[0]
	require.LessOrEqual(t, disk.FreeBytes, disk.CapacityBytes)
}
