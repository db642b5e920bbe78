package restore

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// readPackedFile returns the content of a file of an import volume, or nil if the backup lacks it.
func (s Source) readPackedFile(ctx context.Context, file uint64) ([]byte, error) {
	id, key := protocol.UnpackFile(file)
	summary := s.Manifest.FindVolume(id)
	if summary == nil {
		return nil, nil
	}
	volume, err := s.Repository.ReadVolume(ctx, summary)
	if err != nil {
		return nil, err
	}
	return s.Repository.ReadFile(ctx, volume, key)
}

// indexMaps returns, by reserved id, an import volume with the last map.
func (s Source) indexMaps() map[uint32]*repository.VolumeSummary {
	parts := map[uint32]*repository.VolumeSummary{}
	for _, summary := range s.Manifest.Volumes {
		if summary.MapVersion > parts[summary.ImportSource].GetMapVersion() {
			parts[summary.ImportSource] = summary
		}
	}
	return parts
}

// readMap returns the entries of the map that part names. part may be nil.
func (s Source) readMap(ctx context.Context, part *repository.VolumeSummary) ([]needlemap.Entry, error) {
	if part == nil {
		return nil, nil
	}
	volume, err := s.Repository.ReadVolume(ctx, part)
	if err != nil {
		return nil, err
	}
	encoded, err := s.readPackedFile(ctx, volume.Description.Import.GetMapFile())
	if encoded == nil || err != nil {
		return nil, err
	}
	entries, _, err := needlemap.Decode(encoded)
	return entries, err
}

func addPackedFile(files names.FileSet, file uint64) {
	volume, key := protocol.UnpackFile(file)
	files.AddFile(fileid.ID{Volume: volume, BaseKey: key})
}

// resolveIDs returns the files that a delete of ids takes. It ignores the ids of volumes that the backup lacks.
func (s Source) resolveIDs(ctx context.Context, ids []fileid.ID) (names.FileSet, error) {
	files, byVolume, needles := names.FileSet{}, map[uint32][]fileid.ID{}, []fileid.Needle(nil)
	for _, id := range ids {
		if s.Manifest.Cluster.GetImportSettings().IsReserved(id.Volume) {
			needles = append(needles, id.Needle())
		} else if s.Manifest.FindVolume(id.Volume) != nil {
			byVolume[id.Volume] = append(byVolume[id.Volume], id)
		}
	}
	for volumeID, ids := range byVolume {
		volume, err := s.Repository.ReadVolume(ctx, s.Manifest.FindVolume(volumeID))
		if err != nil {
			return nil, err
		}
		signer := volume.NewSigner()
		for _, id := range ids {
			if !signer.Verify(id) {
				return nil, rpc.Errorf(rpc.InvalidArgument, "the cluster of the backup has never issued the file id %s; is the list truncated?", id)
			}
			files.AddFile(id)
		}
	}
	chunks, err := s.addNeedles(ctx, files, needles)
	if err == nil {
		_, err = s.addNeedles(ctx, files, chunks)
	}
	return files, err
}

// addNeedles adds the files of imported ids, and returns the ids of their chunks.
func (s Source) addNeedles(ctx context.Context, files names.FileSet, needles []fileid.Needle) (chunks []fileid.Needle, _ error) {
	bySource := map[uint32]map[fileid.Needle]bool{}
	for _, needle := range needles {
		if bySource[needle.Volume] == nil {
			bySource[needle.Volume] = map[fileid.Needle]bool{}
		}
		bySource[needle.Volume][needle] = true
	}
	parts := s.indexMaps()
	for source, isListed := range bySource {
		entries, err := s.readMap(ctx, parts[source])
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if !isListed[fileid.Needle{Volume: source, Key: entry.Key, Cookie: entry.Cookie}] {
				continue
			}
			for _, file := range entry.ListFiles() {
				addPackedFile(files, file)
			}
			list, err := s.readPackedFile(ctx, entry.ChunkList)
			if err != nil {
				return nil, err
			}
			chunks = append(chunks, needlemap.DecodeChunkList(list)...)
		}
	}
	return chunks, nil
}
