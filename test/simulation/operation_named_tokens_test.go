package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/test/overlay"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// namedTokenEdits make a cluster without credentials enforce the named tokens that requests present. Other requests need no token.
var namedTokenEdits = []overlay.Edit{
	{Path: "net/auth/identity.go", Original: "if !a.Enabled() {\n\t\treturn anonymousIdentity", Replacement: "if !IsNamedToken(token) {\n\t\treturn anonymousIdentity"},
	{Path: "process/node/credentials.go", Original: "case !s.authority.Enabled():", Replacement: "case !auth.IsNamedToken(token):"},
	{Path: "meta/metaserver/named_tokens.go", Original: "if !s.environment.Auth.Enabled() {", Replacement: "if false {"},
	{Path: "api/gateway/authorize.go", Original: "if !a.isSecured {\n\t\treturn caller", Replacement: "if !auth.IsNamedToken(auth.GetToken(r)) {\n\t\treturn caller"},
	{Path: "api/gateway/authorize.go", Original: "a.isSecured && !a.isOwnToken(token)", Replacement: "auth.IsNamedToken(token)"},
}

// namedToken is one whose creation was acknowledged.
type namedToken struct {
	name, text string
	// isLimited permits only publicCollection.
	isLimited bool
	// mayBeRevoked is set when a revocation is sent, and isRevoked when it is acknowledged.
	mayBeRevoked, isRevoked bool
}

func (s *simulation) hasNamedTokens() bool {
	return harness.IsDeterministic && rand.New(rand.NewPCG(s.seed, 41)).IntN(2) == 0 && s.hasCollections()
}

var _ = register(&operations, operation{name: "delete with a named token", weight: 1, run: func(s *simulation) bool {
	if !s.hasNamedTokens() || !s.drawOneIn(2) {
		return false
	}
	if len(s.collections.tokens) == 0 || s.drawOneIn(8) {
		return s.revokeTokenInUse()
	}
	return s.deleteWithToken(drawElement(s, s.collections.tokens), s.drawRoute(new(file))).isSuccess()
}})

// A rebuild, or a node's restart, must revive no token.
var _ = register(&invariants, invariant{name: "Revoked", checkAfterConvergence: func(s *simulation) error {
	for _, token := range drawSubset(s, filterElements(s.collections.tokens, func(token *namedToken) bool { return token.isRevoked }), 8) {
		s.deleteWithToken(token, s.drawRoute(new(file)))
	}
	return nil
}})

// createNamedToken returns nil after an error.
func (s *simulation) createNamedToken() *namedToken {
	token := &namedToken{name: fmt.Sprintf("app-%08x", s.random.Uint32()), text: auth.GenerateNamedToken(auth.ScopeAPI), isLimited: s.drawOneIn(2)}
	hash := auth.HashToken(token.text)
	created := &protocol.NamedToken{Name: token.name, Hash: hash[:], Scope: uint32(auth.ScopeAPI), ExpiresAtUnix: time.Now().Add(simulatedTokenLife).Unix()}
	if token.isLimited {
		created.Collections = []string{publicCollection}
	}
	listed, err := callMetadata(s, protocol.ListNamedTokens, new(protocol.ListNamedTokensRequest))
	if err == nil {
		_, err = callMetadata(s, protocol.ChangeNamedTokens, &protocol.NamedTokenChange{Created: created, BaseRevision: listed.Revision})
	}
	if err != nil {
		return nil
	}
	s.collections.tokens = append(s.collections.tokens, token)
	return token
}

// revokeTokenInUse creates a token, and revokes an older one. A node gets that directly before and after the revocation.
func (s *simulation) revokeTokenInUse() bool {
	candidates := filterElements(s.collections.tokens, func(token *namedToken) bool { return !token.mayBeRevoked })
	if s.createNamedToken() == nil || len(candidates) == 0 {
		return false
	}
	token, route := drawElement(s, candidates), s.drawRoute(new(file))
	s.deleteWithToken(token, route)
	token.mayBeRevoked = true
	if s.runAdmin(15*time.Second, "token revoke %s", token.name) != nil {
		return false
	}
	token.isRevoked = true
	s.audit.expectRecord(auditRecord{Action: "ChangeNamedTokens", RevokedName: token.name})
	if s.deleteWithToken(token, route).status == http.StatusUnauthorized {
		s.monitor.addCount("answer: a revoked token is refused")
	}
	return true
}

// deleteWithToken uploads a file, and checks the answer to its delete. If the upload fails, it returns that answer.
func (s *simulation) deleteWithToken(token *namedToken, route string) *answer {
	store, isPermitted := s.goClient.WithCollection(publicCollection), true
	if s.drawOneIn(3) {
		store, isPermitted = s.goClient, !token.isLimited
	}
	var id string
	a := newAnswer(uploadRequest, goClientRoute, nil)
	s.callGoClient(a, http.StatusCreated, func(ctx context.Context) error {
		info, err := store.Upload(ctx, strings.NewReader(token.name), client.Attributes{})
		id = info.ID
		return err
	})
	if !s.recordClassAnswer(a).isSuccess() {
		return a
	}
	a, wasRevoked := newAnswer(deleteRequest, route, nil), token.isRevoked
	s.sendDeleteWithToken(a, id, token.text)
	isRefused := a.status == http.StatusUnauthorized || a.status == http.StatusForbidden
	switch s.recordClassAnswer(a); {
	case a.isSuccess() && (wasRevoked || !isPermitted):
		s.failf("Revoked: a token that is revoked, or limited to another collection, has deleted %s: %+v: %v", id, *token, a)
	case a.isSuccess():
		s.audit.expectRecord(newDeleteRecord(id, "token:"+token.name))
	case isRefused && isPermitted && !token.mayBeRevoked && s.maxSeverity != disaster: // A rebuild without half of the servers revokes all.
		s.failf("Revoked: a valid token is refused for %s: %+v: %v", id, *token, a)
	}
	return a
}

func (s *simulation) sendDeleteWithToken(a *answer, id, token string) {
	if a.route != goClientRoute {
		a.header = http.Header{"Authorization": {"Bearer " + token}}
		s.sendHTTP(a, http.MethodDelete, id, nil)
		return
	}
	holder, err := client.New(client.Config{Addresses: s.metadataAddresses, LocalAddress: s.application.endpoint, SpoolLimit: -1, Token: token})
	require.NoError(s.t, err)
	s.callGoClient(a, http.StatusAccepted, func(ctx context.Context) error {
		defer holder.Close()
		return holder.Delete(ctx, id)
	})
}
