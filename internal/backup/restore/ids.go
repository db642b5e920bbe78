package restore

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// importVolumes is a result of repository.GroupImportVolumes.
type importVolumes = map[uint32][]*repository.VolumeSummary

// readMap returns the state of the reserved volume with the import volumes parts, and the entries of its map. Either may be nil.
func (s Source) readMap(ctx context.Context, parts []*repository.VolumeSummary) (*protocol.ImportState, []needlemap.Entry, error) {
	state, err := s.Repository.ReadImportState(ctx, parts)
	if err != nil {
		return nil, nil, err
	}
	entries, _, err := s.Repository.ReadMap(ctx, s.Manifest, state)
	return state, entries, err
}

func addPackedFile(files names.FileSet, file uint64) {
	volume, key := protocol.UnpackFile(file)
	files.AddFile(fileid.ID{Volume: volume, BaseKey: key})
}

// resolvedIDs is what a delete of some ids takes.
type resolvedIDs struct {
	files names.FileSet
	// needles are the imported ids that SeaweedFS or a later import may still supply, so that only a record deletes them.
	needles []fileid.Needle
	// damage has, by VolumeSummary.GetRangeID, why the files of some ids are not known.
	damage map[uint32]error
}

// recordDamage returns err unless repository.IsObjectFailure holds.
func (r *resolvedIDs) recordDamage(volume uint32, err error) error {
	if repository.IsObjectFailure(err) {
		r.damage[volume] = err
		return nil
	}
	return err
}

func newUnissuedIDError(id string) error {
	return rpc.Errorf(rpc.InvalidArgument, "the cluster of the backup has never issued the file id %s; is the list truncated?", id)
}

// resolveIDs ignores the ids of volumes that the backup lacks, unless they are reserved for imports.
// includesChunks adds the files from which the imported ones were joined.
func (s Source) resolveIDs(ctx context.Context, parts importVolumes, ids []fileid.ID, includesChunks bool) (*resolvedIDs, error) {
	resolved := &resolvedIDs{files: names.FileSet{}, damage: map[uint32]error{}}
	byVolume, needles := map[uint32][]fileid.ID{}, []fileid.Needle(nil)
	for _, id := range ids {
		if s.Manifest.Cluster.GetImportSettings().IsReserved(id.Volume) {
			needles = append(needles, id.Needle())
		} else if s.Manifest.FindVolume(id.Volume) != nil {
			byVolume[id.Volume] = append(byVolume[id.Volume], id)
		}
	}
	for volumeID, ids := range byVolume {
		if err := resolved.recordDamage(volumeID, s.addFiles(ctx, resolved, volumeID, ids)); err != nil {
			return nil, err
		}
	}
	chunks, err := s.addNeedles(ctx, resolved, parts, needles)
	if err == nil && includesChunks {
		_, err = s.addNeedles(ctx, resolved, parts, chunks)
	}
	return resolved, err
}

func (s Source) addFiles(ctx context.Context, resolved *resolvedIDs, volumeID uint32, ids []fileid.ID) error {
	volume, err := s.Repository.ReadVolume(ctx, s.Manifest.FindVolume(volumeID))
	if err != nil {
		return err
	}
	signer := volume.NewSigner()
	for _, id := range ids {
		if !signer.Verify(id) {
			return newUnissuedIDError(id.String())
		}
		resolved.files.AddFile(id)
	}
	return nil
}

// addNeedles adds the files of imported ids, and returns the ids of their chunks.
func (s Source) addNeedles(ctx context.Context, resolved *resolvedIDs, parts importVolumes, needles []fileid.Needle) (chunks []fileid.Needle, _ error) {
	bySource := map[uint32][]fileid.Needle{}
	for _, needle := range needles {
		bySource[needle.Volume] = append(bySource[needle.Volume], needle)
	}
	for source, needles := range bySource {
		sourceChunks, isFinal, err := s.addMappedNeedles(ctx, resolved, parts[source], needles)
		if err := resolved.recordDamage(source, err); err != nil {
			return nil, err
		}
		chunks = append(chunks, sourceChunks...)
		for _, needle := range needles {
			if !isFinal[needle] && !s.Manifest.Cluster.GetImportSettings().GetIsFinished() {
				resolved.needles = append(resolved.needles, needle)
			}
		}
	}
	return chunks, nil
}

