package repository

import (
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// isAbsent reports whether the cluster had none of the volume's files, so that its record may keep the description of an earlier backup.
func (s *VolumeSummary) isAbsent() bool {
	return s.IsDropped || s.MissingCount > 0 && s.MissingCount == s.LiveCount
}

// GroupImportVolumes returns the import volumes among summaries by their reserved id. It omits the archives.
func GroupImportVolumes(summaries []*VolumeSummary) map[uint32][]*VolumeSummary {
	parts := map[uint32][]*VolumeSummary{}
	for _, summary := range summaries {
		if summary.ImportSource != 0 && !summary.IsArchive {
			parts[summary.ImportSource] = append(parts[summary.ImportSource], summary)
		}
	}
	return parts
}

// ReadImportState returns the state of the reserved volume with the import volumes parts, or nil if there is none.
// That is the state of the parts that the cluster still had, since an import after a loss counts its maps and revisions from the start.
func (r *Repository) ReadImportState(ctx context.Context, parts []*VolumeSummary) (*protocol.ImportState, error) {
	var present, absent []*VolumeSummary
	for _, part := range parts {
		if part.isAbsent() {
			absent = append(absent, part)
		} else {
			present = append(present, part)
		}
	}
	current, err := r.readNewestState(ctx, present, (*protocol.ImportState).GetRevision)
	if err != nil || current.GetMapFile() != 0 || len(absent) == 0 {
		return current, err
	}
	// Each map gets a higher volume id or key than the previous one, also after a loss.
	lost, err := r.readNewestState(ctx, absent, (*protocol.ImportState).GetMapFile)
	if err != nil || current == nil {
		return lost, err
	}
	// Only the map of a lost cutover names the files that the backup has kept. A pass may have deleted those in an older part.
	mapVolume, _ := protocol.UnpackFile(lost.MapFile)
	if !lost.IsSwitched || lost.MapFile == 0 || slices.ContainsFunc(present, func(part *VolumeSummary) bool { return part.Volume <= mapVolume }) {
		return current, nil
	}
	lost.ArchiveCount = current.ArchiveCount
	lost.DeletedKeys, lost.DeletedCookies = append(lost.DeletedKeys, current.DeletedKeys...), append(lost.DeletedCookies, current.DeletedCookies...)
	return lost, nil
}

// readNewestState returns the state with the highest getOrder. It fails with ErrDamaged only if the records of all parts are damaged.
func (r *Repository) readNewestState(
	ctx context.Context, parts []*VolumeSummary, getOrder func(*protocol.ImportState) uint64,
) (newest *protocol.ImportState, damage error) {
	for _, part := range parts {
		volume, err := r.ReadVolume(ctx, part)
		if errors.Is(err, ErrDamaged) {
			damage = err
			continue
		} else if err != nil {
			return nil, err
		}
		if state := volume.Description.Import; newest == nil || getOrder(state) > getOrder(newest) {
			newest = state
		}
	}
	if newest == nil {
		return nil, damage
	}
	return newest, nil
}

// ReadPackedFile returns the content of a file of an import volume, or nil if the backup of manifest lacks it.
func (r *Repository) ReadPackedFile(ctx context.Context, manifest *Manifest, file uint64) ([]byte, error) {
	id, key := protocol.UnpackFile(file)
	summary := manifest.FindVolume(id)
	if summary == nil {
		return nil, nil
	}
	volume, err := r.ReadVolume(ctx, summary)
	if err != nil {
		return nil, err
	}
	return r.ReadFile(ctx, volume, key)
}

// ReadMap returns the entries of the map of state. isFound is false if state is nil or has no map, or if the backup of manifest lacks it.
func (r *Repository) ReadMap(ctx context.Context, manifest *Manifest, state *protocol.ImportState) (entries []needlemap.Entry, isFound bool, _ error) {
	encoded, err := r.ReadPackedFile(ctx, manifest, state.GetMapFile())
	if encoded == nil || err != nil {
		return nil, false, err
	}
	entries, _, err = needlemap.Decode(encoded)
	return entries, true, err
}
