package metaserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (s *Server) serveVerifyToken(_ context.Context, request *protocol.VerifyTokenRequest) (*protocol.VerifyTokenResponse, error) {
	authority, response := s.environment.Auth, &protocol.VerifyTokenResponse{}
	if upload := request.Upload; upload != nil {
		return response, authority.VerifyUploadToken(request.Token, upload.Volume, upload.BaseKey)
	}
	identity, err := authority.IdentifyToken(request.Token, auth.Scope(request.Scope))
	if err == nil && !request.EnforcesCollections {
		err = auth.CheckUnlimited(identity.Caller, auth.Scope(request.Scope))
	}
	response.RemainingMilliseconds, response.CallerName, response.Collections = identity.RemainingTime.Milliseconds(), identity.Name, identity.Collections
	return response, err
}

func (s *Server) serveIssueUploadToken(ctx context.Context, target *protocol.UploadTarget) (*protocol.IssueUploadTokenResponse, error) {
	caller, err := rpc.IdentifyCaller(ctx)
	if err == nil && caller.IsLimited() {
		var volume *protocol.LookupResponse
		if volume, err = s.lookUp(ctx, &protocol.LookupRequest{Volume: target.Volume, IsForRouting: true}); err == nil && !volume.Dropped {
			err = caller.CheckCollection(volume.Class.GetCollection())
		}
	}
	if err != nil {
		return nil, err
	}
	expiresAt := s.clock.EstimateTime().Add(s.policy.AssignLifetime)
	return &protocol.IssueUploadTokenResponse{Token: s.environment.Auth.IssueUploadToken(target.Volume, target.BaseKey, expiresAt)}, nil
}

func (s *Server) serveRenewUploadToken(_ context.Context, request *protocol.VerifyTokenRequest) (*protocol.IssueUploadTokenResponse, error) {
	expiresAt := s.clock.EstimateTime().Add(s.policy.AssignLifetime)
	token, err := s.environment.Auth.RenewUploadToken(request.Token, request.Upload.GetVolume(), request.Upload.GetBaseKey(), expiresAt)
	return &protocol.IssueUploadTokenResponse{Token: token}, err
}

// abandonTokenLifetime outlasts a long upload, and the outage that fails it.
const abandonTokenLifetime = 24 * time.Hour

func (s *Server) issueAbandonTokens(volume, firstKey, keyCount uint32) (tokens []string) {
	for offset := uint32(0); offset < keyCount; offset += protocol.IDsPerAbandonToken {
		count := uint8(min(keyCount-offset, protocol.IDsPerAbandonToken))
		tokens = append(tokens, s.environment.Auth.IssueAbandonToken(volume, firstKey+offset, count, s.clock.EstimateTime().Add(abandonTokenLifetime)))
	}
	return tokens
}
