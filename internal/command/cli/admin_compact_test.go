package cli

import (
	"context"
	"slices"
	"sync/atomic"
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

// startCompactionNode returns a metadata node whose every pass finishes at once, and calls onPass.
func startCompactionNode(t *testing.T, status *protocol.ClusterStatus, onPass func()) *adminSession {
	node, s := startFakeNode(t)
	stubProcedure(node, protocol.GetClusterStatus, status, nil)
	stubProcedure(node, protocol.ListVolumeDetails, new(protocol.ListVolumeDetailsResponse), nil)
	protocol.Compact.Handle(node, func(_ context.Context, request *protocol.CompactRequest) (*protocol.CompactResponse, error) {
		if request.DryRun {
			return &protocol.CompactResponse{Targets: []*protocol.CompactionTarget{{Volume: 1}}}, nil
		}
		onPass()
		return new(protocol.CompactResponse), nil
	})
	return s
}

func TestCompactFindsAStripeOnAServerThatWasClean(t *testing.T) {
	// Stripe 2 has begun before the delete, and only the second server has a shard of it. Stripe 3 has only later deletes.
	var activeStripe atomic.Uint32
	activeStripe.Store(1)
	status := new(protocol.ClusterStatus)
	for _, stripes := range [][]uint32{{1, 3}, {2}} {
		server, session := startFakeNode(t)
		status.Servers = append(status.Servers, &protocol.ServerStatus{Location: &protocol.Location{Address: session.addresses[0]}})
		protocol.FindDeletedContent.Handle(server, func(context.Context, *protocol.FindDeletedContentRequest) (*protocol.FindDeletedContentResponse, error) {
			response := new(protocol.FindDeletedContentResponse)
			if number := activeStripe.Load(); slices.Contains(stripes, number) {
				response.Contents = append(response.Contents, &protocol.DeletedContent{Volume: 1, FirstSegment: number, LastSegment: max(number, 2), GarbageBytes: 1})
			}
			return response, nil
		})
	}
	require.NoError(t, new(compactCommand).Run(t.Context(), startCompactionNode(t, status, func() { activeStripe.Add(1) })))
	require.EqualValues(t, 3, activeStripe.Load())
}

func TestCompactIsNotDoneWhileARemovedDiskIsNotWiped(t *testing.T) {
	status := &protocol.ClusterStatus{Reclaim: &protocol.ReclaimStatus{RemovedDisks: []*protocol.RemovedDisk{{Id: 7, Address: "v1"}}}}
	require.ErrorContains(t, new(compactCommand).Run(t.Context(), startCompactionNode(t, status, nil)), "bytes of deleted files may remain")
}
