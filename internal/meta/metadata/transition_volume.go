package metadata

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func (t transition) createVolumes(command *CreateVolumes) CreateResult {
	result := CreateResult{FirstVolume: t.nextVolume.Load()}
	if command.ExpectedNextVolume != result.FirstVolume {
		result.Err = ErrConflict
		return result
	}
	for _, request := range command.Volumes {
		if result.Err = t.createVolume(request, nil); result.Err != nil {
			break
		}
		result.CreatedCount++
	}
	return result
}

// createVolume creates a part if imported is not nil.
func (t transition) createVolume(request *NewVolume, imported *protocol.ImportState) error {
	id := t.nextVolume.Load()
	if id == math.MaxUint32 {
		return newInvalidError("all volume ids are used")
	}
	volume, err := t.placeVolume(id, request)
	if err := cmp.Or(err, t.checkCeiling(id)); err != nil {
		return err
	}
	if imported != nil {
		volume.State, volume.Import, volume.Class = Draining, imported, collection.DecodeClass(imported.Class)
	}
	t.publishVolume(nil, volume)
	return nil
}

// placeVolume returns a writable volume that is not published yet.
func (t transition) placeVolume(id uint32, request *NewVolume) (*Volume, error) {
	if len(request.GetSecret()) != fileid.SecretSize || len(request.Replicas) != replicaset.VoterCount {
		return nil, newInvalidError("new volume has %d replicas and a secret of %d bytes, expected %d and %d",
			len(request.GetReplicas()), len(request.GetSecret()), replicaset.VoterCount, fileid.SecretSize)
	}
	volume := &Volume{
		ID: id, Epoch: 1, Secret: [fileid.SecretSize]byte(request.Secret), SizeLimitBytes: request.SizeLimitBytes,
		Format: t.version.Get(), NextReplica: 1, Replicas: make([]ReplicaPlacement, 0, replicaset.VoterCount),
	}
	volume.Class = collection.DecodeClass(request.Class)
	if err := t.checkClass(volume.Class); err != nil {
		return nil, err
	}
	for _, target := range request.Replicas {
		if err := t.appendReplica(volume, target, ReplicaPlacement{ReservedBytes: request.SizeLimitBytes}); err != nil {
			return nil, err
		}
	}
	return volume, nil
}

// appendReplica places replica at target, if its reservation fits there.
func (t transition) appendReplica(volume *Volume, target *Placement, replica ReplicaPlacement) error {
	if err := t.checkDisk(target); err != nil {
		return err
	}
	server := t.getServer(target.Server)
	for _, other := range volume.Replicas {
		if other.Server == server.ID && server.HasDisk(other.Disk) {
			return newInvalidError("server %d already has replica %d of volume %d", server.ID, other.ID, volume.ID)
		}
	}
	if err := t.checkSpace(target, replica.ReservedBytes); err != nil {
		return err
	}
	replica.ID, replica.Server, replica.Disk = volume.NextReplica, server.ID, target.Disk
	volume.Replicas = append(volume.Replicas, replica)
	volume.NextReplica++
	return nil
}

func (t transition) checkDisk(target *Placement) error {
	if server := t.getServer(target.GetServer()); !server.HasDisk(target.GetDisk()) || server.Removed {
		return newInvalidError("server %d has no working disk %016x", target.GetServer(), target.GetDisk())
	}
	return nil
}

// checkSpace requires a target that checkDisk accepts.
func (t transition) checkSpace(target *Placement, sizeBytes uint64) error {
	disk := t.getServer(target.Server).FindDisk(target.Disk)
	if disk.ReservedBytes+sizeBytes+target.HeadroomBytes > disk.CapacityBytes+target.OvercommitBytes {
		return fmt.Errorf("reserve %d bytes on disk %016x of server %d: %w", sizeBytes, disk.ID, target.Server, ErrNoSpace)
	}
	return nil
}

func (t transition) grantKeyRanges(command *GrantKeyRanges) []KeyRange {
	ranges := make([]KeyRange, 0, len(command.Requests))
	for _, request := range command.Requests {
		previous, _, err := t.lookUpVolume(request.Volume)
		limit := min(cmp.Or(request.KeyLimit, fileid.KeyLimit), fileid.KeyLimit)
		if err != nil || previous.State != Writable || previous.NextKey >= limit || request.Count == 0 || previous.Class.TTLSeconds != 0 && command.ExpiresAtUnix == 0 {
			continue
		}
		granted := KeyRange{Volume: previous.ID, FirstKey: previous.NextKey, Count: min(request.Count, limit-previous.NextKey)}
		ranges = append(ranges, granted)
		if previous.Class.TTLSeconds != 0 {
			t.publishExpiringGrant(previous, granted, command)
			continue
		}
		// The epoch stays, or grants would make every compare-and-swap on a busy volume fail.
		volume := *previous
		volume.NextKey += granted.Count
		t.storeVolume(volume.ID, &volume)
	}
	return ranges
}

func (t transition) changeVolumes(command *ChangeVolumes) []error {
	results := make([]error, len(command.Changes))
	expected := command.ExpectedStartedMoveCount
	mayStartMoves := expected == nil || *expected == t.startedMoveCount.Load()
	var startedCount uint64
	for index, change := range command.Changes {
		isMove := change.Action == VolumeChange_ADD_REPLICA || change.Action == VolumeChange_BEGIN_STRIPE
		if isMove && !mayStartMoves {
			results[index] = ErrConflict
		} else if results[index] = t.changeVolume(change); isMove && results[index] == nil {
			startedCount++
		}
	}
	// A reader that sees the new count also sees all the moves.
	t.startedMoveCount.Add(startedCount)
	return results
}

