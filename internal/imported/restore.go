package imported

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/session"
)

// RestoreState repeats the recorded deletes and the map of a state that a recovery missed.
func (s *Service) RestoreState(ctx context.Context, missed *protocol.ImportState) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeleteCount)
	for index, key := range missed.DeletedKeys {
		group.Go(func() error {
			return s.repeatDelete(groupCtx, fileid.Needle{Volume: missed.Source, Key: key, Cookie: missed.DeletedCookies[index]})
		})
	}
	// A delete in a switched volume may need the restored map.
	return errors.Join(group.Wait(), s.restoreMap(ctx, missed))
}

func (s *Service) repeatDelete(ctx context.Context, needle fileid.Needle) error {
	lookupCtx, cancel := context.WithTimeout(ctx, session.RequestTimeout)
	defer cancel()
	volume, err := s.metadata.LookupImport(lookupCtx, &protocol.LookupImportRequest{Source: needle.Volume, NeedleKey: &needle.Key, Cookie: needle.Cookie})
	switch {
	case err != nil || volume.IsDeleted:
		return err
	case !volume.State.GetIsSwitched():
		return s.sendRecord(ctx, needle, volume.State, true)
	}
	_, _, err = s.deleteNeedle(ctx, router{s.lookUpAnyRoute, s.lookUpAnyRoute}, needle)
	// The map may lack the key, or have it with another cookie.
	if code := rpc.CodeOf(err); code == rpc.NotFound || code == rpc.InvalidArgument {
		err = nil
	}
	if err == nil && volume.Settings.GetIsFinished() {
		return s.sendRecord(ctx, needle, volume.State, true) // deleteNeedle has recorded nothing.
	}
	return err
}

func (s *Service) restoreMap(ctx context.Context, missed *protocol.ImportState) error {
	ctx, cancel := context.WithTimeout(ctx, session.RequestTimeout)
	defer cancel()
	volume, err := s.metadata.LookupImport(ctx, &protocol.LookupImportRequest{Source: missed.Source})
	if err != nil || missed.MapVersion <= volume.State.GetMapVersion() && missed.ArchiveCount <= volume.State.GetArchiveCount() && !missed.IsSwitchSupersededBy(volume.State) {
		return err
	}
	_, err = s.metadata.ChangeImport(ctx, &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_RESTORE, Source: missed.Source, ArchiveCount: missed.ArchiveCount,
		MapFile: missed.MapFile, MapVersion: missed.MapVersion, Switches: missed.IsSwitched, Completes: missed.IsComplete,
	})
	return err
}
