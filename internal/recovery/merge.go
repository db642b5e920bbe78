package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// diskSet is the part of a fleet that a merge uses. It is safe for concurrent use.
type diskSet interface {
	isPresent(disk uint64) bool
	listDigests(ctx context.Context, request *protocol.ListStoredDigestsRequest) ([][]byte, error)
}

// mergedVolume is the union of the evidence of one volume.
type mergedVolume struct {
	*protocol.Volume // The newest.
	members          []*member
	// retired replicas of a volume that keeps uncommitted files still have their votes.
	retired     []*member
	absentCount int
	sizeBytes   uint64
	// stored includes the keys of retired replicas.
	stored, committed, deleted storage.Bitmap
	pinnedDigests              []*protocol.PinnedDigest
	undecidedCount             uint64
	// hasFinalFiles is set if a source knew all files of the sealed volume.
	hasFinalFiles bool
}

// member is a replica.
type member struct {
	*protocol.VolumeMember
	isPresent bool
	stored    storage.Bitmap
	// reported is held according to a metadata node. held is the result of the merge.
	reported, held storage.Bitmap
}

// mergeVolume returns nil if no source has the volume's secret.
func mergeVolume(ctx context.Context, disks diskSet, all []*protocol.Evidence) (*mergedVolume, error) {
	newest, err := selectNewest(all)
	if newest == nil || err != nil {
		return nil, err
	}
	v := &mergedVolume{Volume: newest}
	for _, replica := range v.Replicas {
		isPresent := disks.isPresent(replica.Disk)
		v.members = append(v.members, &member{VolumeMember: replica, isPresent: isPresent})
		if !isPresent {
			v.absentCount++
		}
	}
	for _, evidence := range all {
		if evidence.Volume == nil || bytes.Equal(evidence.Volume.Secret, v.Secret) {
			v.addEvidence(evidence)
		}
	}
	return v, v.decideFiles(ctx, disks)
}

// selectNewest returns the newest description of a volume. Two histories may have given its id to
// different volumes, in which case only one with files counts.
func selectNewest(all []*protocol.Evidence) (newest *protocol.Volume, err error) {
	var secret []byte
	for _, evidence := range all {
		hasFiles := slices.ContainsFunc(evidence.Replicas, func(replica *protocol.StoredReplica) bool { return storage.Bitmap(replica.Stored).Count() > 0 })
		if !hasFiles || len(evidence.Volume.GetSecret()) == 0 {
			continue
		}
		if secret != nil && !bytes.Equal(secret, evidence.Volume.Secret) {
			return nil, fmt.Errorf("two volumes with files have the id %d, one of them on disk %016x; stop the servers of the one to discard",
				evidence.VolumeId, evidence.Replicas[0].Disk)
		}
		secret = evidence.Volume.Secret
	}
	for _, evidence := range all {
		volume := evidence.Volume
		isCandidate := secret == nil || len(volume.GetSecret()) == 0 || bytes.Equal(secret, volume.Secret)
		if isCandidate && cmp.Or(cmp.Compare(volume.GetNextReplica(), newest.GetNextReplica()), cmp.Compare(volume.GetEpoch(), newest.GetEpoch())) > 0 {
			newest = volume
		}
	}
	return newest, nil
}

func (v *mergedVolume) isDropped() bool { return len(v.Replicas) == 0 }

// mayLackFiles reports whether a saved file may be only on absent replicas, and unknown.
func (v *mergedVolume) mayLackFiles() bool { return v.absentCount >= 2 && !v.hasFinalFiles }

func (v *mergedVolume) findMember(id uint32, disk uint64) *member {
	for _, candidate := range v.members {
		if candidate.Id == id && candidate.Disk == disk {
			return candidate
		}
	}
	return nil
}

func (v *mergedVolume) addEvidence(evidence *protocol.Evidence) {
	v.deleted.AddAll(evidence.Deleted)
	v.committed.AddAll(evidence.Committed)
	v.pinnedDigests = append(v.pinnedDigests, evidence.PinnedDigests...)
	for _, held := range evidence.Held {
		v.hasFinalFiles = v.hasFinalFiles || evidence.Volume.State == metadata.Sealed && !evidence.Volume.KeepsUncommitted
		if holder := v.findMember(held.Replica, held.Disk); holder != nil {
			holder.reported.AddAll(held.Keys)
		}
	}
	for _, replica := range evidence.Replicas {
		v.stored.AddAll(replica.Stored)
		holder := v.findMember(replica.Id, replica.Disk)
		if holder == nil {
			v.retired = append(v.retired, &member{VolumeMember: &protocol.VolumeMember{Id: replica.Id, Disk: replica.Disk}, stored: replica.Stored})
			continue
		}
		holder.stored, v.sizeBytes = replica.Stored, max(v.sizeBytes, replica.SizeBytes)
		v.hasFinalFiles = v.hasFinalFiles || replica.IsVerified
		// A replica that was added later takes no uploads, so it has only verified copies.
		if replica.IsVerified || replica.Id > metadata.ReplicaCount {
			holder.held = replica.Stored
		}
	}
}

