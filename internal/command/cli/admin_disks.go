package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

type disksCommand struct{}

func (disksCommand) Run(ctx context.Context, s *adminSession) error {
	status, err := s.getClusterStatus(ctx)
	if err != nil {
		return err
	}
	return s.printResult(status, func() error {
		t := newTable("SERVER", "DISK", "STATE", "REPLICAS", "SHARDS", "RESERVED", "FREE", "CAPACITY", "PATH", "REASON")
		for _, server := range status.Servers {
			for _, disk := range server.Disks {
				t.addRow(server.Location.GetAddress(), fmt.Sprintf("0x%016x", disk.Id), describeDisk(server, disk), disk.ReplicaCount, disk.ShardCount,
					humanize.IBytes(disk.ReservedBytes), humanize.IBytes(disk.FreeBytes), humanize.IBytes(disk.CapacityBytes),
					cmp.Or(disk.Path, "-"), disk.Reason)
			}
		}
		return t.Flush()
	})
}

func describeDisk(server *protocol.ServerStatus, disk *protocol.DiskDetail) string {
	switch {
	case disk.Missing && disk.Path == "":
		return "missing"
	case disk.Health == protocol.DiskHealth_DISK_HEALTH_FAILED:
		return "failed"
	case !server.Reachable:
		return "unreachable"
	case disk.Health == protocol.DiskHealth_DISK_HEALTH_SLOW:
		return "slow"
	case !server.Draining && !disk.Draining:
		return "ready"
	case !disk.IsEmpty():
		return "draining"
	default:
		return "drained"
	}
}
