package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/proxy"
)

const versionCheckInterval, versionCheckTimeout = time.Second, 200 * time.Millisecond

var (
	errOlderNode      = rpc.Errorf(rpc.Unavailable, "an import may still bring the file, and its delete cannot be recorded while a metadata node runs release 0.2.0: upgrade those nodes")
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
	if volume.state.IsComplete && !s.canRecordAllDeletes(ctx) {
		return 0, 0, err
	}
	// The old cluster may have the file, for the next pass to find. Even a read-only volume can be made writable again.
	return 0, 0, cmp.Or(s.recordDelete(ctx, needle, volume.state), err)
}

// deleteForwarded records the delete whatever the old servers answer, unless the cookie is wrong or cannot be checked.
// They answer 404 for a file that they cannot read, sync no tombstone, and lose some when a volume is decoded.
func (s *Service) deleteForwarded(ctx context.Context, volume *protocol.LookupImportResponse, needle fileid.Needle) (size int64, err error) {
	masters := volume.Settings.OldMasters
	forwarded, err := s.old.ReplaceUncheckedCookie(ctx, masters, needle)
	if err != nil {
		return 0, err
	}
	size, err = s.old.Delete(ctx, masters, forwarded)
	isRefused := errors.Is(err, proxy.ErrRefused)
	if err != nil && !isRefused && !errors.Is(err, proxy.ErrUnanswered) {
		return size, err
	}
	if !isRefused && !volume.State.GetSwitchesEarly() && !s.canRecordAllDeletes(ctx) {
		return size, errOlderNode
	}
	return size, s.recordDelete(ctx, needle, volume.State)
}

// canRecordAllDeletes is false while a metadata node runs release 0.2.0. That sends the whole list for each record,
// until a reply to Sync exceeds its size limit, so it gets only the records that its own release would make.
func (s *Service) canRecordAllDeletes(ctx context.Context) bool {
	if s.metadata.GetClusterVersion() >= version.Cluster3 {
		return true
	}
	s.versionMutex.Lock()
	defer s.versionMutex.Unlock()
	if time.Since(s.versionCheckTime) >= versionCheckInterval {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), versionCheckTimeout)
		defer cancel()
		s.hasOlderNode, s.versionCheckTime = s.metadata.HasMetadataNodeBelow(ctx, version.Cluster3), time.Now()
	}
	return !s.hasOlderNode
}

// recordDelete fails if the volume is switched, and no longer has the map of observed, which may be nil.
func (s *Service) recordDelete(ctx context.Context, needle fileid.Needle, observed *protocol.ImportState) error {
	return s.sendRecord(ctx, needle, observed, false)
}

func (s *Service) sendRecord(ctx context.Context, needle fileid.Needle, observed *protocol.ImportState, restoresRecord bool) error {
	err := s.changeImport(ctx, &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: needle.Volume, NeedleKey: needle.Key, Cookie: needle.Cookie,
		Switches: observed.GetIsSwitched(), MapVersion: observed.GetMapVersion(), RestoresRecord: restoresRecord,
	})
	if rpc.CodeOf(err) == rpc.TooLarge {
		return errTooManyRecords
	} else if err != nil {
		return fmt.Errorf("%w: %s", errNotRecorded, err.Error())
	}
	return nil
}
