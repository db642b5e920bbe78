package repository

import (
	"context"
	"fmt"
	"io"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
)

// Volume is a decoded VolumeRecord.
type Volume struct {
	Description *protocol.VolumeDescription
	Tombstones  bitmap.Bitmap
	MissingKeys bitmap.Bitmap
	Segments    []*StoredSegment
	Deletions   []*Deletion
}

// ReadVolume reads the record of summary.
func (r *Repository) ReadVolume(ctx context.Context, summary *VolumeSummary) (*Volume, error) {
	plaintext, err := r.ReadObject(ctx, summary.Record)
	if err != nil {
		return nil, err
	}
	return decodeVolume(summary, plaintext)
}

func decodeVolume(summary *VolumeSummary, plaintext []byte) (*Volume, error) {
	record := new(VolumeRecord)
	if err := decodeMessage(summary.Record.GetName(), plaintext, record); err != nil {
		return nil, err
	}
	if record.Description.GetId() != summary.Volume || len(record.Description.GetSecret()) != fileid.SecretSize {
		return nil, fmt.Errorf("%w: %s does not describe volume %d", ErrDamaged, summary.Record.GetName(), summary.Volume)
	}
	volume := &Volume{Description: record.Description, Tombstones: record.Tombstones, MissingKeys: record.MissingKeys, Deletions: record.Deletions}
	for _, encoded := range record.Segments {
		segment, err := DecodeSegment(encoded)
		if err != nil {
			return nil, err
		}
		volume.Segments = append(volume.Segments, segment)
	}
	return volume, nil
}

// WriteVolume stores a record. It returns a summary with the fields that follow from the record.
func (r *Repository) WriteVolume(ctx context.Context, generation uint64, volume *Volume) (_ *VolumeSummary, err error) {
	description := volume.Description
	record := &VolumeRecord{Description: description, Tombstones: volume.Tombstones, MissingKeys: volume.MissingKeys, Deletions: volume.Deletions}
	summary := &VolumeSummary{
		Volume: description.Id, Collection: description.Class.GetCollection(),
		ImportSource: description.Import.GetSource(), MapVersion: description.Import.GetMapVersion(), IsArchive: description.Import.GetIsArchive(),
	}
	for _, segment := range volume.Segments {
		record.Segments = append(record.Segments, segment.Encode())
		for file := range segment.Manifest.Records() {
			if !volume.Tombstones.Contains(file.Key) {
				summary.LiveCount, summary.LiveBytes = summary.LiveCount+1, summary.LiveBytes+uint64(file.Length)
			}
		}
	}
	if len(volume.Deletions) > 0 {
		summary.OldestDeletionMs = volume.Deletions[0].TimeMs
	}
	summary.Record, err = r.writeMessage(ctx, NewDataName(generation, description.Id), record)
	if err == nil {
		summary.ObjectDigest = ComputeObjectDigest(volume.listObjects(summary))
	}
	return summary, err
}

// listObjects returns the chunks of all segments, and then the record of summary.
func (v *Volume) listObjects(summary *VolumeSummary) (objects []*ObjectRef) {
	for _, segment := range v.Segments {
		for index := range segment.countChunks() {
			objects = append(objects, segment.describeChunk(index))
		}
	}
	return append(objects, summary.Record)
}

// ListStoredKeys returns the keys of all segments.
func (v *Volume) ListStoredKeys() (keys bitmap.Bitmap) {
	for _, segment := range v.Segments {
		keys.AddAll(segment.Manifest.Keys())
	}
	return keys
}

// ListLiveKeys returns the stored keys that have no tombstone.
func (v *Volume) ListLiveKeys() bitmap.Bitmap { return v.ListStoredKeys().Subtract(v.Tombstones) }

// NewSigner returns the signer of the volume's ids.
func (v *Volume) NewSigner() fileid.Signer {
	return fileid.NewSigner(v.Description.Id, v.Description.Secret)
}

// ReadFile returns the content of one stored file, or nil if the volume lacks key.
func (r *Repository) ReadFile(ctx context.Context, volume *Volume, key uint32) (content []byte, err error) {
	keys := bitmap.New([]uint32{key})
	for _, segment := range volume.Segments {
		err := r.VisitFiles(ctx, segment, keys, func(file File) (err error) {
			content, err = io.ReadAll(image.NewContentReader(file.Content, file.Header))
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return content, nil
}
