// Package auth issues and verifies the bearer tokens of a cluster, and builds its certificates.
//
// Tokens are signed with keys that every node holds, so any node verifies any token without a lookup.
// File ids do not depend on these keys: rotating them changes no URL.
package auth

import (
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

// Scope is what a token permits. ScopeAdmin includes ScopeAPI, which includes ScopeMonitor.
type Scope byte

// The scopes. Their values are part of the token format.
const (
	scopeUpload  Scope = 1 // PUT and POST of the file ids of one assign
	ScopeMonitor Scope = 2 // metrics and status
	ScopeAPI     Scope = 3 // assign, submit and delete
	ScopeAdmin   Scope = 4 // admin calls and pprof
)

var scopeNames = map[Scope]string{scopeUpload: "upload", ScopeMonitor: "monitor", ScopeAPI: "api", ScopeAdmin: "admin"}

func (s Scope) String() string { return scopeNames[s] }

// ParseScope returns the scope with the given name: monitor, api or admin.
func ParseScope(name string) (Scope, bool) {
	for scope, scopeName := range scopeNames {
		if scope != scopeUpload && name == scopeName {
			return scope, true
		}
	}
	return 0, false
}

// Authority issues and verifies tokens. It is safe for concurrent use.
// The zero value has no keys and allows every request, which is the mode of a loopback cluster.
type Authority struct {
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
	return a.sign(claims{scope: scopeUpload, expiresAt: expiresAt.Unix(), volumeID: volumeID, firstKey: firstKey})
}

// Authorize returns nil if the request's token includes the required scope.
// Otherwise it returns an *rpc.Error that maps to 401 or 403.
func (a *Authority) Authorize(r *http.Request, required Scope) error {
	if !a.Enabled() {
		return nil
	}
	return a.VerifyToken(GetToken(r), required)
}

// VerifyToken is Authorize for a token that did not arrive in an HTTP request.
func (a *Authority) VerifyToken(token string, required Scope) error {
	if !a.Enabled() {
		return nil
	}
	verified, err := a.verify(token, required)
	if err != nil {
		return err
	}
	if verified.scope < required {
		return newScopeError(verified.scope, required)
	}
	return nil
}

// InspectToken returns the scope and the expiry of a valid token. Tokens must be enabled.
func (a *Authority) InspectToken(token string) (Scope, time.Time, error) {
	verified, err := a.verify(token, ScopeAPI)
	return verified.scope, time.Unix(verified.expiresAt, 0), err
}

// VerifyUploadToken returns nil if token is the upload token of the given assign.
// Otherwise it returns an *rpc.Error that maps to 401 or 403.
func (a *Authority) VerifyUploadToken(token string, volumeID, firstKey uint32) error {
	if !a.Enabled() {
		return nil
	}
	verified, err := a.verify(token, scopeUpload)
	if err != nil {
		return err
	}
	if verified.scope != scopeUpload {
		return newScopeError(verified.scope, scopeUpload)
	}
	if verified.volumeID != volumeID || verified.firstKey != firstKey {
		return rpc.Errorf(rpc.PermissionDenied, "upload token was issued for another file id")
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
	return r.URL.Query().Get("jwt")
}
