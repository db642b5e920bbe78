package metaserver

import (
	"context"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxTokenClockSpread is the most by which a token outlasts its lifetime if the volume servers select no metadata clock.
const maxTokenClockSpread = 30 * time.Second

// IssueReadToken implements httpapi.Locator.
func (s *Server) IssueReadToken(r *http.Request, id string, lifetimeSeconds uint32) (string, error) {
	identity, err := s.environment.Auth.IdentifyToken(auth.GetToken(r), auth.ScopeAPI)
	if err != nil {
		return "", err
	}
	response, err := s.serveIssueReadToken(rpc.WithCredential(r.Context(), identity.Caller), &protocol.IssueReadTokenRequest{FileId: id, LifetimeSeconds: lifetimeSeconds})
	return response.GetToken(), err
}

// serveIssueReadToken does not check that the file is saved, just as an application that signs the token itself does not.
func (s *Server) serveIssueReadToken(ctx context.Context, request *protocol.IssueReadTokenRequest) (*protocol.IssueReadTokenResponse, error) {
	id, err := fileid.ParseAny(request.FileId)
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	read, err := s.runClientRound(ctx)
	if err != nil {
		return nil, err
	}
	class, found := s.state.FindClass(id.Volume)
	if !found {
		if err := read.waitForAll(ctx); err != nil {
			return nil, err
		}
		if class, found = s.state.FindClass(id.Volume); !found {
			_, err := s.lookUp(ctx, &protocol.LookupRequest{Volume: id.Volume})
			return new(protocol.IssueReadTokenResponse), err
		}
	}
	settings, err := read.getCollection(ctx, class.Collection)
	switch {
	case err != nil || !class.IsPrivate:
		return new(protocol.IssueReadTokenResponse), err
	case collection.IsReserved(class.Collection):
		return nil, rpc.Errorf(rpc.PermissionDenied, "file %v is in the reserved collection %q, which has no read tokens", id, class.Collection)
	}
	if err := s.checkCallers(ctx, request.ForwardedToken, class.Collection); err != nil {
		return nil, err
	}
	now, err := s.clock.ReadTokenBounds(ctx)
	if err != nil {
		return nil, err
	}
	// An issued token cannot be changed, and the latest bound may extend its lifetime by the spread.
	if spread := now.Latest.Sub(now.Earliest); spread > maxTokenClockSpread {
		return nil, rpc.Errorf(rpc.Unavailable, "the clocks of the metadata nodes that answer differ by %v", spread.Round(time.Second))
	}
	// The expiry is rounded up, so the token is valid for its whole lifetime.
	expiresAt := now.Latest.Add(time.Duration(request.LifetimeSeconds)*time.Second + time.Second - 1)
	return &protocol.IssueReadTokenResponse{Token: collection.SignReadToken(settings.ReadKey, collection.ReadClaims{ID: id, ExpiresAt: expiresAt})}, nil
}
