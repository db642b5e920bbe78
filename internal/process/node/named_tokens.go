package node

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// MetadataLister is a Service that learns of replaced metadata nodes.
type MetadataLister interface {
	// ListMetadataAddresses returns nil if the service knows only the configured ones.
	ListMetadataAddresses() []string
}

// namedTokenSource fetches the named tokens for an auth.Authority, which makes one call at a time.
type namedTokenSource struct {
	service   Service
	peers     *rpc.Pool
	addresses []string
	// metadata is nil until the first call.
	metadata *rpc.Group
	revision uint64
	tokens   map[auth.TokenHash]auth.NamedToken
}

func (s *namedTokenSource) fetchTokens() (map[auth.TokenHash]auth.NamedToken, error) {
	if s.metadata == nil {
		s.metadata = rpc.NewGroup(s.peers, s.addresses)
	}
	if lister, isLister := s.service.(MetadataLister); isLister {
		s.metadata.SetAddresses(lister.ListMetadataAddresses())
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeouts.Request)
	defer cancel()
	response, err := protocol.ListNamedTokens.CallAny(ctx, s.metadata, &protocol.ListNamedTokensRequest{KnownRevision: s.revision})
	if err != nil || response.Revision == s.revision {
		return s.tokens, err
	}
	s.revision, s.tokens = response.Revision, map[auth.TokenHash]auth.NamedToken{}
	for _, token := range response.Tokens {
		s.tokens[auth.TokenHash(token.Hash)] = auth.NamedToken{
			Name: "token:" + token.Name, Scope: auth.Scope(token.Scope), ExpiresAt: time.Unix(token.ExpiresAtUnix, 0), Collections: token.Collections,
		}
	}
	return s.tokens, nil
}