// decideFiles commits the files of verified replicas, and compares the copies of all others.
func (v *mergedVolume) decideFiles(ctx context.Context, disks diskSet) error {
	var verified storage.Bitmap
	for _, holder := range v.members {
		verified.AddAll(holder.held)
		if !holder.isPresent {
			holder.held = holder.reported
		}
	}
	v.committed.AddAll(verified)
	v.reinstateRetired()
	var stored storage.Bitmap
	for _, holder := range v.members {
		stored.AddAll(holder.stored)
	}
	for keys := range slices.Chunk(slices.Collect(stored.Subtract(verified).Subtract(v.deleted).Keys()), digestsPerCall) {
		contents, err := v.listContents(ctx, disks, keys)
		if err != nil {
			return err
		}
		for _, key := range keys {
			v.decideFile(key, contents[key])
		}
	}
	return nil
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
	slices.SortFunc(v.members, func(a, b *member) int { return cmp.Compare(a.Id, b.Id) })
}

// findMoveTarget returns an added member that is part of no move. It returns nil if there is none, or if sourceID is not retired.
func (v *mergedVolume) findMoveTarget(sourceID uint32) (target *member) {
	for _, candidate := range v.members {
		if candidate.Id == sourceID || sourceID >= v.NextReplica {
			return nil
		}
		isSuccessor := func(other *member) bool { return other.Replaces == candidate.Id }
		if candidate.Id > metadata.ReplicaCount && candidate.Replaces == 0 && !slices.ContainsFunc(v.members, isSuccessor) {
			target = candidate
		}
	}
	return target
}

// lacksVoter reports whether a replica that may have stored an uncommitted file gave no evidence.
func (v *mergedVolume) lacksVoter() bool {
	voterCount := 0
	for _, replica := range slices.Concat(v.members, v.retired) {
		if replica.Id <= metadata.ReplicaCount {
			voterCount++
		}
	}
	return v.absentCount > 0 || v.KeepsUncommitted && voterCount < metadata.ReplicaCount
}

// content is one of the contents of a key.
type content struct {
	digest  []byte
	holders []*member
}

func (v *mergedVolume) listContents(ctx context.Context, disks diskSet, keys []uint32) (map[uint32][]*content, error) {
	contents := make(map[uint32][]*content, len(keys))
	for _, holder := range slices.Concat(v.members, v.retired) {
		stored := slices.DeleteFunc(slices.Clone(keys), func(key uint32) bool { return !holder.stored.Contains(key) })
		if len(stored) == 0 {
			continue
		}
		digests, err := disks.listDigests(ctx, &protocol.ListStoredDigestsRequest{Disk: holder.Disk, Volume: v.Id, Replica: holder.Id, Keys: stored})
		if err != nil {
			return nil, err
		}
		for position, key := range stored {
			index := slices.IndexFunc(contents[key], func(other *content) bool { return bytes.Equal(other.digest, digests[position]) })
			if index < 0 {
				index, contents[key] = len(contents[key]), append(contents[key], &content{digest: digests[position]})
			}
			contents[key][index].holders = append(contents[key][index].holders, holder)
		}
	}
	return contents, nil
}

// decideFile commits key if an upload of it may have been acknowledged. That needed two votes for
// its content, and a replica votes once.
func (v *mergedVolume) decideFile(key uint32, contents []*content) {
	readable := slices.DeleteFunc(slices.Clone(contents), func(candidate *content) bool { return len(candidate.digest) == 0 })
	hasHiddenVote := v.lacksVoter() || len(readable) < len(contents) || v.committed.Contains(key)
	readable = slices.DeleteFunc(readable, func(candidate *content) bool {
		return slices.ContainsFunc(v.pinnedDigests, func(pinned *protocol.PinnedDigest) bool {
			return pinned.Key == key && !bytes.Equal(pinned.Digest, candidate.digest)
		})
	})
	isReported := func(holder *member) bool { return holder.reported.Contains(key) }
	winner := slices.IndexFunc(readable, func(candidate *content) bool { return len(candidate.holders) >= 2 })
	switch {
	case winner >= 0:
	// If no copy has other content, the only content may have had its second vote from a disk that was restored since.
	case !hasHiddenVote && (len(readable) != 1 || v.hasFinalFiles):
		return
	case slices.ContainsFunc(v.members, isReported):
		winner = slices.IndexFunc(readable, func(candidate *content) bool { return slices.ContainsFunc(candidate.holders, isReported) })
	case len(readable) == 1:
		winner = 0
	default:
		// Without a holder, a read gets 503 instead of unverified content.
		v.undecidedCount++
	}
	isMember := func(holder *member) bool { return slices.Contains(v.members, holder) }
	if winner >= 0 && !slices.ContainsFunc(readable[winner].holders, isMember) {
		return // A retired replica erases its copy of a committed file.
	}
	v.committed.Add(key)
	if winner >= 0 {
		for _, holder := range readable[winner].holders {
			holder.held.Add(key)
		}
	}
}

// seal returns the volume's state. No key of it is issued again, since it takes no more uploads.
func (v *mergedVolume) seal(epoch uint64, findServerID func(*protocol.VolumeMember) uint32) *metadata.RecoveredVolume {
	sealed := &metadata.RecoveredVolume{
		Volume: metadata.Volume{
			ID: v.Id, State: metadata.Sealed, Epoch: epoch, Secret: [fileid.SecretSize]byte(v.Secret), Format: v.FormatVersion(),
			KeepsUncommitted: v.KeepsUncommitted || v.absentCount > 0 && !v.hasFinalFiles || v.stored.Subtract(v.committed).Subtract(v.deleted).Count() > 0,
			SizeLimitBytes:   v.SizeLimitBytes, NextKey: fileid.KeyLimit, NextReplica: v.NextReplica,
		},
		Committed: v.committed, Deleted: v.deleted, PinnedDigests: v.pinnedDigests,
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