// addMappedNeedles is addNeedles for one reserved volume. isFinal has the needles that the tombstones of their files delete for good.
func (s Source) addMappedNeedles(
	ctx context.Context, resolved *resolvedIDs, parts []*repository.VolumeSummary, needles []fileid.Needle,
) (chunks []fileid.Needle, isFinal map[fileid.Needle]bool, _ error) {
	state, entries, err := s.readMap(ctx, parts)
	if len(entries) == 0 || err != nil {
		return nil, nil, err
	}
	byKey := map[uint64][]needlemap.Entry{}
	for _, needle := range needles {
		byKey[needle.Key] = nil
	}
	for _, entry := range entries {
		if _, isListed := byKey[entry.Key]; isListed {
			byKey[entry.Key] = append(byKey[entry.Key], entry)
		}
	}
	isFinal = map[fileid.Needle]bool{}
	isUnmapped := map[fileid.Needle]bool{}
	for _, needle := range needles {
		candidates := byKey[needle.Key]
		index := slices.IndexFunc(candidates, func(entry needlemap.Entry) bool { return entry.Cookie == needle.Cookie })
		// An entry without a file refutes no cookie: a pass has none for a key that SeaweedFS had already deleted.
		if index < 0 && !slices.ContainsFunc(candidates, func(entry needlemap.Entry) bool { return entry.File != 0 }) {
			isUnmapped[needle] = true
			continue
		} else if index < 0 {
			return nil, nil, newUnissuedIDError(needle.String())
		}
		for _, file := range candidates[index].ListFiles() {
			addPackedFile(resolved.files, file)
		}
		list, err := s.Repository.ReadPackedFile(ctx, s.Manifest, candidates[index].ChunkList)
		if err != nil {
			return nil, nil, err
		}
		chunks, isFinal[needle] = append(chunks, needlemap.DecodeChunkList(list)...), state.IsSwitched
	}
	return chunks, isFinal, checkTruncation(state.Source, entries, isUnmapped)
}

// checkTruncation fails if a needle of isUnmapped is the id of one of entries without its last hex digits.
// Any other needle that the map lacks may have been deleted before its import, or saved after it.
func checkTruncation(source uint32, entries []needlemap.Entry, isUnmapped map[fileid.Needle]bool) error {
	const bitsPerDigit, cookieBits = 4, 32
	if len(isUnmapped) == 0 {
		return nil
	}
	for _, entry := range entries {
		for prefix := (fileid.Needle{Volume: source, Key: entry.Key, Cookie: entry.Cookie}); prefix.Key != 0; {
			prefix.Key, prefix.Cookie = prefix.Key>>bitsPerDigit, uint32(prefix.Key)<<(cookieBits-bitsPerDigit)|prefix.Cookie>>bitsPerDigit
			if isUnmapped[prefix] {
				return newUnissuedIDError(prefix.String())
			}
		}
	}
	return nil
}

// readRecordedDeletes returns the needles of a reserved volume that were deleted before their cutover or their import.
func (s Source) readRecordedDeletes(ctx context.Context, source uint32) (map[fileid.Needle]bool, error) {
	isRecorded := map[fileid.Needle]bool{}
	for _, summary := range s.Manifest.Volumes {
		if summary.ImportSource != source {
			continue
		}
		volume, err := s.Repository.ReadVolume(ctx, summary)
		if err != nil {
			return nil, err
		}
		state := volume.Description.Import
		for index, key := range state.GetDeletedKeys() {
			isRecorded[fileid.Needle{Volume: source, Key: key, Cookie: state.DeletedCookies[index]}] = true
		}
	}
	return isRecorded, nil
}
