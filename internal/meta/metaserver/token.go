package metaserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

func (s *Server) serveVerifyToken(_ context.Context, request *protocol.VerifyTokenRequest) (*protocol.VerifyTokenResponse, error) {
	authority, response := s.environment.Auth, &protocol.VerifyTokenResponse{}
	if upload := request.Upload; upload != nil {
		return response, authority.VerifyUploadToken(request.Token, upload.Volume, upload.BaseKey)
	}
	if err := authority.VerifyToken(request.Token, auth.Scope(request.Scope)); err != nil || !authority.Enabled() {
		return response, err
	}
	_, expiresAt, err := authority.InspectToken(request.Token)
	response.RemainingMilliseconds = time.Until(expiresAt).Milliseconds()
	return response, err
}

func (s *Server) serveIssueUploadToken(_ context.Context, target *protocol.UploadTarget) (*protocol.IssueUploadTokenResponse, error) {
	expiresAt := time.Now().Add(s.policy.AssignLifetime)
	return &protocol.IssueUploadTokenResponse{Token: s.environment.Auth.IssueUploadToken(target.Volume, target.BaseKey, expiresAt)}, nil
}

func (s *Server) serveRenewUploadToken(_ context.Context, request *protocol.VerifyTokenRequest) (*protocol.IssueUploadTokenResponse, error) {
	expiresAt := time.Now().Add(s.policy.AssignLifetime)
	token, err := s.environment.Auth.RenewUploadToken(request.Token, request.Upload.GetVolume(), request.Upload.GetBaseKey(), expiresAt)
	return &protocol.IssueUploadTokenResponse{Token: token}, err
}

// abandonTokenLifetime outlasts a long upload, and the outage that fails it.
const abandonTokenLifetime = 24 * time.Hour

func (s *Server) issueAbandonTokens(volume, firstKey, keyCount uint32) (tokens []string) {
	for offset := uint32(0); offset < keyCount; offset += protocol.IDsPerAbandonToken {
		count := uint8(min(keyCount-offset, protocol.IDsPerAbandonToken))
		tokens = append(tokens, s.environment.Auth.IssueAbandonToken(volume, firstKey+offset, count, time.Now().Add(abandonTokenLifetime)))
	}
	return tokens
}
