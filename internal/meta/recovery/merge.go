package recovery

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// diskSet is the part of a fleet that a merge uses. It is safe for concurrent use.
type diskSet interface {
	isPresent(disk uint64) bool
	listDigests(ctx context.Context, request *protocol.ListStoredDigestsRequest) (*protocol.ListStoredDigestsResponse, error)
}

// mergedVolume is the union of the evidence of one volume.
type mergedVolume struct {
	*protocol.Volume // The newest.
	members          []*member
	// retired replicas of a volume that keeps uncommitted files still have their votes.
	retired     []*member
	absentCount int
	// formerDiskCount is the number of present disks that have the volume in their catalog, and no member.
	formerDiskCount int
	sizeBytes       uint64
	// stored includes the keys of retired replicas.
	stored, committed, deleted storage.Bitmap
	// pinnedDigests has nil for a key whose pins contradict each other.
	pinnedDigests map[uint32][]byte
	undecidedKeys []uint32
	// unconfirmedKeys are those of undecidedKeys that only lack the answer of an absent replica.
	unconfirmedKeys []uint32
	// unsaved has keys that a disk saw without a commit after the seal. hasSeal is set if a source saw all such keys.
	unsaved storage.Bitmap
	hasSeal bool
	// hasFinalFiles is set if a source knew all files of the sealed volume.
	hasFinalFiles bool
	// hasFinalCommits is set if that source was a metadata node, whose list no damage to a replica shortens.
	hasFinalCommits bool
	// disputed has Volume.DisputedKeys of all evidence.
	disputed storage.Bitmap
	// hasVoidTombstone is set if any source has one.
	hasVoidTombstone bool
}

// member is a replica.
type member struct {
	*protocol.VolumeMember
	isPresent  bool
	provenance protocol.Provenance
	// ownToken is the last one in the catalog of its disk, and lastToken the last that any source knows.
	ownToken, lastToken uint64
	stored, verified    storage.Bitmap
	// lost is StoredReplica.LostKeys of a member. They count as unreadable copies.
	lost storage.Bitmap
	// reported is held according to a metadata node. held is the result of the merge.
	reported, held storage.Bitmap
	// isVerified is StoredReplica.IsVerified.
	isVerified, hasVoidTombstone bool
}

// isCurrent reports whether no other copy of the replica's disk is known to have registered since this one.
func (m *member) isCurrent() bool {
	return m.provenance == protocol.Provenance_PROVENANCE_CURRENT || m.provenance == protocol.Provenance_PROVENANCE_UNKNOWN && m.ownToken >= m.lastToken
}

func (m *member) isOutdated() bool { return m.provenance == protocol.Provenance_PROVENANCE_OUTDATED }

// newMergedVolume unites the evidence of the volume with secret. Evidence without a secret counts if isOnlySecret is set, or if it is a member's.
func newMergedVolume(disks diskSet, all []*protocol.Evidence, secret []byte, isOnlySecret bool) *mergedVolume {
	v := &mergedVolume{pinnedDigests: map[uint32][]byte{}}
	for _, evidence := range all {
		volume := evidence.Volume
		if !bytes.Equal(volume.GetSecret(), secret) {
			continue
		}
		if v.Volume == nil || cmp.Or(cmp.Compare(volume.NextReplica, v.NextReplica), cmp.Compare(volume.Epoch, v.Epoch)) > 0 {
			v.Volume = volume
		}
		v.disputed.AddAll(storage.NewBitmap(volume.DisputedKeys))
	}
	for _, replica := range v.Replicas {
		isPresent := disks.isPresent(replica.Disk)
		v.members = append(v.members, &member{VolumeMember: replica, isPresent: isPresent})
		if !isPresent {
			v.absentCount++
		}
	}
	isMember := func(replica *protocol.StoredReplica) bool { return v.findMember(replica.Id, replica.Disk) != nil }
	for _, evidence := range all {
		if bytes.Equal(evidence.Volume.GetSecret(), secret) || evidence.Volume == nil && (isOnlySecret || slices.ContainsFunc(evidence.Replicas, isMember)) {
			v.addEvidence(evidence)
		}
	}
	return v
}

