package imported

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/oldcluster"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/session"
	"github.com/mosaic-lens/smalti/internal/version"
)

var (
	errNotRecorded    = rpc.Errorf(rpc.Unavailable, "the old cluster may still have the file, and the delete could not be recorded")
	errTooManyRecords = rpc.Errorf(rpc.Unavailable, `an import may still bring the file, and no more deletes can be recorded for its volume: `+
		`cluster version 2 has a limit, which "smalti admin finalize" removes`)
)

// Delete is blobapi.Backend.DeleteFile. Applications take NotFound for success, so no import may undo that either.
func (s *Service) Delete(ctx context.Context, needle fileid.Needle) (size int64, err error) {
	size, chunks, err := s.deleteNeedle(ctx, s.getLocalRouter(), needle)
	if err != nil || chunks.file == 0 {
		return size, err
	}
	return size, s.deleteChunks(ctx, chunks)
}

// deleteNeedle counts an attempt only if the volume has the same route afterwards. Otherwise an importer may
// have read the old replicas, or the tombstones, before the attempt changed them.
func (s *Service) deleteNeedle(ctx context.Context, routes router, needle fileid.Needle) (size int64, chunks chunkList, err error) {
	err = routes.followRoute(ctx, needle, func(r route) (isFinal bool, err error) {
		if r.isDeleted {
			// The request that recorded it may have failed before the catalogs had the record.
			err = s.recordDelete(ctx, needle, r.getState())
			return err == nil, err
		}
		var deletedSize int64
		if chunks.volume = r.switched; r.switched != nil {
			deletedSize, chunks.file, err = s.deleteSwitched(ctx, r.switched, needle)
			isFinal = err != nil && !mayBeOutdated(err) && !errors.Is(err, errNotRecorded)
		} else {
			deletedSize, err = s.deleteForwarded(ctx, r.forwarded, needle)
		}
		size = max(size, deletedSize)
		return isFinal, err
	})
	if errors.Is(err, errAwaitsImport) {
		err = rpc.Errorf(rpc.Unavailable, `an import of volume %d would undo the delete: import it, or run "smalti admin forward" or "smalti admin finish-import"`, needle.Volume)
	}
	return size, chunks, err
}

func (s *Service) deleteSwitched(ctx context.Context, volume *switchedVolume, needle fileid.Needle) (size int64, chunkList uint64, err error) {
	size, hasFile, chunkList, err := volume.delete(ctx, needle)
	if hasFile || err != nil && !errors.Is(err, errNotInMap) {
		return size, chunkList, err
	}
	if isRecorded, versionErr := s.needsRecord(ctx, !volume.state.IsComplete); !isRecorded {
		return 0, 0, cmp.Or(versionErr, err)
	}
	// The old cluster may have the file, for the next pass to find. Even a read-only volume can be made writable again.
	return 0, 0, cmp.Or(s.recordDelete(ctx, needle, volume.state), err)
}

// deleteForwarded records the delete whatever the old servers answer, unless the cookie is wrong or needsRecord is false.
// They answer 404 for a file that they cannot read, sync no tombstone, and lose some when a volume is decoded.
func (s *Service) deleteForwarded(ctx context.Context, volume *protocol.LookupImportResponse, needle fileid.Needle) (size int64, err error) {
	masters := volume.Settings.OldMasters
	forwarded, err := s.old.ReplaceUncheckedCookie(ctx, masters, needle)
	if err != nil {
		return 0, err
	}
	size, err = s.old.Delete(ctx, masters, forwarded)
	isRefused := errors.Is(err, oldcluster.ErrRefused)
	if err != nil && !isRefused && !errors.Is(err, oldcluster.ErrUnanswered) {
		return size, err
	}
	if isRecorded, versionErr := s.needsRecord(ctx, isRefused || err == nil && volume.State.GetSwitchesEarly()); !isRecorded {
		return size, cmp.Or(versionErr, err)
	}
	return size, s.recordDelete(ctx, needle, volume.State)
}

// needsRecord is true from cluster version 3 on, and otherwise isNeededAtVersion2. Version 2 has room for few records,
// and a metadata node of release 0.2.0 sends the whole list for each, until a reply to Sync exceeds its size limit.
func (s *Service) needsRecord(ctx context.Context, isNeededAtVersion2 bool) (bool, error) {
	if isNeededAtVersion2 || s.metadata.GetClusterVersion() >= version.Cluster3 {
		return true, nil
	}
	_, err := s.files.WaitForBarrier(ctx) // Its Sync call reports the cluster version.
	return s.metadata.GetClusterVersion() >= version.Cluster3, err
}

// recordDelete fails if the volume is switched, and no longer has the map of observed, which may be nil.
func (s *Service) recordDelete(ctx context.Context, needle fileid.Needle, observed *protocol.ImportState) error {
	ctx, cancel := context.WithTimeout(ctx, session.RequestTimeout)
	defer cancel()
	_, err := s.metadata.ChangeImport(ctx, &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: needle.Volume, NeedleKey: needle.Key, Cookie: needle.Cookie,
		Switches: observed.GetIsSwitched(), MapVersion: observed.GetMapVersion(),
	})
	if rpc.CodeOf(err) == rpc.TooLarge {
		return errTooManyRecords
	} else if err != nil {
		return fmt.Errorf("%w: %s", errNotRecorded, err.Error())
	}
	return nil
}
