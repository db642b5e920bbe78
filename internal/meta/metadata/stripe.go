package metadata

import (
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
)

// Encoding is the ordered state of a volume's erasure coding. It is zero below cluster version 4.
type Encoding struct {
	// Stripe is the active stripe, and PendingStripe the one that is being encoded or verified. Either may be nil.
	Stripe, PendingStripe *Stripe
	// CoolingStartUnix is when the volume was first seen sealed, or last seen popular; or 0.
	CoolingStartUnix int64
	// AttemptCount counts the stripes that began since the last activation, of which the last did at AttemptTimeUnix.
	AttemptTimeUnix int64
	AttemptCount    uint32
	// NextStripe is as in protocol.Volume.
	NextStripe uint32
	// IsEncodingRequested is set from an operator's request until the next activation.
	IsEncodingRequested bool
}

// Stripe is one encoding of a volume. It is immutable, and its fields are as in protocol.Stripe.
type Stripe struct {
	ID               [protocol.StripeIDSize]byte
	DescriptorDigest [protocol.DescriptorDigestSize]byte
	// Group is shared by all its stripes.
	Group                           *Group
	ShardBytes, Slot                uint64
	TimeUnix                        int64
	Number                          uint32
	EncoderReplica, VerifierReplica uint32
	IsRetiring                      bool
}

// Group is a list of disks, of which member i has shard i of each of the group's stripes. It is immutable,
// and exists while it has a stripe.
type Group struct {
	ID uint32
	// Epoch grows with every change of Members.
	Epoch uint64
	Code  codec.Code
	// Members has one element for each shard index, and then at most one learner for each.
	Members []ShardMember
}

// ShardMember is a disk of a group.
type ShardMember struct {
	Index, Server uint32
	Disk          uint64
	// Slot is the slot that added the member, or 0 if a rebuild restored it.
	Slot uint64
}

// ListVoters returns the members that are no learners, by shard index.
func (g *Group) ListVoters() []ShardMember { return g.Members[:g.Code.ShardCount()] }

// ListLearners returns the targets of the group's moves.
func (g *Group) ListLearners() []ShardMember { return g.Members[g.Code.ShardCount():] }

// FindLearner returns the target of the move of the member with shardIndex, or nil.
func (g *Group) FindLearner(shardIndex uint32) *ShardMember {
	learners := g.ListLearners()
	if index := slices.IndexFunc(learners, func(learner ShardMember) bool { return learner.Index == shardIndex }); index >= 0 {
		return &learners[index]
	}
	return nil
}

// HasDisk reports whether a member, which may be a learner, is on disk.
func (g *Group) HasDisk(disk uint64) bool {
	return slices.ContainsFunc(g.Members, func(member ShardMember) bool { return member.Disk == disk })
}

// GetImageBytes returns the size of a full replica with the files of the stripe, or slightly more.
func (s *Stripe) GetImageBytes() uint64 { return s.ShardBytes * uint64(s.Group.Code.DataCount) }

// getMembers returns nil if s is nil.
func (s *Stripe) getMembers() []ShardMember {
	if s == nil {
		return nil
	}
	return s.Group.Members
}

// listStripes returns the active and the pending stripe. The receiver and both results may be nil.
func (v *Volume) listStripes() [2]*Stripe {
	if v == nil {
		return [2]*Stripe{}
	}
	return [2]*Stripe{v.Stripe, v.PendingStripe}
}

// CountIndexReplicas includes learners.
func (v *Volume) CountIndexReplicas() (replicaCount int) {
	for _, replica := range v.Replicas {
		if replica.IsIndex {
			replicaCount++
		}
	}
	return replicaCount
}

// HasFinalFiles reports whether the committed files of v, and their contents, can no longer change.
func (v *Volume) HasFinalFiles() bool {
	return v.State == Sealed && !v.MayLackFiles && len(v.DisputedKeys) == 0 && len(v.UnconfirmedKeys) == 0
}

// CheckPendingStripe returns an ErrConflict if the pending stripe of volume can no longer be activated, or not now.
func (s *State) CheckPendingStripe(volume *Volume) error {
	return s.current.Load().checkPendingStripe(volume)
}

// checkPendingStripe refuses a disk that was opened after the stripe began: it may be a copy from before its shard was verified.
func (c *contents) checkPendingStripe(volume *Volume) error {
	stripe := volume.PendingStripe
	isUnchanged := func(server uint32, diskID uint64) bool {
		disk := c.getServer(server).FindDisk(diskID)
		return disk != nil && !disk.Missing && disk.Token <= stripe.Slot
	}
	for _, id := range []uint32{stripe.EncoderReplica, stripe.VerifierReplica} {
		if replica := volume.FindReplica(id); replica == nil || !isUnchanged(replica.Server, replica.Disk) {
			return fmt.Errorf("%w: replica %d of volume %d was removed or reopened during its encoding", ErrConflict, id, volume.ID)
		}
	}
	for _, member := range stripe.Group.Members {
		if member.Slot > stripe.Slot || !isUnchanged(member.Server, member.Disk) {
			return fmt.Errorf("%w: disk %016x was added, lost or reopened during the encoding of volume %d", ErrConflict, member.Disk, volume.ID)
		}
	}
	return nil
}