func (v *mergedVolume) isDropped() bool { return len(v.Replicas) == 0 }

// mayLackFiles reports whether a saved file may be only on absent replicas, and unknown.
// The replicas that were added after a recovery with that result prove nothing.
func (v *mergedVolume) mayLackFiles() bool {
	voters := slices.DeleteFunc(slices.Concat(v.members, v.retired), func(replica *member) bool { return !replica.isPresent || replica.Id > metadata.ReplicaCount })
	return !v.hasFinalFiles && (v.absentCount >= 2 || v.MayLackFiles && len(voters) < 2)
}

// hasEveryDisk reports whether the disk of each replica that the volume has ever had gave evidence.
func (v *mergedVolume) hasEveryDisk() bool {
	return v.absentCount == 0 && v.hasEveryFormerDisk()
}

func (v *mergedVolume) hasEveryFormerDisk() bool {
	return len(v.Replicas)+v.formerDiskCount == int(v.NextReplica-1)
}

// mayHaveUncommitted reports whether a replica may store a saved file that the recovery does not commit. An absent
// retired replica may have the last copy of a file of which damage has left no trace on the members.
func (v *mergedVolume) mayHaveUncommitted() bool {
	return v.KeepsUncommitted && !v.hasEveryDisk() || v.absentCount > 0 && !v.hasFinalFiles || !v.hasEveryFormerDisk() && !v.hasFinalCommits ||
		v.stored.Subtract(v.committed).Subtract(v.deleted).Count() > 0
}

func (v *mergedVolume) findMember(id uint32, disk uint64) *member {
	for _, candidate := range v.members {
		if candidate.Id == id && candidate.Disk == disk {
			return candidate
		}
	}
	return nil
}

func (v *mergedVolume) addEvidence(evidence *protocol.Evidence) {
	void := v.listVoidTombstones(evidence)
	v.hasVoidTombstone = v.hasVoidTombstone || void.Count() > 0
	v.deleted.AddAll(storage.Bitmap(evidence.Deleted).Subtract(void))
	v.committed.AddAll(evidence.Committed)
	isOnDisk := func(holder *member) bool { return holder.Disk == evidence.Disk }
	if evidence.Disk != 0 && evidence.Volume != nil && !slices.ContainsFunc(v.members, isOnDisk) {
		v.formerDiskCount++
	}
	for _, pinned := range evidence.PinnedDigests {
		v.addPin(pinned)
	}
	for _, holder := range v.members {
		holder.lastToken = max(holder.lastToken, evidence.Volume.FindMember(holder.Id).GetToken())
	}
	for _, key := range evidence.UncommittedKeys {
		v.unsaved.Add(key)
	}
	for _, held := range evidence.Held {
		v.hasSeal = v.hasSeal || evidence.Volume.State == metadata.Sealed
		if evidence.Volume.State == metadata.Sealed && !evidence.Volume.KeepsUncommitted {
			v.hasFinalFiles, v.hasFinalCommits = true, true
		}
		if holder := v.findMember(held.Replica, held.Disk); holder != nil {
			holder.reported.AddAll(held.Keys)
		}
	}
	for _, replica := range evidence.Replicas {
		v.stored.AddAll(replica.Stored)
		holder := v.findMember(replica.Id, replica.Disk)
		isRetired := holder == nil
		if isRetired {
			holder = &member{VolumeMember: &protocol.VolumeMember{Id: replica.Id, Disk: replica.Disk}, isPresent: true}
			v.retired = append(v.retired, holder)
		}
		holder.stored, holder.verified = replica.Stored, replica.VerifiedKeys
		holder.isVerified, holder.hasVoidTombstone = replica.IsVerified, void.Count() > 0
		holder.provenance, holder.ownToken = replica.Provenance, evidence.Volume.FindMember(replica.Id).GetToken()
		if isRetired {
			continue
		}
		v.sizeBytes, holder.lost = max(v.sizeBytes, replica.SizeBytes), replica.LostKeys
		v.hasFinalFiles, v.hasSeal = v.hasFinalFiles || replica.IsVerified, v.hasSeal || replica.IsVerified
		// A replica that was added later takes no uploads, so it has only verified copies.
		if replica.IsVerified || replica.Id > metadata.ReplicaCount {
			holder.held = replica.Stored
		}
	}
}

