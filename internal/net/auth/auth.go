// Package auth issues and verifies the bearer tokens of a cluster, and builds its certificates.
//
// Tokens are signed with keys that every node holds, so any node verifies any token without a lookup.
// Only named tokens need the metadata.
// File ids do not depend on these keys: rotating them changes no URL.
package auth

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Scope is what a token permits. ScopeAdmin includes ScopeAPI, which includes ScopeMonitor and ScopeAssign.
type Scope byte

// The scopes. Their values are part of the token format.
const (
	scopeUpload  Scope = 1 // PUT and POST of the file ids of one assign
	ScopeMonitor Scope = 2 // metrics and status
	ScopeAPI     Scope = 3 // assign, submit and delete
	ScopeAdmin   Scope = 4 // admin calls and pprof
	ScopeAssign  Scope = 5 // assign and submit
	scopeDelete  Scope = 6 // DELETE of one file
	scopeAbandon Scope = 7 // protocol.Abandon of the file ids of one call
)

// TokenParameter is SeaweedFS's query parameter for a token.
const TokenParameter = "jwt"

var scopeNames = map[Scope]string{
	scopeUpload: "upload", ScopeMonitor: "monitor", ScopeAPI: "api", ScopeAdmin: "admin", ScopeAssign: "assign", scopeDelete: "delete",
	scopeAbandon: "abandon",
}

// isForFiles reports whether tokens of the scope name their files, and are issued by a node for a short time.
func (s Scope) isForFiles() bool { return s == scopeUpload || s == scopeDelete || s == scopeAbandon }

func (s Scope) includes(other Scope) bool {
	return s == other || other != scopeUpload && (s == ScopeAdmin || s == ScopeAPI && other != ScopeAdmin)
}

func (s Scope) String() string { return scopeNames[s] }

// ParseScope returns the scope with the given name: monitor, assign, api or admin.
func ParseScope(name string) (Scope, bool) {
	for scope, scopeName := range scopeNames {
		if !scope.isForFiles() && name == scopeName {
			return scope, true
		}
	}
	return 0, false
}

// Authority issues and verifies tokens. It is safe for concurrent use.
// The zero value has no keys and allows every request, which is the mode of a loopback cluster.
type Authority struct {
	// MayHaveOlderPeers, unless nil, reports whether nodes of release 0.3.0 may verify this node's tokens. Set it before use.
	MayHaveOlderPeers func() bool

	namedTokens       atomic.Pointer[async.Lease[map[TokenHash]NamedToken]]
	keys              atomic.Pointer[[]*Key]
	expiries          expiryTracker
	certificateExpiry atomic.Int64
}

// SetKeys replaces the keys. The first key signs, and all of them verify. It panics if keys is empty.
func (a *Authority) SetKeys(keys []*Key) {
	if len(keys) == 0 {
		panic("auth: SetKeys needs at least one key")
	}
	a.keys.Store(&keys)
}

// Enabled reports whether requests need tokens.
func (a *Authority) Enabled() bool { return a.keys.Load() != nil }

// IssueToken returns a token of the given scope, or "" if tokens are not enabled.
func (a *Authority) IssueToken(scope Scope, expiresAt time.Time) string {
	return a.sign(claims{scope: scope, expiresAt: expiresAt.Unix()})
}

// IssueUploadToken returns a token that permits uploading the files of one assign, or "" if tokens are not
// enabled. firstKey is the key in the file id's hex digits, which fid, fid_1, ... share.
// An assign returns it as "Authorization: Bearer <token>" and in the JSON field "auth".
func (a *Authority) IssueUploadToken(volumeID, firstKey uint32, expiresAt time.Time) string {
	return a.IssueBatchToken(volumeID, firstKey, 1, expiresAt)
}

// IssueBatchToken is IssueUploadToken for the ids whose hex digits have one of keyCount consecutive keys.
func (a *Authority) IssueBatchToken(volumeID, firstKey uint32, keyCount uint8, expiresAt time.Time) string {
	return a.sign(claims{scope: scopeUpload, expiresAt: expiresAt.Unix(), volumeID: volumeID, firstKey: firstKey, extraKeyCount: keyCount - 1})
}

