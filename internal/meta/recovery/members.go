package recovery

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// This file has the replicas of a merged volume. A rebuild removes no absent member: it may be the
// witness of a delete, and only its place in the list keeps the others from confirming the volume alone.

// member is a replica.
type member struct {
	*protocol.VolumeMember
	isPresent  bool
	provenance protocol.Provenance
	// ownToken is the last one in the catalog of its disk, and lastToken the last that any source knows.
	ownToken, lastToken uint64
	stored, verified    bitmap.Bitmap
	// lost is StoredReplica.LostKeys of a member. They count as unreadable copies.
	lost bitmap.Bitmap
	// reported is held according to a metadata node. held is the result of the merge.
	reported, held bitmap.Bitmap
	// isVerified is StoredReplica.IsVerified.
	isVerified, hasVoidTombstone bool
}

// isCurrent reports whether no other copy of the replica's disk is known to have registered since this one.
func (m *member) isCurrent() bool {
	return m.provenance == protocol.Provenance_PROVENANCE_CURRENT || m.provenance == protocol.Provenance_PROVENANCE_UNKNOWN && m.ownToken >= m.lastToken
}

func (v *MergedVolume) getReplicaSet() replicaset.Set[*member] { return v.members }

func (v *MergedVolume) listReplicas() []*member { return slices.Concat(v.members, v.retired) }

func (v *MergedVolume) isMember(replica *member) bool { return slices.Contains(v.members, replica) }

func sortReplicas(replicas []*member) {
	slices.SortFunc(replicas, func(a, b *member) int { return cmp.Or(cmp.Compare(a.Id, b.Id), cmp.Compare(a.Disk, b.Disk)) })
}

func findReplica(replicas []*member, id uint32, disk uint64) *member {
	for _, candidate := range replicas {
		if candidate.Id == id && candidate.Disk == disk {
			return candidate
		}
	}
	return nil
}

// hasQuorum reports whether the present members include a witness of every saved file and acknowledged delete.
func (v *MergedVolume) hasQuorum() bool {
	return v.getReplicaSet().HasConfirmationQuorum(func(index int) bool { return v.members[index].isPresent })
}

func (v *MergedVolume) lacksVoter() bool {
	return slices.ContainsFunc(v.members, func(replica *member) bool { return replica.IsVoter() && !replica.isPresent })
}

// lacksFormerVoter reports whether a removed replica that may have kept uncommitted files gave no evidence.
func (v *MergedVolume) lacksFormerVoter() bool {
	return v.KeepsUncommitted && v.countAbsentFormerVoters() > 0
}

// countAbsentFormerVoters returns an upper bound on the removed initial voters whose disks gave no evidence. Only those took uploads.
func (v *MergedVolume) countAbsentFormerVoters() int {
	absentCount := 0
	for id := uint32(1); replicaset.IsInitial(id); id++ {
		if v.initialVoters>>id&1 == 0 && !slices.ContainsFunc(v.listReplicas(), func(replica *member) bool { return replica.Id == id }) {
			absentCount++
		}
	}
	return min(absentCount, v.countAbsentFormerDisks())
}

// hasEveryDisk reports whether the disk of each replica that the volume has ever had gave evidence.
func (v *MergedVolume) hasEveryDisk() bool { return v.absentCount == 0 && v.hasEveryFormerDisk() }

func (v *MergedVolume) hasEveryFormerDisk() bool { return v.countAbsentFormerDisks() <= 0 }

// countAbsentFormerDisks is an upper bound: a move that was rolled back at once uses a replica id, and leaves no catalog entry.
func (v *MergedVolume) countAbsentFormerDisks() int {
	return int((v.NextReplica-1)%skippedReplicaCount) - len(v.Replicas) - len(v.formerDisks)
}

// lacksWitness reports whether an absent disk may have a file of which no source has a trace.
func (v *MergedVolume) lacksWitness(evidence Evidence) bool {
	absentVoterCount := v.countAbsentFormerVoters()
	switch {
	case v.hasFinalCommits, v.stripe.manifest != nil && v.hasQuorum():
		return false
	case v.absentCount > 0:
		return true
	case v.hasEveryFormerDisk():
		return false
	case !evidence.HasEveryServer, v.MayLackFiles && v.hasForgottenWitness(evidence):
		return true
	case v.IsWaived, v.hasAllSavedKeys:
		return false
	case v.hasSavedKeys: // It lacks a file whose commit the log has lost.
		return replicaset.HasUploadQuorum(absentVoterCount)
	}
	return absentVoterCount > 0
}

// hasForgottenWitness reports whether a declaration has followed the rebuild that set MayLackFiles. It makes the sources forget the absent disks.
func (v *MergedVolume) hasForgottenWitness(evidence Evidence) bool {
	if v.IncompleteSinceRecovery == 0 { // An earlier release has set the flag.
		return evidence.MinLossEpoch > 0
	}
	return history.IsDeclaredSinceRecovery(evidence.MinLossEpoch, v.IncompleteSinceRecovery)
}

