package auth

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Identity is what a verified token states about its holder.
type Identity struct {
	rpc.Caller
	Scope Scope
	// RemainingTime is how long the verification holds.
	RemainingTime time.Duration
}

var anonymousIdentity = Identity{Caller: rpc.Caller{Name: rpc.AnonymousCaller, Role: rpc.RoleNode}, Scope: ScopeAdmin}

func newIdentity(name string, scope Scope, collections []string) Identity {
	caller := rpc.Caller{Name: name, Collections: collections}
	switch {
	case scope == ScopeAssign:
		caller.Role = rpc.RoleAssigner
	case scope == ScopeAPI && caller.IsLimited():
		caller.Role = rpc.RoleLimitedClient
	case scope == ScopeAPI:
		caller.Role = rpc.RoleClient
	case scope == ScopeAdmin:
		caller.Role = rpc.RoleAdmin
	}
	return Identity{Caller: caller, Scope: scope}
}

// fingerprintSize is the number of bytes of a signed token's hash that tell it from others in the audit log.
const fingerprintSize = 4

// InspectToken verifies a signed or a named token of any scope. With ErrExpired, it also returns the identity. Tokens must be enabled.
func (a *Authority) InspectToken(token string) (Identity, error) {
	return a.inspectToken(token, ScopeAPI)
}

// inspectToken uses required only in error messages.
func (a *Authority) inspectToken(token string, required Scope) (Identity, error) {
	hash := HashToken(token)
	if IsNamedToken(token) {
		return a.identifyNamed(hash)
	}
	verified, err := a.verify(token, required)
	identity := newIdentity("token-file:"+verified.scope.String()+":"+hex.EncodeToString(hash[:fingerprintSize]), verified.scope, nil)
	identity.RemainingTime = time.Until(time.Unix(verified.expiresAt, 0))
	return identity, err
}

// IdentifyToken returns the holder of a token that includes the required scope. Its caller must enforce Identity.Collections.
func (a *Authority) IdentifyToken(token string, required Scope) (Identity, error) {
	if !a.Enabled() {
		return anonymousIdentity, nil
	}
	identity, err := a.inspectToken(token, required)
	if err == nil && !identity.Scope.includes(required) {
		err = newScopeError(identity.Scope, required)
	}
	return identity, err
}

// CheckUnlimited refuses a limited token for a request that names no collection. Metrics and status are open to it.
func CheckUnlimited(caller rpc.Caller, required Scope) error {
	if caller.IsLimited() && required != ScopeMonitor {
		return rpc.Errorf(rpc.PermissionDenied, "%s is limited to collections, but the request needs an unlimited token with scope %q", caller.Name, required)
	}
	return nil
}

// A delete token may be followed by limitsSeparator and the base64url encoding of its issuer's name and
// collections, joined by commas. That replaces its MAC as Limits do, so its holder can neither change nor remove them.

// IdentifyDeleter returns the holder of a token that includes ScopeAPI, or the one who got it from NarrowDeleteToken for the file.
func (a *Authority) IdentifyDeleter(token string, id fileid.ID) (Identity, error) {
	if scope, _ := getStatedScope(token); scope != scopeDelete || !a.Enabled() {
		return a.IdentifyToken(token, ScopeAPI)
	}
	volumeID, key := hashFileID(id)
	if err := a.verifyForFile(token, scopeDelete, volumeID, key); err != nil {
		return Identity{}, err
	}
	_, encoded, hasIssuer := strings.Cut(token, limitsSeparator)
	if !hasIssuer {
		return newIdentity("redirect", scopeDelete, nil), nil
	}
	issuer, _ := base64.RawURLEncoding.DecodeString(encoded) // The MAC covers it.
	fields := strings.Split(string(issuer), ",")
	return newIdentity(fields[0], scopeDelete, fields[1:]), nil
}

// NarrowDeleteToken verifies token, and returns one that permits only the delete of the file, for MaxClockSkew.
func (a *Authority) NarrowDeleteToken(token string, id fileid.ID) (string, error) {
	identity, err := a.IdentifyDeleter(token, id)
	if err != nil || identity.Scope == scopeDelete || !a.Enabled() {
		return token, err
	}
	volumeID, key := hashFileID(id)
	narrowed := a.sign(claims{scope: scopeDelete, expiresAt: time.Now().Unix(), volumeID: volumeID, firstKey: key})
	if !IsNamedToken(token) && a.MayHaveOlderPeers != nil && a.MayHaveOlderPeers() {
		return narrowed, nil
	}
	return appendSignedSuffix(narrowed, []byte(strings.Join(append([]string{identity.Name}, identity.Collections...), ","))), nil
}

type forwardedTokenKey struct{}

// WithForwardedToken makes the Go client present token beside its own when it deletes a file or has a read
// token issued. The request then needs the permission of both, and the audit log names the holder of token.
func WithForwardedToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, forwardedTokenKey{}, token)
}

// GetForwardedToken returns the token of WithForwardedToken, or "".
func GetForwardedToken(ctx context.Context) string {
	token, _ := ctx.Value(forwardedTokenKey{}).(string)
	return token
}

// Callers are those who have passed a request on, and last the one who made it.
type Callers []rpc.Caller

// CheckCollection returns nil if each of the callers may use the collection.
func (c Callers) CheckCollection(name string) error {
	for _, caller := range c {
		if err := caller.CheckCollection(name); err != nil {
			return err
		}
	}
	return nil
}

// IdentifyCallers returns the caller of an RPC, and then the holder of forwardedToken unless that is empty.
func (a *Authority) IdentifyCallers(ctx context.Context, forwardedToken string) (Callers, error) {
	direct, err := rpc.IdentifyCaller(ctx)
	if err != nil || forwardedToken == "" {
		return Callers{direct}, err
	}
	holder, err := a.IdentifyToken(forwardedToken, ScopeAPI)
	holder.Address, holder.Gateway = direct.Address, direct.Name
	return Callers{direct, holder.Caller}, err
}
