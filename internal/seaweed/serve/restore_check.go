package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

var (
	errLeaseHeld     = errors.New("a map that a rebuild missed is not restored while an importer has the lease")
	errMapHasGarbage = errors.New("a later importer may have deleted files of a map that a rebuild missed: import the volume again")
)

// checkRestorable fails if the map of missed, which is from the catalog of part, must not replace current.
// An importer of release 0.2.0 starts by deleting the files that current lacks, and that map would take them for deletes of clients.
func (s *Service) checkRestorable(ctx context.Context, part uint32, missed, current *protocol.ImportState) error {
	// The importer of a switched volume must be stopped, since its superseded files may be garbage of the missed pass.
	if current.GetSession() != 0 && !current.IsSwitched && !s.leases.IsAbandoned(current) {
		return fmt.Errorf("%w: %s", errLeaseHeld, current.Owner)
	}
	if revision, _ := s.refusedMaps.Load(missed.MapFile); revision == current.GetRevision() {
		return errMapHasGarbage
	}
	if err := s.checkMissedFiles(ctx, part, missed); err != nil {
		if errors.Is(err, errMapHasGarbage) {
			s.refusedMaps.Store(missed.MapFile, current.GetRevision())
		}
		return err
	}
	// RESTORE has no precondition, and an importer may have started during the read of the map.
	later, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{Source: missed.Source})
	if err == nil && later.State.GetSession() != current.GetSession() {
		return errLeaseHeld
	}
	return err
}

// checkMissedFiles fails with errMapHasGarbage if a file that only the missed map has is deleted, and no known delete of a client explains it.
func (s *Service) checkMissedFiles(ctx context.Context, part uint32, missed *protocol.ImportState) error {
	volume, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{Source: missed.Source, IncludesBitmaps: true})
	if err != nil {
		return err
	}
	var lastServedFile uint64 // Clients can delete the files of a switched map, which precede it.
	if volume.State.GetIsSwitched() {
		lastServedFile = volume.State.MapFile
	}
	isUnexplained := map[uint64]bool{}
	for _, listed := range volume.Parts {
		for key := range storage.Bitmap(listed.Deleted).Keys() {
			if file := protocol.PackFile(listed.Volume, key); file > lastServedFile && (listed.Volume != part || !storage.Bitmap(missed.PartTombstones).Contains(key)) {
				isUnexplained[file] = true
			}
		}
	}
	encoded, err := s.readMissedMap(ctx, newMappedVolume(s.files, volume), missed)
	if err != nil && len(isUnexplained) == 0 && (!errors.Is(err, protocol.ErrPartLost) || volume.State.GetIsSwitched()) {
		return nil // The volume then gets 503 until a rebuild has the map.
	} else if err != nil {
		return fmt.Errorf("read a map that a rebuild missed: %w", err)
	}
	isRecorded := map[[2]uint64]bool{}
	for index, key := range volume.State.GetDeletedKeys() {
		isRecorded[[2]uint64{key, uint64(volume.State.DeletedCookies[index])}] = true
	}
	entries, _, err := needlemap.Decode(encoded)
	for _, entry := range entries {
		// A delete of a client takes the superseded file first.
		guardPart, guardKey := protocol.UnpackFile(cmp.Or(entry.Superseded, entry.File))
		isDeleted := slices.ContainsFunc(volume.Parts, func(listed *protocol.ImportPart) bool {
			return listed.Volume == guardPart && storage.Bitmap(listed.Deleted).Contains(guardKey)
		})
		if (isUnexplained[cmp.Or(entry.Superseded, entry.File)] || isUnexplained[entry.File] && !isDeleted) && !isRecorded[[2]uint64{entry.Key, uint64(entry.Cookie)}] {
			return errMapHasGarbage
		}
	}
	return err
}
