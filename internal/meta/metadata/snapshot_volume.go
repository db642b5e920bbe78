package metadata

import (
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// volumeEncoder writes the snapshot records of volumes. It reuses its memory, so that
// rewriting every volume starts no garbage collection. The result of an encode method
// is valid until the next call of that method.
type volumeEncoder struct {
	writer replog.RecordWriter
	value  []byte

	volume     VolumeRecord
	ordered    OrderedVolumeRecord
	files      FilesRecord
	tombstones TombstonesRecord
	stripes    [2]StripeRecord
}

type snapshotRecord interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func (e *volumeEncoder) writeChanges(captured capturedVolume) error {
	id := captured.entry.id
	if captured.discarded {
		return errors.Join(e.deleteRecord(volumeRecordKind, id), e.deleteRecord(filesRecordKind, id), e.deleteRecord(tombstonesRecordKind, id))
	}
	if captured.parts&volumePart != 0 {
		if err := e.writeRecord(volumeRecordKind, id, e.encodeVolume(captured.entry, captured.ordered)); err != nil {
			return err
		}
	}
	if captured.parts == volumePart {
		return nil
	}
	return e.writeFileChanges(captured.entry, captured.parts&filesPart != 0)
}

// writeFileChanges keeps the invariant that the FilesRecord and the TombstonesRecord together
// have every tombstone. A tombstone that is added after the unlock is in the next capture.
func (e *volumeEncoder) writeFileChanges(entry *volumeEntry, hasOtherChanges bool) error {
	entry.mutex.Lock()
	recentCount := len(entry.recentTombstones)
	if !hasOtherChanges && recentCount <= maxRecentTombstones {
		e.tombstones.Keys = append(e.tombstones.Keys[:0], entry.recentTombstones...)
		entry.mutex.Unlock()
		return e.writeRecord(tombstonesRecordKind, entry.id, &e.tombstones)
	}
	files := e.encodeFiles(entry)
	entry.recentTombstones = nil
	entry.mutex.Unlock()
	if err := e.writeRecord(filesRecordKind, entry.id, files); err != nil || recentCount == 0 {
		return err
	}
	return e.deleteRecord(tombstonesRecordKind, entry.id)
}

// writeRecord deletes an empty record, so that a missing and an empty one need not be told apart.
func (e *volumeEncoder) writeRecord(kind uint64, id uint32, record snapshotRecord) error {
	size := record.SizeVT()
	if size == 0 {
		return e.deleteRecord(kind, id)
	}
	e.value = slices.Grow(e.value[:0], size)[:size]
	if _, err := record.MarshalToSizedBufferVT(e.value); err != nil {
		return err
	}
	return e.writer.Put(getRecordKey(kind, id), e.value)
}

func (e *volumeEncoder) deleteRecord(kind uint64, id uint32) error {
	return e.writer.Delete(getRecordKey(kind, id))
}

// encodeVolume takes the lock of entry. volume may be nil.
func (e *volumeEncoder) encodeVolume(entry *volumeEntry, volume *Volume) *VolumeRecord {
	e.volume = VolumeRecord{Ordered: e.encodeOrdered(volume), Reports: e.volume.Reports[:0]}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	for index := range entry.replicas {
		if report := &entry.replicas[index].report; report.Version != (Version{}) {
			*appendReused(&e.volume.Reports) = ReportRecord{
				Replica: entry.replicas[index].id, Registration: report.Version.Registration, Sequence: report.Version.Sequence,
				SizeBytes: report.SizeBytes, GarbageBytes: report.GarbageBytes, FileCount: report.FileCount,
				MissingCount: report.MissingCount, Uploading: report.Uploading, FinishedCompactionGrant: report.FinishedCompactionGrant,
				MayHaveUncommitted: report.MayHaveUncommitted, RestartCount: report.RestartCount, CompactionFailed: report.CompactionFailed,
				StripeNumber: report.StripeNumber, StripeGarbageBytes: report.StripeGarbageBytes, ReadsPerHour: report.ReadsPerHour,
			}
		}
	}
	return &e.volume
}

func (e *volumeEncoder) encodeOrdered(volume *Volume) *OrderedVolumeRecord {
	if volume == nil {
		return nil
	}
	e.ordered = OrderedVolumeRecord{
		Epoch: volume.Epoch, State: volume.State, Secret: volume.Secret[:], SizeLimitBytes: volume.SizeLimitBytes,
		NextKey: volume.NextKey, NextReplica: volume.NextReplica,
		CompactingReplica: volume.CompactingReplica, CompactionGrant: volume.CompactionGrant, Import: volume.Import,
		Format: uint32(volume.Format), KeepsUncommitted: volume.KeepsUncommitted, Replicas: e.ordered.Replicas[:0],
		MayLackFiles: volume.MayLackFiles, DisputedKeys: volume.DisputedKeys, UnconfirmedKeys: volume.UnconfirmedKeys,
		Stripe: encodeStripeRecord(&e.stripes[0], volume.Stripe), PendingStripe: encodeStripeRecord(&e.stripes[1], volume.PendingStripe),
		NextStripe: volume.NextStripe, CoolingStartUnix: volume.CoolingStartUnix, IsEncodingRequested: volume.IsEncodingRequested,
		AttemptCount: volume.AttemptCount, AttemptTimeUnix: volume.AttemptTimeUnix,
		IsWaived: volume.IsWaived, MayLackDeletes: volume.MayLackDeletes, UnprovenSinceRecovery: volume.UnprovenSinceRecovery, ClearedVoters: volume.ClearedVoters,
		IncompleteSinceRecovery: volume.IncompleteSinceRecovery,
		Class:                   volume.Class.Encode(), ExpiryMarks: volume.ExpiryMarks, Membership: volume.Membership,
	}
	for _, id := range volume.ListUnclearedVoters() {
		if keys := volume.RetainedKeys[id]; keys != nil {
			e.ordered.RetainedKeys = append(e.ordered.RetainedKeys, &RetainedKeysRecord{Replica: id, Keys: keys})
		}
	}
	for _, replica := range volume.Replicas {
		*appendReused(&e.ordered.Replicas) = ReplicaRecord{
			Id: replica.ID, Server: replica.Server, Disk: replica.Disk,
			KeyFloor: replica.KeyFloor, Replaces: replica.Replaces, ReservedBytes: replica.ReservedBytes, IsWaived: replica.IsWaived, IsIndex: replica.IsIndex,
			IsPinned: replica.IsPinned,
		}
	}
	return &e.ordered
}

// encodeFiles requires the lock of entry.
func (e *volumeEncoder) encodeFiles(entry *volumeEntry) *FilesRecord {
	e.files = FilesRecord{
		Committed: entry.committed.appendTo(e.files.Committed[:0]), Deleted: entry.deleted.appendTo(e.files.Deleted[:0]),
		Held: e.files.Held[:0], PinnedDigests: entry.listPinnedDigests(),
	}
	for index := range entry.replicas {
		if replica := &entry.replicas[index]; replica.complete || len(replica.held.blocks) > 0 {
			held := appendReused(&e.files.Held)
			*held = HeldRecord{Replica: replica.id, Keys: replica.held.appendTo(held.Keys[:0]), Complete: replica.complete}
		}
	}
	return &e.files
}

// appendReused extends records by one element and returns it. It has old contents
// if records was that long before.
func appendReused[T any](records *[]*T) *T {
	position := len(*records)
	*records = slices.Grow(*records, 1)[:position+1]
	if (*records)[position] == nil {
		(*records)[position] = new(T)
	}
	return (*records)[position]
}