func (t transition) changeVolume(change *VolumeChange) error {
	previous, _, err := t.lookUpVolume(change.Volume)
	if err != nil {
		return err
	}
	if change.Epoch != previous.Epoch {
		return ErrConflict
	}
	if err := t.checkChangeDuringRestore(previous, change.Action); err != nil {
		return err
	}
	volume := previous.cloneNextEpoch()
	switch change.Action {
	case VolumeChange_DRAIN:
		volume.State = max(volume.State, Draining)
	case VolumeChange_SEAL:
		if volume.State < Sealing {
			volume.State = Sealing
			t.withdraw(Withdrawal_SEAL, volume.ID, 0)
		}
	case VolumeChange_FINISH_COMPACTION:
		volume.CompactingReplica = 0
	case VolumeChange_RESERVE:
		for index := range volume.Replicas {
			if replica := &volume.Replicas[index]; replica.IsIndex == change.IsIndex {
				replica.ReservedBytes = change.SizeBytes
			}
		}
	case VolumeChange_DROP:
		if volume.State != Sealed {
			return newInvalidError("volume %d cannot be dropped before its seal is final", volume.ID)
		}
		t.withdraw(Withdrawal_DROP, volume.ID, 0)
		t.recordWaivedDrop(volume)
		volume = nil
	case VolumeChange_LIMIT_EXPIRY:
		volume.ExpiryMarks = volume.ExpiryMarks.Limit(max(change.Expiry.GetEndKey(), volume.ExpiryMarks.EndKey()), change.Expiry.GetExpiresAtUnix())
	case VolumeChange_START_COOLING, VolumeChange_REQUEST_ENCODING, VolumeChange_BEGIN_STRIPE, VolumeChange_RETIRE_STRIPE, VolumeChange_REMOVE_STRIPE:
		if err := t.changeEncoding(volume, change); err != nil {
			return err
		}
	case VolumeChange_CLEAR_VOTER:
		volume.clearVoter(change.Replica, change.RetainedKeys)
	case VolumeChange_ACCEPT_LOSS:
		volume.acceptLoss(change.WaivedReplicas)
	default:
		if err := t.changeReplica(volume, change); err != nil {
			return err
		}
	}
	if previous.Import != nil && (change.Action == VolumeChange_ACCEPT_LOSS || volume == nil && t.areAllDisksLost(previous)) {
		t.publishImportLoss(previous, volume, change.IsMapLost)
	} else {
		t.publishVolume(previous, volume)
	}
	return nil
}

// changeReplica applies the actions that name a replica.
func (t transition) changeReplica(volume *Volume, change *VolumeChange) error {
	replica := volume.FindReplica(change.Replica)
	if replica == nil {
		return fmt.Errorf("replica %d of volume %d: %w", change.Replica, volume.ID, ErrUnknownReplica)
	}
	switch change.Action {
	case VolumeChange_ADD_REPLICA:
		if replica.IsLearner() && t.version.Get() < version.Cluster3 || volume.FindSuccessor(replica.ID) != nil {
			return newInvalidError("replica %d of volume %d is already part of a move", replica.ID, volume.ID)
		}
		if change.IsIndex && volume.Stripe == nil {
			return newInvalidError("volume %d has no stripe for an index replica", volume.ID)
		}
		volume.State = max(volume.State, Draining)
		return t.appendReplica(volume, change.Target, ReplicaPlacement{
			KeyFloor: fileid.KeyLimit, Replaces: replica.ID, ReservedBytes: change.SizeBytes, IsIndex: change.IsIndex,
			IsPinned: change.IsPinned && t.version.Get() >= version.Cluster5,
		})
	case VolumeChange_REMOVE_REPLICA:
		if change.KeepsUncommitted && t.version.Get() >= version.Cluster2 {
			t.keepUncommitted(volume)
		}
		if replicaset.IsInitial(replica.ID) && (!change.KeepsUncommitted || replica.IsWaived) && t.version.Get() >= version.Cluster4 {
			volume.ClearedVoters |= 1 << replica.ID
		}
		return t.removeReplica(volume, *replica)
	case VolumeChange_START_COMPACTION:
		volume.CompactingReplica = replica.ID
		volume.CompactionGrant++
	default:
		return t.state.refuseUnknown(fmt.Sprintf("volume action %d", change.Action))
	}
	return nil
}

// removeReplica ends a move: removing the source completes it, and removing the
// target rolls it back. No other replica can be removed, so replicaset.VoterCount remain.
// The successor of a removed target takes over its move.
func (t transition) removeReplica(volume *Volume, replica ReplicaPlacement) error {
	if successor := volume.FindSuccessor(replica.ID); successor != nil {
		if volume.State != Sealed && replica.IsVoter() {
			return newInvalidError("replica %d of volume %d cannot be removed before the seal is final", replica.ID, volume.ID)
		}
		successor.Replaces = replica.Replaces
	} else if replica.IsVoter() {
		return newInvalidError("replica %d of volume %d has no replacement", replica.ID, volume.ID)
	}
	volume.Replicas = slices.DeleteFunc(volume.Replicas, func(other ReplicaPlacement) bool { return other.ID == replica.ID })
	if volume.CompactingReplica == replica.ID {
		volume.CompactingReplica = 0
	}
	t.withdraw(Withdrawal_REMOVE_REPLICA, volume.ID, replica.ID)
	return nil
}
