package recovery

import (
	"bytes"
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// incompleteSinceRestore is the IncompleteSinceRecovery of a volume that a rebuild has sealed during its restore from a backup.
// No disk has its remaining files, so only a waiver completes it.
const incompleteSinceRestore = math.MaxUint32

// Merge returns the volume that gets the id of evidence, or nil if the id must stay unknown.
//
// It is a pure function of the set of reports: neither their order nor a repeated one changes the result.
// Every tombstone of the volume leaves its key deleted or disputed, and neither is served.
func Merge(evidence Evidence) (*MergedVolume, error) {
	v, err := selectVolume(evidence)
	if v != nil && !v.isDropped() {
		wasIncomplete := v.MayLackFiles
		isPartlyRestored := v.IsBeingRestored() || wasIncomplete && v.IncompleteSinceRecovery == incompleteSinceRestore
		v.MayLackFiles = isPartlyRestored || v.lacksWitness(evidence) || v.lacksManifest()
		v.updateMayLackDeletes(evidence)
		v.commitProvenFiles()
		v.decideComparedFiles(&evidence.Comparison)
		v.MayLackFiles = v.MayLackFiles || v.saved.Subtract(v.committed).Subtract(v.deleted).Count() > 0
		v.removeColocatedLearners()
		v.renewMembers()
		switch {
		case !v.MayLackFiles:
			v.IncompleteSinceRecovery = 0
		case isPartlyRestored:
			v.IncompleteSinceRecovery = incompleteSinceRestore
		case !wasIncomplete:
			v.IncompleteSinceRecovery = evidence.RecoveryCount
		}
	}
	return v, err
}

// PlanComparison returns the copies that Merge needs in evidence.Comparison. It is a pure function too.
func PlanComparison(evidence Evidence) (plan ComparisonPlan) {
	v, _ := selectVolume(evidence) // Merge returns the same error.
	if v == nil || v.isDropped() {
		return plan
	}
	v.commitProvenFiles()
	plan = ComparisonPlan{Volume: v.Volume, Keys: v.comparedKeys, Pinned: v.listPinnedKeys()}
	for _, holder := range v.listReplicas() {
		keys := holder.stored.Intersect(v.comparedKeys)
		keys.AddAll(holder.lost.Intersect(v.comparedKeys))
		plan.Replicas = append(plan.Replicas, &protocol.StoredReplica{Id: holder.Id, Disk: holder.Disk, Stored: keys})
	}
	return plan
}

// MergedVolume is the union of the evidence of one volume.
type MergedVolume struct {
	*protocol.Volume // A copy of the newest.
	members          []*member
	// retired replicas of a volume that keeps uncommitted files still have their votes.
	retired     []*member
	absentCount int
	// reinstated has the members that were retired.
	reinstated []*member
	// haveSameServer is Evidence.HaveSameServer.
	haveSameServer func(disk, other uint64) bool
	// formerDisks are the present disks that have the volume in their catalog, and no member.
	formerDisks map[uint64]bool
	// initialVoters has bit i set if a catalog names the disk of the initial voter with id i, and that disk is present.
	initialVoters uint32
	sizeBytes     uint64
	// stored includes the keys of retired replicas.
	stored, committed, deleted bitmap.Bitmap
	// verified has the keys of verified replicas, and comparedKeys those whose copies decide their state.
	verified, comparedKeys bitmap.Bitmap
	// pinnedDigests has nil for a key whose pins contradict each other.
	pinnedDigests map[uint32][]byte
	undecidedKeys []uint32
	// unconfirmedKeys are those of undecidedKeys whose readable copies are equal.
	unconfirmedKeys []uint32
	// unsaved has keys that a disk saw without a commit after the seal. hasSeal is set if a source saw all such keys.
	unsaved bitmap.Bitmap
	hasSeal bool
	// hasFinalFiles is set if a source knew all files of the sealed volume.
	hasFinalFiles bool
	// hasFinalCommits is set if that source was a metadata node, whose list no damage to a replica shortens.
	hasFinalCommits bool
	// saved is the union of Evidence.SavedKeys of the members' disks. hasSavedKeys is set if one had that list,
	// and hasAllSavedKeys if that list lacks no commit.
	saved                         bitmap.Bitmap
	hasSavedKeys, hasAllSavedKeys bool
	// disputed has Volume.DisputedKeys of all evidence.
	disputed bitmap.Bitmap
	// hasVoidTombstone is set if any source has one.
	hasVoidTombstone bool
	// stripe is what the disks have of the active stripe.
	stripe foundStripe
}

// newMergedVolume unites the evidence of the volume with secret. Evidence without a secret counts if isOnlySecret is set, or if it is a member's.
func newMergedVolume(all []*protocol.Evidence, isPresent func(disk uint64) bool, secret []byte, isOnlySecret bool) *MergedVolume {
	v := &MergedVolume{pinnedDigests: map[uint32][]byte{}, formerDisks: map[uint64]bool{}}
	var descriptions []*protocol.Volume
	for _, evidence := range all {
		volume := evidence.Volume
		if !bytes.Equal(volume.GetSecret(), secret) {
			continue
		}
		descriptions = append(descriptions, volume)
		v.disputed.AddAll(bitmap.New(volume.DisputedKeys))
	}
	v.Volume = selectDescription(descriptions)
	for _, replica := range v.Replicas {
		v.members = append(v.members, &member{VolumeMember: replica, isPresent: isPresent(replica.Disk)})
		if !isPresent(replica.Disk) {
			v.absentCount++
		}
	}
	isMember := func(replica *protocol.StoredReplica) bool {
		return findReplica(v.members, replica.Id, replica.Disk) != nil
	}
	for _, evidence := range all {
		if bytes.Equal(evidence.Volume.GetSecret(), secret) || evidence.Volume == nil && (isOnlySecret || slices.ContainsFunc(evidence.Replicas, isMember)) {
			v.addEvidence(evidence)
			for id, disk := range evidence.InitialDisks {
				if isPresent(disk) {
					v.initialVoters |= 1 << id
				}
			}
		}
	}
	sortReplicas(v.retired)
	v.addStripes(all)
	return v
}

func (v *MergedVolume) isDropped() bool { return len(v.Replicas) == 0 }

// mayHaveUncommitted reports whether a replica may store a saved file that the recovery does not commit.
func (v *MergedVolume) mayHaveUncommitted() bool {
	return v.MayLackFiles || (v.KeepsUncommitted || !v.hasFinalCommits) && !v.hasEveryDisk() ||
		v.stored.Subtract(v.committed).Subtract(v.deleted).Count() > 0
}

func (v *MergedVolume) addEvidence(evidence *protocol.Evidence) {
	void := v.listVoidTombstones(evidence)
	v.hasVoidTombstone = v.hasVoidTombstone || void.Count() > 0
	v.deleted.AddAll(bitmap.Bitmap(evidence.Deleted).Subtract(void))
	v.committed.AddAll(evidence.Committed)
	isOnDisk := func(holder *member) bool { return holder.Disk == evidence.Disk }
	if evidence.Disk != 0 && evidence.Volume != nil && !slices.ContainsFunc(v.members, isOnDisk) {
		v.formerDisks[evidence.Disk] = true
	} else if evidence.SavedKeys != nil {
		v.saved.AddAll(evidence.SavedKeys.Bitmap)
		v.hasSavedKeys, v.hasAllSavedKeys = true, v.hasAllSavedKeys || !evidence.SavedKeys.MayLackCommits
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
		if evidence.Volume.State == metadata.Sealed && !evidence.Volume.KeepsUncommitted && !evidence.Volume.MayLackFiles {
			v.hasFinalFiles, v.hasFinalCommits = true, true
		}
		if holder := findReplica(v.members, held.Replica, held.Disk); holder != nil {
			holder.reported.AddAll(held.Keys)
		}
	}
	for _, replica := range evidence.Replicas {
		v.stored.AddAll(replica.Stored)
		holder := findReplica(v.listReplicas(), replica.Id, replica.Disk)
		if holder == nil {
			holder = &member{VolumeMember: &protocol.VolumeMember{Id: replica.Id, Disk: replica.Disk}, isPresent: true}
			v.retired = append(v.retired, holder)
		}
		holder.stored, holder.verified = replica.Stored, replica.VerifiedKeys
		holder.isVerified, holder.hasVoidTombstone = replica.IsVerified, void.Count() > 0
		holder.provenance, holder.ownToken = replica.Provenance, evidence.Volume.FindMember(replica.Id).GetToken()
		if !v.isMember(holder) {
			continue
		}
		v.sizeBytes, holder.lost = max(v.sizeBytes, replica.SizeBytes), replica.LostKeys
		v.hasFinalFiles, v.hasSeal = v.hasFinalFiles || replica.IsVerified, v.hasSeal || replica.IsVerified
		// A replica that was added later takes no uploads, so it has only verified copies.
		if replica.IsVerified || !replicaset.IsInitial(replica.Id) {
			holder.held = replica.Stored
		}
	}
}

// seal returns the volume's state. No key of it is issued again, since it takes no more uploads.
func (v *MergedVolume) seal(epoch uint64, findServerID func(*protocol.VolumeMember) uint32) *metadata.RecoveredVolume {
	sealed := &metadata.RecoveredVolume{
		Volume: metadata.Volume{
			ID: v.Id, State: metadata.Sealed, Epoch: epoch, Secret: [fileid.SecretSize]byte(v.Secret), Format: v.FormatVersion(),
			KeepsUncommitted: v.mayHaveUncommitted(),
			SizeLimitBytes:   v.SizeLimitBytes, NextKey: fileid.KeyLimit, NextReplica: v.NextReplica, Import: v.Import,
			MayLackFiles: v.MayLackFiles, DisputedKeys: slices.Collect(v.disputed.Keys()), UnconfirmedKeys: v.unconfirmedKeys,
			Class: collection.DecodeClass(v.Class), ExpiryMarks: v.ExpiryMarks, MayLackDeletes: v.MayLackDeletes, UnprovenSinceRecovery: v.UnprovenSinceRecovery,
			IncompleteSinceRecovery: v.IncompleteSinceRecovery,
		},
		Committed: v.committed, Deleted: v.deleted, PinnedDigests: v.listPins(),
	}
	if !v.hasQuorum() && !v.hasFinalFiles {
		sealed.NextReplica += skippedReplicaCount
	}
	for _, holder := range v.members {
		sealed.Held = append(sealed.Held, holder.held)
		sealed.Replicas = append(sealed.Replicas, metadata.ReplicaPlacement{
			ID: holder.Id, Server: findServerID(holder.VolumeMember), Disk: holder.Disk, KeyFloor: fileid.KeyLimit,
			Replaces: holder.Replaces, ReservedBytes: v.getReservation(holder), IsIndex: holder.IsIndex,
		})
	}
	return sealed
}
