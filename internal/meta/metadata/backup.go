package metadata

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// maxTargetCount bounds the hashes that the log lists, for an operator who uses a new target for each backup. Each target has two.
const maxTargetCount = 2 * 1024

func (x *RecordBackup) wrap() isCommand_Kind { return &Command_RecordBackup{x} }

// GetBackupRecord returns nil unless a backup has begun, or a waiver has dropped a volume. A rebuild keeps only the ceiling. The caller must not modify the result.
func (s *State) GetBackupRecord() *protocol.BackupRecord { return s.current.Load().backup.Load() }

// GetPublishedCeiling returns history.Position.VolumeCeiling. Release 0.4.0 stores that field without reading it, so it needs no cluster version.
func (s *State) GetPublishedCeiling() uint32 { return s.GetBackupRecord().GetVolumeCeiling() }

func (t transition) recordBackup(record *protocol.BackupRecord) error {
	if err := t.state.CheckFinalized(); err != nil {
		return err
	}
	previous := t.backup.Load()
	next := &protocol.BackupRecord{
		VolumeCeiling: max(previous.GetVolumeCeiling(), record.GetVolumeCeiling()), StartTimeUnix: max(previous.GetStartTimeUnix(), record.GetStartTimeUnix()),
	}
	if previous.GetVolumeCeiling() == 0 && next.VolumeCeiling < t.nextVolume.Load()-1 {
		return newInvalidError("the ceiling %d is below the volume id %d", next.VolumeCeiling, t.nextVolume.Load()-1)
	}
	if t.version.Get() >= version.Cluster5 {
		next.WaivedVolumes = previous.GetWaivedVolumes()
		next.HasUnlistedTargets = previous.MayLackTargets() || record.MayLackTargets()
		others := slices.DeleteFunc(slices.Clone(previous.GetTargetHashes()), func(hash uint64) bool { return slices.Contains(record.GetTargetHashes(), hash) })
		hashes := append(others, record.GetTargetHashes()...)
		next.TargetHashes = hashes[max(len(hashes)-maxTargetCount, 0):]
	}
	t.backup.Store(next)
	return nil
}

// recordWaivedDrop lets a backup tell the drop of volume from the delete of all its files. It precedes the drop's publication.
func (t transition) recordWaivedDrop(volume *Volume) {
	if t.version.Get() >= version.Cluster5 && t.areAllDisksLost(volume) {
		next := proto.CloneOf(cmp.Or(t.backup.Load(), new(protocol.BackupRecord))) // A rebuilt log has backups that it does not know.
		next.WaivedVolumes = append(next.WaivedVolumes, volume.ID)
		t.backup.Store(next)
	}
}

// ListIncompleteVolumes returns protocol.ClusterDescription.IncompleteVolumes.
func (s *State) ListIncompleteVolumes() (ids []uint32) {
	for id, entry := range s.current.Load().volumes.all() {
		if volume := entry.ordered.Load(); volume != nil && volume.MayLackFiles && protocol.IsBackedUp(volume.Class.Collection) {
			ids = append(ids, id)
		}
	}
	return ids
}

// CheckNextVolumeID returns an error if the ceiling permits no further volume, as when rebuilds have skipped the remaining ids.
func (s *State) CheckNextVolumeID() error { return s.current.Load().checkCeiling(s.NextVolumeID()) }

// checkCeiling keeps the cluster from using a volume id that a cluster restored from its backup may use too.
func (c *contents) checkCeiling(id uint32) error {
	if ceiling := c.backup.Load().GetVolumeCeiling(); ceiling != 0 && id > ceiling {
		return newInvalidError(`volume id %d is above the ceiling %d of the cluster's backups; "smalti backup" raises it once few ids remain, or prints how to`, id, ceiling)
	}
	return nil
}

// ListSkippedVolumes returns protocol.ClusterDescription.SkippedVolumes.
func (s *State) ListSkippedVolumes() (skipped []*protocol.VolumeIDRange) {
	for _, ids := range s.current.Load().listUnknownVolumes() {
		skipped = append(skipped, &protocol.VolumeIDRange{First: ids.First, Last: ids.Last})
	}
	return skipped
}

// Describe returns the part of v that outlasts a restore.
func (v *Volume) Describe() *protocol.VolumeDescription {
	description := &protocol.VolumeDescription{Id: v.ID, Secret: v.Secret[:], Class: v.Class.Encode(), ExpiryMarks: v.ExpiryMarks}
	if v.Import != nil {
		state := v.Import.CloneWithoutDeletes()
		state.Session, state.Owner, state.RenewalCount = 0, "", 0
		state.IsArchive, state.DeletedKeys, state.DeletedCookies = v.Import.IsArchive, v.Import.DeletedKeys, v.Import.DeletedCookies
		description.Import = state
	}
	return description
}

// ComputeVolumeDigest returns a hash of the description, the committed keys and the tombstones of volume. It is never 0.
func (s *State) ComputeVolumeDigest(volume *Volume) uint64 {
	digest := xxh3.Hash(mustMarshal(volume.Describe()))
	if entry := s.current.Load().volumes.get(volume.ID); entry != nil {
		entry.mutex.Lock()
		defer entry.mutex.Unlock()
		digest = entry.deleted.computeHash(^entry.committed.computeHash(digest))
	}
	return max(digest, 1)
}

func (b *bitmap) computeHash(seed uint64) uint64 {
	var buffer [4 + 8*wordsPerBlock]byte
	for position := range b.blocks {
		encoded := binary.LittleEndian.AppendUint32(buffer[:0], b.blocks[position].index)
		for _, word := range &b.blocks[position].words {
			encoded = binary.LittleEndian.AppendUint64(encoded, word)
		}
		seed = xxh3.HashSeed(encoded, seed)
	}
	return seed
}
