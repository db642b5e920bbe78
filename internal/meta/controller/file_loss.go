package controller

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// copySearchTimeout is the wait for the replicas of one file, whose disks may be busy.
const copySearchTimeout = 5 * time.Second

// listLostShards returns the indexes of the shards on disks that are declared lost, if the others cannot be decoded.
func (c *Controller) listLostShards(volume *metadata.Volume) (indexes []uint32) {
	if volume.Stripe == nil {
		return nil
	}
	group := volume.Stripe.Group
	isUndeclared := func(member metadata.ShardMember) bool { return !c.state.IsDiskLost(member.Server, member.Disk) }
	if replicaset.CanDecode(c.state.NewShardCounter(isUndeclared).CountShards(volume), group.Code.DataCount) {
		return nil
	}
	for _, voter := range group.ListVoters() {
		if !isUndeclared(voter) {
			indexes = append(indexes, voter.Index)
		}
	}
	return indexes
}

// FindCopies serves protocol.FindCopies.
func (c *Controller) FindCopies(ctx context.Context, request *protocol.FindCopiesRequest) (*protocol.FindCopiesResponse, error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	status, isFound := c.state.GetVolumeStatus(request.Volume)
	if !isFound {
		return nil, rpc.Errorf(rpc.NotFound, "the metadata has no volume %d", request.Volume)
	}
	lostShards := c.listLostShards(status.Volume)
	if status.Stripe != nil && len(lostShards) == 0 {
		return &protocol.FindCopiesResponse{IsInShards: true}, nil
	}
	var survivors []metadata.ReplicaPlacement
	canReadStripe := false
	for _, replica := range status.Replicas {
		if !c.state.IsDiskLost(replica.Server, replica.Disk) {
			survivors, canReadStripe = append(survivors, replica), canReadStripe || replica.IsIndex
		}
	}
	isConfirmed := c.state.IsVolumeConfirmed(status) && (c.config.IsHistoryConfirmed == nil || c.config.IsHistoryConfirmed())
	awaitsStripe := status.Stripe != nil && (!status.Stripe.IsRetiring || !canReadStripe)
	if !isConfirmed || status.MayLackFiles || awaitsStripe || len(survivors) == 0 {
		return nil, rpc.Errorf(rpc.Conflict, `volume %d waits for its servers, or for "smalti admin accept-loss"`, status.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, copySearchTimeout)
	defer cancel()
	response := new(protocol.FindCopiesResponse)
	for _, replica := range survivors {
		address := c.state.Server(replica.Server).Location.GetAddress()
		own, err := protocol.FindOwnCopy.Call(ctx, c.peers.Client(address),
			&protocol.FindCopiesRequest{Volume: request.Volume, Key: request.Key, Replica: replica.ID, LostShards: lostShards})
		if err != nil {
			return nil, rpc.Errorf(rpc.Conflict, "the replica at %s may have it, and its disk is not declared lost: %v", address, err)
		}
		response.HasCopy, response.IsInShards = response.HasCopy || own.HasCopy, response.IsInShards || own.IsInShards
	}
	return response, nil
}
