package metaserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// revocationDelay outlasts the nodes' leases on the named tokens, and the ids that a gateway has prefetched under one.
const revocationDelay = auth.NamedTokenLease + timeouts.Prefetch

func (s *Server) serveListNamedTokens(ctx context.Context, request *protocol.ListNamedTokensRequest) (*protocol.ListNamedTokensResponse, error) {
	read, err := s.runClientRound(ctx)
	if err != nil {
		return nil, err
	}
	settings, err := read.getCollection(ctx, "")
	if err != nil {
		return nil, err
	}
	response := &protocol.ListNamedTokensResponse{Revision: settings.Revision}
	if request.KnownRevision != settings.Revision {
		response.Tokens = settings.NamedTokens
	}
	return response, nil
}

func (s *Server) serveChangeNamedTokens(ctx context.Context, change *protocol.NamedTokenChange) (*protocol.Empty, error) {
	if created := change.Created; created != nil {
		if !s.environment.Auth.Enabled() {
			return nil, rpc.Errorf(rpc.InvalidArgument, `the cluster has no credentials, so it would ignore a token; "smalti init" generates them`)
		}
		if scope := auth.Scope(created.Scope); len(created.Collections) > 0 && scope != auth.ScopeAssign && scope != auth.ScopeAPI {
			return nil, rpc.Errorf(rpc.InvalidArgument, "a token with scope %q cannot be limited to collections, expected scope %q or %q", scope, auth.ScopeAssign, auth.ScopeAPI)
		}
	}
	if commandguard.HasGuard(ctx) { // A second base revision would only make concurrent commands fail more often.
		change.BaseRevision = s.state.Collections().Find("").Revision
	}
	if err := s.configureCollection(ctx, &protocol.ConfigureCollectionRequest{TokenChange: change}); err != nil {
		return nil, err
	}
	changeTime := time.Now()
	err := s.persistCollections(ctx)
	if change.Created == nil && !async.Sleep(ctx, time.Until(changeTime.Add(revocationDelay))) {
		return nil, ctx.Err()
	}
	return new(protocol.Empty), err
}

// checkCallers returns nil if the caller of ctx, and the holder of forwardedToken unless that is empty, may use the collection.
func (s *Server) checkCallers(ctx context.Context, forwardedToken, collectionName string) error {
	callers, err := s.environment.Auth.IdentifyCallers(ctx, forwardedToken)
	if err != nil {
		return err
	}
	return callers.CheckCollection(collectionName)
}
