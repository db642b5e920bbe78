package volumeserver

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// This file decides who may read the files of a collection, and how their replies are cached.

// readAccess is what the caller of a read has presented.
type readAccess struct {
	token string
	// reservedCollection is set only for a caller with the privilege of a client.
	reservedCollection string
	// needsNoToken is set for the conditions of an authorized delete, which return no content.
	needsNoToken bool
	isScan       bool
}

func (s *Server) getHTTPAccess(r *http.Request) (readAccess, error) {
	access := readAccess{
		token: httpapi.GetReadToken(r), reservedCollection: r.Header.Get(protocol.ReservedCollectionHeader),
		needsNoToken: r.Method == http.MethodDelete, isScan: r.Header.Get(protocol.ScanHeader) == "true",
	}
	if isNode := r.TLS != nil && len(r.TLS.VerifiedChains) > 0; access.reservedCollection == "" || isNode {
		return access, nil
	}
	return access, s.auth.Authorize(r, auth.ScopeAPI)
}

func getFrameAccess(ctx context.Context, request *protocol.GetRequest) (readAccess, error) {
	access := readAccess{token: request.ReadToken, reservedCollection: request.Id.GetReservedCollection(), isScan: request.IsScan}
	if access.reservedCollection == "" {
		return access, nil
	}
	caller, err := rpc.IdentifyCaller(ctx)
	if err == nil && caller.Role < rpc.RoleClient {
		err = rpc.Errorf(rpc.PermissionDenied, "a reserved collection needs the role %s; the connection has the role %s", rpc.RoleClient, caller.Role)
		return access, cmp.Or(rpc.GetRefusal(ctx), err) // Another replica may accept a token that this server refuses.
	}
	return access, err
}

// checkReservedCollection keeps the files of a reserved collection from all callers but those that name it, and those from all other files.
func checkReservedCollection(id fileid.ID, actualName, statedName string) error {
	switch {
	case statedName == "" && collection.IsReserved(actualName):
		return rpc.Errorf(rpc.PermissionDenied, "file %v is in the reserved collection %q, and is reachable only through the API that stored it", id, actualName)
	case statedName != "" && (statedName != actualName || !collection.IsReserved(statedName)):
		return rpc.Errorf(rpc.PermissionDenied, "file %v is not in a reserved collection named %.64q", id, statedName)
	}
	return nil
}

// openFile also returns the result of formatCacheControl. It does not distinguish an id that was never issued from a file that was never saved.
func (s *Server) openFile(ctx context.Context, id fileid.ID, access readAccess) (_ *read.File, cacheControl string, err error) {
	local, err := s.manager.Resolve(ctx, id.Volume)
	if err != nil {
		return nil, "", err
	}
	if !local.IsIssued(id) {
		return nil, "", newNotIssuedError(rpc.NotFound, id)
	}
	class := local.Volume().Class
	var barrier *metaclient.Barrier
	// The read key and the expiry marks must be current. A cache setting may be as old as a heartbeat.
	if local.Volume().RequiresLog() {
		if barrier, err = s.session.WaitForBarrier(ctx, time.Now().Add(timeouts.Request)); err != nil {
			return nil, "", err
		}
	}
	isSameFile := func(other fileid.ID) bool {
		return !other.IsNeedle && other.Volume == id.Volume && other.Key() == id.Key()
	}
	// Only nodes and importers can sign the ids of an import volume. Users read its files through openImported.
	access.needsNoToken = access.needsNoToken || local.Volume().Import != nil
	validUntil, err := s.authorizeRead(ctx, id, class, access, isSameFile)
	if err != nil {
		return nil, "", err
	}
	return s.openUnexpired(ctx, s.newReader(local, access), id.Key(), barrier, validUntil)
}

func (s *Server) newReader(local *replica.Replica, access readAccess) read.Reader {
	reader := s.reads.NewReader(local)
	reader.IsScan = access.isScan
	return reader
}

