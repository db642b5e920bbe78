package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// RestoreState repeats an element of the catalog.Entry.MissedImports of part: its recorded deletes and its map, or its tombstones.
func (s *Service) RestoreState(ctx context.Context, part uint32, missed *protocol.ImportState) error {
	if len(missed.PartTombstones) > 0 && missed.MapVersion == 0 {
		needles, err := s.listDeletedNeedles(ctx, part, missed)
		if err != nil {
			return fmt.Errorf("list the deleted files of part %d, which may need another rebuild of the metadata: %w", part, err)
		}
		return s.repeatDeletes(ctx, needles, false)
	}
	needles := make([]fileid.Needle, len(missed.DeletedKeys))
	for index, key := range missed.DeletedKeys {
		needles[index] = fileid.Needle{Volume: missed.Source, Key: key, Cookie: missed.DeletedCookies[index]}
	}
	// A delete in a switched volume may need the restored map.
	return errors.Join(s.repeatDeletes(ctx, needles, true), s.restoreMap(ctx, part, missed))
}

// listDeletedNeedles translates missed.PartTombstones with missed.MapFile. It returns nothing if that is deleted:
// the importer of a later map has then kept the deletes of clients, and may have added tombstones for replaced files.
func (s *Service) listDeletedNeedles(ctx context.Context, part uint32, missed *protocol.ImportState) (needles []fileid.Needle, err error) {
	volume, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{Source: missed.Source, NeedleKey: new(uint64)})
	switch {
	case err != nil || volume.State.GetMapFile() == missed.MapFile:
		return nil, err
	case volume.MayHaveAbsentParts: // No file is served, and a complete rebuild needs no repeats.
		return nil, importphase.Classify(missed.Source, volume).CheckResumed()
	case volume.Settings.GetIsFinished() && !volume.State.GetIsSwitched():
		return nil, nil
	}
	encoded, err := s.readMissedMap(ctx, newMappedVolume(s.files, volume), missed)
	if errors.Is(err, errMapDeleted) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	entries, _, err := needlemap.Decode(encoded)
	for _, entry := range entries {
		// A delete takes the superseded file first.
		if filePart, key := protocol.UnpackFile(cmp.Or(entry.Superseded, entry.File)); filePart == part && storage.Bitmap(missed.PartTombstones).Contains(key) {
			needles = append(needles, fileid.Needle{Volume: missed.Source, Key: entry.Key, Cookie: entry.Cookie})
		}
	}
	return needles, err
}

// readMissedMap fails with errMapDeleted only for a tombstone or a drop, since a lost part may still return.
func (s *Service) readMissedMap(ctx context.Context, volume *mappedVolume, missed *protocol.ImportState) (encoded []byte, err error) {
	part, _ := protocol.UnpackFile(missed.MapFile)
	if _, isPresent := volume.signers[part]; isPresent {
		encoded, err = volume.readFile(ctx, missed.MapFile)
	} else {
		err = cmp.Or(s.files.RequireDropped(ctx, part), errDeleted)
	}
	if err == nil {
		return encoded, nil
	} else if rpc.CodeOf(err) == rpc.NotFound && strings.HasSuffix(err.Error(), rpc.DeletedMarker) {
		return nil, errMapDeleted
	} else if stored := s.files.ReadStoredMap(missed.Source, missed.MapFile); stored != nil {
		return stored, nil
	}
	return nil, err
}

func (s *Service) repeatDeletes(ctx context.Context, needles []fileid.Needle, wereRecorded bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeleteCount)
	for _, needle := range needles {
		group.Go(func() error { return s.repeatDelete(ctx, needle, wereRecorded) })
	}
	return group.Wait()
}

func (s *Service) repeatDelete(ctx context.Context, needle fileid.Needle, wasRecorded bool) error {
	volume, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{Source: needle.Volume, NeedleKey: &needle.Key, Cookie: needle.Cookie})
	switch {
	case err != nil || volume.IsDeleted:
		return err
	case volume.State == nil && volume.Settings.GetIsFinished() && !volume.MayHaveAbsentParts:
		return nil // No file of the volume is served, and a record would create a part.
	case !volume.State.GetIsSwitched():
		return s.sendRecord(ctx, needle, volume.State)
	}
	_, _, err = s.deleteNeedle(ctx, router{s.lookUpAnyRoute, s.lookUpAnyRoute}, needle)
	// The map may lack the key, or have it with another cookie.
	if code := rpc.CodeOf(err); code == rpc.NotFound || code == rpc.InvalidArgument {
		err = nil
	}
	if err == nil && wasRecorded && volume.Settings.GetIsFinished() {
		return s.sendRecord(ctx, needle, volume.State) // deleteNeedle has recorded nothing.
	}
	return err
}

func (s *Service) restoreMap(ctx context.Context, part uint32, missed *protocol.ImportState) error {
	volume, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{Source: missed.Source})
	if err != nil || missed.MapVersion <= volume.State.GetMapVersion() && missed.ArchiveCount <= volume.State.GetArchiveCount() && !missed.IsSwitchSupersededBy(volume.State) {
		return err
	}
	requests := []*protocol.ChangeImportRequest{{
		Action: protocol.ChangeImportRequest_RESTORE, Source: missed.Source, ArchiveCount: missed.ArchiveCount,
		MapFile: missed.MapFile, MapVersion: missed.MapVersion, Switches: missed.IsSwitched,
	}}
	// After the import is finished, a volume that is not switched has no file to lose.
	if volume.State.AcceptsRestoredMap(requests[0]) && (volume.State.GetIsSwitched() || !volume.Settings.GetIsFinished()) {
		if err := s.checkRestorable(ctx, part, missed, volume.State); err != nil {
			return errors.Join(err, s.restoreMap(ctx, part, &protocol.ImportState{Source: missed.Source, ArchiveCount: missed.ArchiveCount}))
		}
	}
	return s.changeImport(ctx, requests[0])
}

func (s *Service) sendRecord(ctx context.Context, needle fileid.Needle, observed *protocol.ImportState) error {
	return s.changeImport(ctx, &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: needle.Volume, NeedleKey: needle.Key, Cookie: needle.Cookie,
		Switches: observed.GetIsSwitched(), MapVersion: observed.GetMapVersion(), RestoresRecord: true,
	})
}