// decideFiles commits the files of verified replicas and those whose copies are all verified. It compares the copies of all others.
func (v *mergedVolume) decideFiles(ctx context.Context, disks diskSet) error {
	v.adoptUnlistedReplicas()
	var verified, unproven storage.Bitmap
	// Some replica had other content for a pinned key, which may have returned since its verification.
	pinned := storage.NewBitmap(slices.Collect(maps.Keys(v.pinnedDigests)))
	for _, holder := range v.members {
		holder.held = holder.held.Subtract(pinned)
		verified.AddAll(holder.held)
		if !holder.isPresent {
			holder.held = holder.reported
		}
	}
	v.committed.AddAll(verified)
	retired := slices.Clone(v.retired)
	v.reinstateRetired()
	for _, holder := range v.members {
		unproven.AddAll(holder.stored.Subtract(holder.verified.Subtract(pinned)))
	}
	for _, holder := range v.members {
		proven := holder.stored.Subtract(unproven)
		holder.held.AddAll(proven)
		v.committed.AddAll(proven)
	}
	for _, holder := range v.members {
		unproven.AddAll(holder.lost)
	}
	for _, holder := range retired {
		if holder.isVerified && v.absentCount < 2 { // Two absent members may have the only tombstones of its files.
			holder.verified = holder.stored.Subtract(v.committed)
			unproven.AddAll(holder.verified)
		}
	}
	decided := verified.Subtract(v.findKeysWithOneHolder())
	for keys := range slices.Chunk(slices.Collect(unproven.Subtract(decided).Subtract(v.deleted).Keys()), digestsPerCall) {
		contents, marks, err := v.listContents(ctx, disks, keys)
		if err != nil {
			return err
		}
		for _, key := range keys {
			if verified.Contains(key) {
				v.addFurtherHolders(key, contents[key], marks[key])
			} else {
				v.decideFile(key, contents[key], marks[key])
			}
		}
	}
	v.renewMembers()
	return nil
}

// adoptUnlistedReplicas makes a member of each added replica that has a file which no member stores. An earlier recovery
// from an outdated replica list has missed it. It replaces a member that is absent, or that has no file of its own.
func (v *mergedVolume) adoptUnlistedReplicas() {
	for index, unlisted := range v.retired {
		missing := unlisted.stored.Subtract(v.deleted)
		for _, holder := range v.members {
			missing = missing.Subtract(holder.stored)
		}
		if unlisted.Id <= metadata.ReplicaCount || missing.Count() == 0 {
			continue
		}
		replacedIndex := v.findReplaceableMember(unlisted)
		if replacedIndex < 0 {
			v.MayLackFiles = true
			continue
		}
		replaced := v.members[replacedIndex]
		if !replaced.isPresent {
			v.absentCount--
		}
		v.members[replacedIndex], v.retired[index] = unlisted, replaced
		unlisted.held, v.NextReplica = unlisted.stored, max(v.NextReplica, unlisted.Id+1)
		v.hasFinalFiles = v.hasFinalFiles || unlisted.isVerified
	}
	v.retired = slices.DeleteFunc(v.retired, func(replica *member) bool { return !replica.isPresent })
	v.sortMembers()
}

// findReplaceableMember returns the index of a member that unlisted can replace, or -1. It prefers an absent one.
func (v *mergedVolume) findReplaceableMember(unlisted *member) (found int) {
	found = -1
	for index, candidate := range v.members {
		unique, isReplaceable := candidate.stored.Subtract(unlisted.stored).Subtract(v.deleted), candidate.Replaces == 0
		for _, other := range v.members {
			if other != candidate {
				unique, isReplaceable = unique.Subtract(other.stored), isReplaceable && other.Id != unlisted.Id && other.Replaces != candidate.Id
			}
		}
		if isReplaceable && unique.Count() == 0 && (found < 0 || v.members[found].isPresent) {
			found = index
		}
	}
	return found
}

