package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestDeletedContentRemainsUntilItsSegmentsAreRemoved(t *testing.T) {
	inspection := serverInspection{lastSegments: map[[2]uint32]uint32{}}
	for _, step := range []struct {
		description string
		content     *protocol.DeletedContent
		remains     bool
	}{
		{"a download defers a delete", &protocol.DeletedContent{Obstacle: "download", FirstSegment: 1, LastSegment: 1}, true},
		{"a compaction has copied that file, and another was interrupted", &protocol.DeletedContent{FirstSegment: 2, LastSegment: 3}, true},
		{"the interrupted compaction has ended", &protocol.DeletedContent{FirstSegment: 3, LastSegment: 3}, true},
		{"only later deletes have left garbage", &protocol.DeletedContent{FirstSegment: 4, LastSegment: 4}, false},
	} {
		inspection.recordContents([]*protocol.DeletedContent{step.content})
		require.Equal(t, step.remains, len(inspection.remaining) > 0, step.description)
	}
}

func TestCanceledRebalanceIsNotDone(t *testing.T) {
	node, s := startFakeNode(t)
	stubProcedure(node, protocol.GetClusterStatus, new(protocol.ClusterStatus), nil)
	stubProcedure(node, protocol.ListVolumeDetails, new(protocol.ListVolumeDetailsResponse), nil)
	stubProcedure(node, protocol.Rebalance, &protocol.Plan{MoveCount: 7}, nil)
	require.ErrorContains(t, new(rebalanceCommand).Run(t.Context(), s), "7 replicas left to move")
}

func TestMoveThatEndsAtAnotherServerIsNotDone(t *testing.T) {
	follower := moveFollower{plan: &protocol.Plan{Moves: []*protocol.Move{{Source: "v1", Target: "v4"}}}}
	_, err := follower.getProgress([]*protocol.ReplicaDetail{{Id: 2, Address: "v2"}, {Id: 5, Address: "v5"}})
	require.ErrorContains(t, err, "its target v4 has none")
}
