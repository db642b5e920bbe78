package recovery

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// This file decides the stripe of a merged volume. Its description names the stripe, a manifest has the saved keys, and the
// shards correct the members. Neither a manifest nor a shard has a tombstone, so neither is a witness of a delete.

// foundStripe is what the present disks have of a stripe. The zero value is that of a volume without one.
type foundStripe struct {
	placement *protocol.Stripe
	// manifest is nil if no copy of the descriptor is readable.
	manifest *protocol.StripeManifest
	// disks has, by shard index, the disks with that shard.
	disks map[uint32][]uint64
}

// findStripe takes evidence of any volume, since the id of a stripe is random. placement may be nil.
func findStripe(all []*protocol.Evidence, placement *protocol.Stripe) foundStripe {
	if placement == nil {
		return foundStripe{}
	}
	found := foundStripe{placement: placement, disks: map[uint32][]uint64{}}
	for _, evidence := range all {
		if bytes.Equal(evidence.Manifest.GetStripe(), placement.Id) {
			found.manifest = evidence.Manifest
		}
		for _, stored := range evidence.Shards {
			if bytes.Equal(stored.Stripe, placement.Id) {
				found.disks[stored.Index] = append(found.disks[stored.Index], evidence.Disk)
			}
		}
	}
	return found
}

func (s foundStripe) isDecodable() bool {
	return s.placement != nil && replicaset.CanDecode(len(s.disks), int(s.placement.DataCount))
}

// addStripes follows addEvidence. It leaves the volume without a pending stripe, whose number stays issued.
func (v *MergedVolume) addStripes(all []*protocol.Evidence) {
	if v.isDropped() || v.NextStripe == 0 {
		return
	}
	v.stripe = findStripe(all, v.Stripe)
	if v.detachVotersWithoutCatalog(all); !v.hasQuorum() && !v.stripe.isDecodable() && !v.hasFullReplica() {
		v.activatePendingStripe(all)
	}
	if v.PendingStripe = nil; v.Stripe == nil {
		return
	}
	v.committed.AddAll(v.stripe.manifest.GetKeys())
	if v.stripe.manifest == nil {
		v.committed.AddAll(v.saved)
	}
	v.correctMembers()
}

// hasFullReplica reports whether a present full replica has some file.
func (v *MergedVolume) hasFullReplica() bool {
	return slices.ContainsFunc(v.members, func(holder *member) bool { return !holder.IsIndex && holder.stored.Count() > 0 })
}

// detachVotersWithoutCatalog keeps the voters that have lost their tombstones, or the record of their removal, from confirming
// the volume. Each is put on a disk that does not exist, so the volume waits for a waiver, and repair replaces the voter.
func (v *MergedVolume) detachVotersWithoutCatalog(all []*protocol.Evidence) {
	isWitness := func(index int) bool {
		holder := v.members[index]
		return holder.isPresent && (holder.IsLearner() || slices.ContainsFunc(all, func(evidence *protocol.Evidence) bool {
			return evidence.Disk == holder.Disk && bytes.Equal(evidence.Volume.GetSecret(), v.Secret)
		}))
	}
	if v.getReplicaSet().HasConfirmationQuorum(isWitness) {
		return
	}
	for index, holder := range v.members {
		if holder.isPresent && !isWitness(index) {
			holder.Disk, holder.Path = bits.RotateLeft64(^holder.Disk, 1), ""
			v.members[index] = &member{VolumeMember: holder.VolumeMember}
			v.absentCount++
		}
	}
}

// activatePendingStripe is for a description that may be outdated. The erasure of the earlier content needed
// the stripe's verification, and without that content an unverified stripe is all that remains.
func (v *MergedVolume) activatePendingStripe(all []*protocol.Evidence) {
	pending := findStripe(all, v.PendingStripe)
	if pending.manifest == nil || !pending.isDecodable() && len(pending.disks) <= len(v.stripe.disks) {
		return
	}
	v.Stripe, v.stripe = v.PendingStripe, pending
	v.Stripe.DescriptorDigest, v.Stripe.ShardBytes = pending.manifest.DescriptorDigest, pending.manifest.ShardBytes
}

// correctMembers gives each shard that no member has to a disk that has it.
func (v *MergedVolume) correctMembers() {
	members := v.Stripe.Members
	for position, placed := range members {
		disks := v.stripe.disks[placed.Index]
		if placed.IsLearner || slices.ContainsFunc(members, func(other *protocol.ShardMember) bool {
			return other.Index == placed.Index && slices.Contains(disks, other.Disk)
		}) {
			continue
		}
		for _, disk := range disks {
			if !slices.ContainsFunc(members, func(other *protocol.ShardMember) bool { return other.Disk == disk }) {
				members[position] = &protocol.ShardMember{Index: placed.Index, Disk: disk}
				break
			}
		}
	}
}

// lacksManifest reports whether the stripe may have files that no source names.
func (v *MergedVolume) lacksManifest() bool {
	return v.HasIndexReplica() && v.stripe.manifest == nil && !v.hasFinalFiles
}

// isUndecodable reports whether the files of the absent shards have no present copy.
func (v *MergedVolume) isUndecodable() bool {
	return v.Stripe != nil && !v.stripe.isDecodable() && !v.hasFullReplica() && v.committed.Subtract(v.deleted).Count() > 0
}

// getReservation returns metadata.ReplicaPlacement.ReservedBytes, which the scheduler corrects after the first reports.
func (v *MergedVolume) getReservation(holder *member) uint64 {
	if holder.IsIndex && v.hasFullReplica() {
		return 0
	}
	return v.sizeBytes
}
