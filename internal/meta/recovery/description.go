package recovery

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// selectDescription returns a copy of the newest of the descriptions of one volume, with the replicas after its last move.
func selectDescription(descriptions []*protocol.Volume) *protocol.Volume {
	compare := func(a, b *protocol.Volume) int {
		return cmp.Or(cmp.Compare(a.NextReplica, b.NextReplica), cmp.Compare(a.Epoch, b.Epoch))
	}
	newest := proto.CloneOf(slices.MaxFunc(descriptions, compare))
	missed := slices.DeleteFunc(descriptions, func(earlier *protocol.Volume) bool { return countMissedMoves(newest, earlier) == 0 })
	if len(missed) > 0 {
		moved := proto.CloneOf(slices.MaxFunc(missed, compare))
		newest.NextReplica += countMissedMoves(newest, moved)
		newest.Replicas = moved.Replicas
		newest.Stripe, newest.PendingStripe, newest.NextStripe = moved.Stripe, moved.PendingStripe, max(newest.NextStripe, moved.NextStripe)
	}
	return newest
}

// countMissedMoves returns the number of moves in earlier that the rebuilds behind rebuilt have missed. It is 0
// unless each of those lacked a quorum, so that the replicas of rebuilt cannot have acknowledged a delete.
func countMissedMoves(rebuilt, earlier *protocol.Volume) uint32 {
	skipCount := int64(rebuilt.NextReplica/skippedReplicaCount) - int64(earlier.NextReplica/skippedReplicaCount)
	rebuildCount := int64(rebuilt.Epoch/protocol.EpochsPerRecovery) - int64(earlier.Epoch/protocol.EpochsPerRecovery)
	if rebuilt.IsDropped() || rebuilt.IsWaived || skipCount <= 0 || skipCount != rebuildCount || findLastVoterID(earlier) <= findLastVoterID(rebuilt) {
		return 0
	}
	return earlier.NextReplica - findLastVoterID(rebuilt) - 1
}

func findLastVoterID(volume *protocol.Volume) (id uint32) {
	for _, replica := range volume.Replicas {
		if replica.IsVoter() {
			id = max(id, replica.Id)
		}
	}
	return id
}
