package metaclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// ShardInventory is the shards of the server. No method may wait for a disk.
type ShardInventory interface {
	// ApplyShardGroups takes all groups in which the server has a member. It must not modify them.
	ApplyShardGroups(groups []*protocol.ShardGroup)
	// ListIncompleteMembers compares the disks with the last groups. isKnown is false while a working disk is still reading its descriptors.
	ListIncompleteMembers() (incomplete []*protocol.IncompleteMember, isKnown bool)
}

// shardState follows the groups of the server.
type shardState struct {
	inventory ShardInventory
	// groupSlot is the highest of any heartbeat response.
	groupSlot atomic.Uint64
	// listing is nil until the first one is applied.
	listing atomic.Pointer[shardListing]
}

type shardListing struct {
	registration, index uint64
	groups              map[uint32]*protocol.ShardGroup
}

// SetShardInventory must precede Run.
func (s *Session) SetShardInventory(inventory ShardInventory) {
	s.heartbeats.shards.inventory = inventory
}

// describeShards returns nil unless the groups were listed under registration, and the disks are compared with them.
func (s *shardState) describeShards(registration uint64) *protocol.ShardReport {
	listing := s.listing.Load()
	if listing == nil || listing.registration != registration {
		return nil
	}
	incomplete, isKnown := s.inventory.ListIncompleteMembers()
	if !isKnown || s.listing.Load() != listing { // The comparison may be with a later listing.
		return nil
	}
	return &protocol.ShardReport{Index: listing.index, IncompleteMembers: incomplete}
}

// runShardListings lists nothing at a server that has never had a member.
func (s *Session) runShardListings(ctx context.Context) {
	state := &s.heartbeats.shards
	listGroups := newCall(s.metadata.group, s.config.Witness, protocol.ListShardGroups, 500*time.Millisecond)
	for previous := new(shardListing); state.inventory != nil && async.SleepUntilTick(ctx, async.TickInterval); {
		registration, groupSlot := s.registration.slot.Load(), state.groupSlot.Load()
		if groupSlot == 0 || previous.registration == registration && previous.index >= groupSlot {
			continue
		}
		request := &protocol.ListShardGroupsRequest{Server: s.ServerID(), MinIndex: max(registration, groupSlot)}
		if previous.registration == registration {
			request.KnownIndex = previous.index
		}
		listing, groups := &shardListing{registration: registration, groups: map[uint32]*protocol.ShardGroup{}}, []*protocol.ShardGroup(nil)
		for more := true; more; {
			var page *protocol.ListShardGroupsResponse
			if !s.retryUntilDone(ctx, "list the shard groups", func(ctx context.Context) (err error) {
				ctx, cancel := context.WithTimeout(ctx, listTimeout)
				defer cancel()
				page, err = listGroups.call(ctx, request)
				return err
			}) {
				return
			}
			if more = page.More; request.AfterGroup == 0 {
				listing.index, request.MinIndex = page.Index, page.Index
			}
			for _, group := range page.Groups {
				if request.AfterGroup = group.Id; group.IsUnchanged {
					group = previous.groups[group.Id]
				}
				listing.groups[request.AfterGroup], groups = group, append(groups, group)
			}
		}
		state.listing.Store(nil)
		state.inventory.ApplyShardGroups(groups)
		state.listing.Store(listing)
		previous = listing
		s.RequestHeartbeat()
	}
}

// ActivateStripe fails with Conflict if the stripe can never be activated.
func (s *Session) ActivateStripe(ctx context.Context, request *protocol.ActivateStripeRequest) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	_, err := newCall(s.metadata.group, s.config.Witness, protocol.ActivateStripe, 500*time.Millisecond).call(ctx, request)
	return err
}

// AbortStripe removes a stripe if it is still pending.
func (s *Session) AbortStripe(ctx context.Context, request *protocol.AbortStripeRequest) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	_, err := newCall(s.metadata.group, s.config.Witness, protocol.AbortStripe, 500*time.Millisecond).call(ctx, request)
	return err
}
