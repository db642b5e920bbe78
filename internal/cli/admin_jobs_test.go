package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

func TestDrainFollowsTheServerThatHasTheAddressNow(t *testing.T) {
	location := &protocol.Location{Address: "v1:9400"}
	current := &protocol.ServerStatus{Id: 2, Location: location, Draining: true, Disks: []*protocol.DiskDetail{{Id: 2, ReplicaCount: 7}}}
	status := &protocol.ClusterStatus{MoveCount: 1, Servers: []*protocol.ServerStatus{{Id: 1, Location: location, Draining: true}, current}}
	command, followed := &drainCommand{Server: location.Address}, make(map[uint32]bool)
	for _, stuckReason := range []string{"", "its moves make no progress"} {
		current.Drain = &protocol.DrainStatus{StuckReason: stuckReason}
		progress, err := command.getProgress(status, followed)
		require.NoError(t, err)
		require.Equal(t, 7, progress.remainingCount)
		require.Equal(t, stuckReason != "", progress.isIdle)
		current.Location = &protocol.Location{Address: "v9:9400"}
	}
}

func TestMoveEndsAlthoughAnotherReplicaHasTheAddressOfItsSource(t *testing.T) {
	follower := moveFollower{plan: &protocol.Plan{Moves: []*protocol.Move{{Source: "v1", Target: "v4"}}}}
	progress, err := follower.getProgress([]*protocol.ReplicaDetail{{Id: 1, Address: "v1"}, {Id: 2, Address: "v1"}, {Id: 4, Address: "v4", Replaces: 2}})
	require.NoError(t, err)
	require.Positive(t, progress.remainingCount)
	progress, err = follower.getProgress([]*protocol.ReplicaDetail{{Id: 1, Address: "v1"}, {Id: 4, Address: "v4"}})
	require.NoError(t, err)
	require.Zero(t, progress.remainingCount)
}