// RenewUploadToken returns an upload token with the limits of token, which must be valid for the key except for its expiry.
func (a *Authority) RenewUploadToken(token string, volumeID, baseKey uint32, expiresAt time.Time) (string, error) {
	if !a.Enabled() {
		return token, nil
	}
	verified, err := a.verify(token, scopeUpload)
	if err != nil && !errors.Is(err, ErrExpired) {
		return "", err
	}
	if verified.scope != scopeUpload || !verified.coversKey(volumeID, baseKey) {
		return "", rpc.Errorf(rpc.PermissionDenied, "token is not an upload token for key %d of volume %d", baseKey, volumeID)
	}
	return GetLimits(token).Restrict(a.IssueUploadToken(volumeID, baseKey, expiresAt)), nil
}

// IssueAbandonToken returns a token with which the client that has assigned keyCount consecutive keys
// deletes those whose upload has failed. No HTTP request accepts it.
func (a *Authority) IssueAbandonToken(volumeID, firstKey uint32, keyCount uint8, expiresAt time.Time) string {
	return a.sign(claims{scope: scopeAbandon, expiresAt: expiresAt.Unix(), volumeID: volumeID, firstKey: firstKey, extraKeyCount: keyCount - 1})
}

// VerifyAbandonToken returns nil if token is a result of IssueAbandonToken for the key.
func (a *Authority) VerifyAbandonToken(token string, volumeID, key uint32) error {
	return a.verifyForFile(token, scopeAbandon, volumeID, key)
}

// Authorize returns nil if the request's token includes the required scope, and passes CheckUnlimited.
// Otherwise it returns an *rpc.Error that maps to 401 or 403.
func (a *Authority) Authorize(r *http.Request, required Scope) error {
	if !a.Enabled() {
		return nil
	}
	return a.VerifyToken(GetToken(r), required)
}

// VerifyToken is Authorize for a token that did not arrive in an HTTP request.
func (a *Authority) VerifyToken(token string, required Scope) error {
	identity, err := a.IdentifyToken(token, required)
	if err != nil {
		return err
	}
	return CheckUnlimited(identity.Caller, required)
}

// VerifyUploadToken returns nil if token is the upload token of the given assign.
// Otherwise it returns an *rpc.Error that maps to 401 or 403.
func (a *Authority) VerifyUploadToken(token string, volumeID, baseKey uint32) error {
	return a.verifyForFile(token, scopeUpload, volumeID, baseKey)
}

// hashFileID returns what a delete token has for its volume and key. A key of SeaweedFS would not fit in that field.
func hashFileID(id fileid.ID) (volumeID, key uint32) {
	hash := sha256.Sum256(id.Append(nil))
	return binary.BigEndian.Uint32(hash[:]), binary.BigEndian.Uint32(hash[4:]) % fileid.KeyLimit
}

// verifyForFile takes a scope for files.
func (a *Authority) verifyForFile(token string, required Scope, volumeID, key uint32) error {
	if !a.Enabled() {
		return nil
	}
	if IsNamedToken(token) {
		scope, _ := parseNamedScope(token)
		return newScopeError(scope, required)
	}
	verified, err := a.verify(token, required)
	switch {
	case err != nil:
		return err
	case !verified.scope.includes(required):
		return newScopeError(verified.scope, required)
	case !verified.coversKey(volumeID, key):
		return rpc.Errorf(rpc.PermissionDenied, "%s token was issued for another file id", required)
	}
	return nil
}

func newScopeError(actual, required Scope) error {
	return rpc.Errorf(rpc.PermissionDenied, "token has scope %q, but the request needs scope %q", actual, required)
}

// GetToken returns the token in the Authorization header or, as in SeaweedFS, in the query parameter jwt.
func GetToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	if r.URL.RawQuery == "" {
		return ""
	}
	return r.URL.Query().Get(TokenParameter)
}