// openUnexpired opens a file for a caller whose permission ends at validUntil.
func (s *Server) openUnexpired(
	ctx context.Context, reader read.Reader, key uint32, barrier *metaclient.Barrier, validUntil time.Time,
) (_ *read.File, cacheControl string, err error) {
	volume := reader.Volume()
	expiresAtUnix, expires := collection.Marks(volume.ExpiryMarks).FindExpiry(key)
	var now timebounds.Bounds
	if expires || !validUntil.IsZero() {
		if now, err = s.session.ReadClock(ctx); err != nil {
			return nil, "", err
		}
	}
	if expires {
		expiresAt := time.Unix(expiresAtUnix, 0)
		if validUntil = selectEarlier(validUntil, expiresAt); !now.Latest.Before(expiresAt) {
			// Only the log expires a file. A new barrier brings its answer.
			if barrier, err = nil, s.expireFile(ctx, volume.Id, key); err != nil {
				return nil, "", err
			}
		}
	}
	file, err := reader.OpenAfter(ctx, key, barrier)
	return file, s.formatCacheControl(volume.Class, validUntil, now.Latest), err
}

func (s *Server) expireFile(ctx context.Context, volume, key uint32) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	return s.session.ExpireFile(ctx, volume, key)
}

// selectEarlier takes a zero time as no limit.
func selectEarlier(limit, other time.Time) time.Time {
	if limit.IsZero() || !other.IsZero() && other.Before(limit) {
		return other
	}
	return limit
}

// authorizeRead returns when the permission ends, or a zero time if it does not. For a private class, it must follow a barrier.
func (s *Server) authorizeRead(
	ctx context.Context, id fileid.ID, class *protocol.VolumeClass, access readAccess, isSameFile func(fileid.ID) bool,
) (validUntil time.Time, err error) {
	if err := checkReservedCollection(id, class.GetCollection(), access.reservedCollection); err != nil {
		return validUntil, err
	}
	if !class.GetIsPrivate() || access.reservedCollection != "" || access.needsNoToken {
		return validUntil, nil
	}
	if access.token == "" {
		return validUntil, rpc.Errorf(rpc.Unauthenticated, "file %v is private: send a read token as the parameter %s", id, auth.TokenParameter)
	}
	settings := s.session.GetCollections().Get(class.Collection)
	if settings == nil {
		return validUntil, rpc.Errorf(rpc.Unavailable, "this server lacks the read key for file %v", id)
	}
	now, err := s.session.ReadTokenClock(ctx)
	if err != nil {
		return validUntil, err
	}
	claims, err := collection.VerifyReadToken(settings.ReadKey, access.token, now.Earliest)
	switch {
	case err != nil:
		return validUntil, rpc.Errorf(rpc.Unauthenticated, "%w", err)
	case !isSameFile(claims.ID):
		return validUntil, rpc.Errorf(rpc.PermissionDenied, "the read token is for another file")
	case !now.IsPrecise() && !now.Latest.Before(claims.ExpiresAt):
		return validUntil, rpc.Errorf(rpc.Unavailable, "the clocks of the metadata nodes disagree on whether the read token has expired")
	}
	return claims.ExpiresAt, nil
}

const privateNoStore = "private, no-store"

// formatCacheControl returns "" if the setting of the node that replies to the user applies.
func (s *Server) formatCacheControl(class *protocol.VolumeClass, validUntil, now time.Time) string {
	settings := s.session.GetCollections().Find(class.GetCollection())
	maxAge := time.Duration(settings.GetCacheMaxAgeSeconds()) * time.Second
	if settings != nil && settings.CacheMaxAgeSeconds == nil && !class.GetIsPrivate() {
		if validUntil.IsZero() && class.GetTtlSeconds() == 0 {
			return ""
		}
		limit := max(0, validUntil.Sub(now)).Truncate(time.Second)
		return protocol.AppendCacheLimit(blobapi.NewCacheControl(min(s.config.CacheMaxAge, limit))[0], limit)
	}
	if !validUntil.IsZero() || class.GetTtlSeconds() != 0 {
		maxAge = min(maxAge, max(0, validUntil.Sub(now))).Truncate(time.Second)
	}
	switch {
	case !class.GetIsPrivate():
		return blobapi.NewCacheControl(maxAge)[0]
	case maxAge == 0:
		return privateNoStore
	}
	return "private, max-age=" + strconv.FormatInt(int64(maxAge/time.Second), 10)
}