// mayLackDeletes reports whether absent servers may have deleted a file that the present disks can serve. The members
// do not matter: servers that were down during their replacement still list each other, and not their successors.
func (v *MergedVolume) mayLackDeletes(evidence Evidence) bool {
	hasFiles := v.stored.Subtract(v.deleted).Count() > 0 || v.committed.Subtract(v.deleted).Count() > 0
	if !hasFiles && v.Stripe == nil && v.Import == nil {
		return false
	}
	// A declaration makes the sources forget the servers that the rebuilds before it lacked.
	return evidence.MayLackDeletes || v.MayLackDeletes && history.IsDeclaredSinceRecovery(evidence.MinLossEpoch, v.UnprovenSinceRecovery)
}

// updateMayLackDeletes replaces MayLackDeletes and UnprovenSinceRecovery of the newest description with those of the rebuilt volume.
func (v *MergedVolume) updateMayLackDeletes(evidence Evidence) {
	switch {
	case !v.mayLackDeletes(evidence):
		v.MayLackDeletes, v.UnprovenSinceRecovery = false, 0
	case !v.MayLackDeletes:
		v.MayLackDeletes, v.UnprovenSinceRecovery = true, evidence.RecoveryCount
	}
}

// reinstateUnlistedReplicas makes a member of each added replica that has a file which no member stores.
// An earlier rebuild from an outdated replica list has missed it.
func (v *MergedVolume) reinstateUnlistedReplicas() {
	for _, unlisted := range slices.Clone(v.retired) {
		missing := unlisted.stored.Subtract(v.deleted)
		if v.HasIndexReplica() && v.stripe.isDecodable() {
			missing = missing.Subtract(v.stripe.manifest.GetKeys())
		}
		for _, holder := range v.members {
			missing = missing.Subtract(holder.stored)
		}
		switch {
		case replicaset.IsInitial(unlisted.Id) || missing.Count() == 0:
		case v.reinstateHolder(unlisted):
			unlisted.held = unlisted.stored
		default:
			v.MayLackFiles = true
		}
	}
}

// reinstateRetired makes each retired replica that has kept uncommitted files the source of a move,
// since the move that retired it did not copy them.
func (v *MergedVolume) reinstateRetired() {
	if !v.KeepsUncommitted {
		return
	}
	var remaining []*member
	for _, source := range v.retired {
		target := v.findMoveTarget(source)
		if target == nil || source.stored.Subtract(v.committed).Subtract(v.deleted).Count() == 0 {
			remaining = append(remaining, source)
			continue
		}
		target.Replaces = source.Id
		v.members, v.reinstated = append(v.members, source), append(v.reinstated, source)
	}
	v.retired = remaining
	sortReplicas(v.members)
}

// reinstateHolder reports whether holder is a member. It first makes a retired one the source or the target of a move, if one can start.
func (v *MergedVolume) reinstateHolder(holder *member) bool {
	if slices.ContainsFunc(v.members, func(other *member) bool { return other.Id == holder.Id || other.Disk == holder.Disk }) {
		return slices.Contains(v.members, holder)
	}
	canBeSource := func(candidate *member) bool {
		return candidate.Id < holder.Id && !v.getReplicaSet().IsMoving(candidate)
	}
	if target := v.findMoveTarget(holder); target != nil && target.Id > holder.Id {
		target.Replaces = holder.Id
	} else if index := slices.IndexFunc(v.members, canBeSource); index >= 0 {
		holder.Replaces = v.members[index].Id
	} else {
		return false
	}
	v.members, v.NextReplica = append(v.members, holder), max(v.NextReplica, holder.Id+1)
	v.reinstated = append(v.reinstated, holder)
	v.retired = slices.DeleteFunc(v.retired, func(other *member) bool { return other == holder })
	sortReplicas(v.members)
	return true
}

// findMoveTarget returns an added member that is part of no move. It returns nil if there is none, or if source is not retired.
// An absent one stays a voter, or the retired replicas could confirm the volume without its tombstones.
// It prefers one on the server of source, whose failure then affects only that move.
func (v *MergedVolume) findMoveTarget(source *member) (target *member) {
	for _, candidate := range v.members {
		if candidate.Id == source.Id || source.Id >= v.NextReplica {
			return nil
		}
		isEligible := candidate.isPresent && !replicaset.IsInitial(candidate.Id) && !v.getReplicaSet().IsMoving(candidate)
		if isEligible && (target == nil || !v.areColocated(source, target)) {
			target = candidate
		}
	}
	return target
}

func (v *MergedVolume) areColocated(replica, other *member) bool {
	return v.haveSameServer != nil && v.haveSameServer(replica.Disk, other.Disk)
}

// removeColocatedLearners rolls back each move whose learner shares a server with a reinstated replica of another move, if its source
// holds all its files. A move confirms the volume only with both its replicas, so the failure of that server would leave no quorum.
func (v *MergedVolume) removeColocatedLearners() {
	if v.MayLackDeletes || !v.hasQuorum() {
		return
	}
	members := slices.Clone(v.members)
	v.members = slices.DeleteFunc(v.members, func(learner *member) bool {
		sourceIndex := slices.IndexFunc(members, func(source *member) bool { return source.Id == learner.Replaces })
		if sourceIndex < 0 || slices.Contains(v.reinstated, learner) {
			return false
		}
		source := members[sourceIndex]
		if !source.isPresent || slices.Contains(v.reinstated, source) || learner.IsIndex != source.IsIndex {
			return false
		}
		isColocated := slices.ContainsFunc(v.reinstated, func(other *member) bool { return v.areColocated(learner, other) })
		return isColocated && learner.stored.Subtract(v.deleted).Subtract(source.held).Count() == 0
	})
}
