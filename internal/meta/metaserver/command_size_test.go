package metaserver

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestSimultaneousHeartbeatsOfAllServersFitTheirCommands(t *testing.T) {
	const serverCount, diskCount = 600, 24
	queue, now := newHeartbeatQueue(), time.Now()
	for server := range uint32(serverCount) {
		request := &protocol.HeartbeatRequest{Server: server + 1}
		for disk := range diskCount {
			request.Disks = append(request.Disks, &protocol.DiskStatus{
				Disk: math.MaxUint64, CapacityBytes: 16 << 40, FreeBytes: 8 << 40, Path: fmt.Sprintf("/mnt/disk%02d/smalti", disk),
				MountPointLength: 11, FileSystemDevice: 2064, FileSystemFreeBytes: 8 << 40,
			})
		}
		queue.add(heartbeatCall{request: request, arrivalTime: now})
	}
	takenCount := 0
	for hasBacklog := true; hasBacklog; {
		var calls []heartbeatCall
		calls, hasBacklog = queue.takeBatch(now, maxStatusLimit)
		require.NotEmpty(t, calls)
		command := new(metadata.Heartbeats)
		for _, call := range calls {
			command.Heartbeats = append(command.Heartbeats, call.request)
		}
		require.LessOrEqual(t, len(metadata.Encode(command)), replog.MaxCommandSize)
		takenCount += len(calls)
	}
	require.Equal(t, serverCount, takenCount)
}
