package gateway

import (
	"context"
	"fmt"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/api/tus"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

func (s *Server) newTusHandler(environment node.Environment) (*tus.Handler, error) {
	return tus.NewHandler(tus.Config{
		Client: s.client, Index: s.index, Buffers: s.uploader.buffers, IndexTimeout: s.config.Client.RetryTimeout,
		AuthorizeCreation: s.authorizeCreation, LookUpVolume: s.lookUpVolume, PublicAddress: s.config.TusAddress,
		Metrics: environment.Metrics, Audit: environment.Audit,
	})
}

// authorizeCreation accepts the tokens that /submit accepts, and an upload token, which fixes the class.
func (s *Server) authorizeCreation(r *http.Request, requested httpapi.ClassParameters) (permission tus.Permission, err error) {
	token := auth.GetToken(r)
	permission = tus.Permission{Class: requested, Limits: auth.GetLimits(token)}
	if keys, isUploadToken := auth.GetUploadKeys(token); isUploadToken {
		permission.TokenUse = &schema.TokenUse{TokenId: uint64(keys.Volume)<<32 | uint64(keys.FirstKey), MaxCount: keys.Count}
		permission.Class, err = s.findTokenClass(r, token, keys, requested)
	} else if s.isSecured {
		err = s.authorizeAssign(r, requested.Collection)
	}
	if err != nil || !s.isSecured {
		return permission, err
	}
	if err := auth.CheckStatedScope(*s.ownToken.Load(), auth.ScopeAPI); err != nil {
		return permission, rpc.Errorf(rpc.PermissionDenied, "tus needs an api token in the gateway's --token-file: %v", err)
	}
	return permission, nil
}

// findTokenClass verifies an upload token, and returns the class of its assign.
func (s *Server) findTokenClass(r *http.Request, token string, keys auth.UploadKeys, requested httpapi.ClassParameters) (class httpapi.ClassParameters, err error) {
	presented := &protocol.VerifyTokenRequest{Token: token, Upload: &protocol.UploadTarget{Volume: keys.Volume, BaseKey: keys.FirstKey}}
	if s.isSecured {
		if _, err := callMetadata(r.Context(), s.authorizer, protocol.VerifyToken, presented); err != nil {
			return class, err
		}
	}
	volume, err := s.lookUpVolume(r.Context(), keys.Volume)
	if err != nil {
		return class, fmt.Errorf("look up the volume of the upload token: %w", err)
	} else if volume.Dropped {
		return class, rpc.Errorf(rpc.PermissionDenied, "volume %d of the upload token was dropped: assign again", keys.Volume)
	}
	class = httpapi.ClassParameters{Collection: volume.Class.GetCollection(), TTLSeconds: volume.Class.GetTtlSeconds()}
	if collection.IsReserved(class.Collection) {
		return class, rpc.Errorf(rpc.PermissionDenied, "the upload token belongs to the reserved collection %q", class.Collection)
	}
	return class, requested.CheckAssigned(volume.Class)
}

func (s *Server) lookUpVolume(ctx context.Context, volume uint32) (*protocol.LookupResponse, error) {
	return callMetadata(ctx, s.authorizer, protocol.Lookup, &protocol.LookupRequest{Volume: volume, IsForRouting: true})
}
