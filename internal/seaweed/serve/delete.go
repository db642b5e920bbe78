package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/proxy"
)

var errNotRecorded = rpc.Errorf(rpc.Unavailable, "an import may still bring the file, and its delete could not be recorded")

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
		var deletedSize int64
		chunks = chunkList{volume: r.mapped}
		switch action, refusal := r.Decide(importphase.Delete); {
		case action == importphase.Refuse:
			return true, refusal
		case action == importphase.UseMap:
			deletedSize, chunks.file, err = s.deleteMapped(ctx, r, needle)
			// Any other failure may stem from a change of the phase, in which the delete is recorded.
			isFinal = err != nil && rpc.CodeOf(err) != rpc.Unavailable && !errors.Is(err, errNotInMap)
		case action == importphase.Forward && !r.isDeleted:
			deletedSize, err = s.deleteForwarded(ctx, r.oldMasters, needle)
		case action == importphase.RecordAndRefuse:
			if err := s.recordDelete(ctx, r, needle); errors.Is(err, errNotRecorded) {
				return true, fmt.Errorf("%w; %w", err, refusal)
			}
			return true, fmt.Errorf("%s %w", protocol.RecordedMarker, refusal)
		default:
			// With r.isDeleted, the request that recorded it may have failed before the catalogs had the record.
			err = s.recordDelete(ctx, r, needle)
		}
		size = max(size, deletedSize)
		return isFinal, err
	})
	return size, chunks, err
}

func (s *Service) deleteMapped(ctx context.Context, r route, needle fileid.Needle) (size int64, chunkList uint64, err error) {
	size, hasFile, chunkList, err := r.mapped.delete(ctx, needle)
	switch code := rpc.CodeOf(err); {
	case r.isDeleted && (err == nil || code == rpc.NotFound || code == rpc.InvalidArgument):
		return 0, chunkList, s.recordDelete(ctx, r, needle)
	case hasFile || err != nil && !errors.Is(err, errNotInMap):
		return size, chunkList, err
	}
	// The old cluster may have the file, for the next pass to find. Even a read-only volume can be made writable again.
	return 0, chunkList, cmp.Or(s.recordDelete(ctx, r, needle), err)
}

// deleteForwarded records the delete whatever the old servers answer, unless the cookie is wrong or cannot be checked.
// They answer 404 for a file that they cannot read, sync no tombstone, and lose some when a volume is decoded.
func (s *Service) deleteForwarded(ctx context.Context, masters []string, needle fileid.Needle) (size int64, err error) {
	forwarded, err := s.old.ReplaceUncheckedCookie(ctx, masters, needle)
	if err != nil {
		return 0, err
	}
	size, err = s.old.Delete(ctx, masters, forwarded)
	if err != nil && !errors.Is(err, proxy.ErrRefused) && !errors.Is(err, proxy.ErrUnanswered) {
		return size, err
	}
	return size, s.recordDelete(ctx, route{}, needle)
}

// recordDelete fails if the volume has had its cutover or another map since observed, unless that was suspended.
func (s *Service) recordDelete(ctx context.Context, observed route, needle fileid.Needle) error {
	request := &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: needle.Volume, NeedleKey: needle.Key, Cookie: needle.Cookie,
		BypassesMap: observed.CheckResumed() != nil,
	}
	if observed.mapped != nil {
		request.Switches, request.MapVersion = true, observed.mapped.state.MapVersion
	}
	switch err := s.changeImport(ctx, request); {
	case err == nil:
		return nil
	case strings.Contains(err.Error(), protocol.RecordedMarker):
		return rpc.Errorf(rpc.Unavailable, "%v", err)
	default:
		return fmt.Errorf("%w: %s", errNotRecorded, err.Error())
	}
}