func (v *mergedVolume) sortMembers() {
	slices.SortFunc(v.members, func(a, b *member) int { return cmp.Compare(a.Id, b.Id) })
}

// reinstateRetired makes each retired replica that has kept uncommitted files the source of a move,
// since the move that retired it did not copy them.
func (v *mergedVolume) reinstateRetired() {
	if !v.KeepsUncommitted {
		return
	}
	var remaining []*member
	for _, source := range v.retired {
		target := v.findMoveTarget(source.Id)
		if target == nil || source.stored.Subtract(v.committed).Subtract(v.deleted).Count() == 0 {
			remaining = append(remaining, source)
			continue
		}
		target.Replaces = source.Id
		v.members = append(v.members, source)
	}
	v.retired = remaining
	v.sortMembers()
}

// reinstateHolder reports whether holder is a member. It first makes a retired one the source or the target of a move, if one can start.
func (v *mergedVolume) reinstateHolder(holder *member) bool {
	if slices.ContainsFunc(v.members, func(other *member) bool { return other.Id == holder.Id || other.Disk == holder.Disk }) {
		return slices.Contains(v.members, holder)
	}
	canBeSource := func(candidate *member) bool { return candidate.Id < holder.Id && !v.isMoving(candidate) }
	if target := v.findMoveTarget(holder.Id); target != nil && target.Id > holder.Id {
		target.Replaces = holder.Id
	} else if index := slices.IndexFunc(v.members, canBeSource); index >= 0 {
		holder.Replaces = v.members[index].Id
	} else {
		return false
	}
	v.members, v.NextReplica = append(v.members, holder), max(v.NextReplica, holder.Id+1)
	v.retired = slices.DeleteFunc(v.retired, func(other *member) bool { return other == holder })
	v.sortMembers()
	return true
}

func (v *mergedVolume) isMoving(replica *member) bool {
	return replica.Replaces != 0 || slices.ContainsFunc(v.members, func(other *member) bool { return other.Replaces == replica.Id })
}

// findMoveTarget returns an added member that is part of no move. It returns nil if there is none, or if sourceID is not retired.
func (v *mergedVolume) findMoveTarget(sourceID uint32) (target *member) {
	for _, candidate := range v.members {
		if candidate.Id == sourceID || sourceID >= v.NextReplica {
			return nil
		}
		if candidate.Id > metadata.ReplicaCount && !v.isMoving(candidate) {
			target = candidate
		}
	}
	return target
}

// seal returns the volume's state. No key of it is issued again, since it takes no more uploads.
func (v *mergedVolume) seal(epoch uint64, findServerID func(*protocol.VolumeMember) uint32) *metadata.RecoveredVolume {
	sealed := &metadata.RecoveredVolume{
		Volume: metadata.Volume{
			ID: v.Id, State: metadata.Sealed, Epoch: epoch, Secret: [fileid.SecretSize]byte(v.Secret), Format: v.FormatVersion(),
			KeepsUncommitted: v.mayHaveUncommitted(),
			SizeLimitBytes:   v.SizeLimitBytes, NextKey: fileid.KeyLimit, NextReplica: v.NextReplica, Import: v.Import,
			MayLackFiles: v.mayLackFiles(), DisputedKeys: slices.Collect(v.disputed.Keys()), UnconfirmedKeys: v.unconfirmedKeys,
		},
		Committed: v.committed, Deleted: v.deleted, PinnedDigests: v.listPins(),
	}
	if sealed.MayLackFiles {
		sealed.NextReplica += skippedReplicaCount
	}
	if v.Import != nil {
		// The state may be older than its importer knows, so that one must open the volume again.
		v.Import.Session, v.Import.Owner, v.Import.SwitchesEarly = 0, "", false
	}
	for _, holder := range v.members {
		sealed.Held = append(sealed.Held, holder.held)
		sealed.Replicas = append(sealed.Replicas, metadata.ReplicaPlacement{
			ID: holder.Id, Server: findServerID(holder.VolumeMember), Disk: holder.Disk, KeyFloor: fileid.KeyLimit,
			Replaces: holder.Replaces, ReservedBytes: v.sizeBytes,
		})
	}
	return sealed
}
