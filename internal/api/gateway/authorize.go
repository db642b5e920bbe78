package gateway

import (
	"context"
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// verificationLifetime bounds how long a token outlives the retirement of its key.
	verificationLifetime = 5 * time.Second
	maxVerificationCount = 4096
	maxUnverifiedLength  = 16 << 10
)

// authorizer decides for which callers the gateway uses its own token. The gateway runs on application
// hosts, so it holds no token key, and has the metadata nodes verify the tokens of its callers.
type authorizer struct {
	metadata *rpc.Group
	// retry repeats a call as the client repeats its own.
	retry func(ctx context.Context, dependencyName string, attempt func() error) error
	// isSecured is false for a cluster without credentials, which permits everything.
	isSecured  bool
	lendsToken bool
	port       string
	ownToken   atomic.Pointer[string]

	mutex    sync.RWMutex
	verified map[verification]verifiedCaller
}

type verifiedCaller struct {
	rpc.Caller
	// startTime precedes the call that verified the token.
	startTime time.Time
	lifetime  time.Duration
}

type verification struct {
	token string
	scope auth.Scope
}

func newAuthorizer(config Config, store *client.Client) *authorizer {
	a := &authorizer{
		metadata: store.MetadataNodes(), retry: store.RetryNamedCall,
		isSecured: config.Client.TLS != nil, lendsToken: config.LendToken, verified: map[verification]verifiedCaller{},
	}
	_, a.port, _ = net.SplitHostPort(config.Address) // The gateway listens on it.
	a.ownToken.Store(&config.Client.Token)
	return a
}

// Authorize implements node.Authorizer. It refuses a token that is limited to collections, as auth.Authority does.
func (a *authorizer) Authorize(r *http.Request, scope auth.Scope) error {
	caller, err := a.identifyCaller(r, scope)
	if err != nil {
		return err
	}
	return auth.CheckUnlimited(caller, scope)
}

// authorizeAssign returns nil if the request may assign ids in the collection.
func (a *authorizer) authorizeAssign(r *http.Request, collectionName string) error {
	caller, err := a.identifyCaller(r, auth.ScopeAssign)
	if err != nil {
		return err
	}
	return caller.CheckCollection(collectionName)
}

// identifyCaller returns a zero Caller for one who uses the gateway's own token, whose
// limits the cluster enforces. If a request has a token, only that token authorizes it.
func (a *authorizer) identifyCaller(r *http.Request, scope auth.Scope) (caller rpc.Caller, _ error) {
	if !a.isSecured {
		return caller, nil
	}
	token := auth.GetToken(r)
	isVerifiedOnUse := scope == auth.ScopeAssign || scope == auth.ScopeAPI
	if token == "" {
		if err := a.checkLocal(r); err != nil || isVerifiedOnUse {
			return caller, err
		}
		if err := auth.CheckStatedScope(*a.ownToken.Load(), scope); err != nil {
			return caller, fmt.Errorf("the request has no token, and the gateway's own (--token-file) does not permit it: %w", err)
		}
		return caller, nil
	}
	if isVerifiedOnUse && a.isOwnToken(token) {
		return caller, nil
	}
	return a.verifyToken(r.Context(), verification{token, scope})
}

func (a *authorizer) isOwnToken(token string) bool {
	return subtle.ConstantTimeCompare([]byte(token), []byte(*a.ownToken.Load())) == 1
}

// forwardCaller authorizes a request that needs an api token for one file. The node that knows
// the file's collection enforces the caller's limits, with the token in the returned context.
func (a *authorizer) forwardCaller(r *http.Request) (context.Context, error) {
	_, err := a.identifyCaller(r, auth.ScopeAPI)
	if token := auth.GetToken(r); a.isSecured && !a.isOwnToken(token) {
		return auth.WithForwardedToken(r.Context(), token), err
	}
	return r.Context(), err
}

// AuthorizeDelete implements blobapi.Backend.
func (a *authorizer) AuthorizeDelete(r *http.Request, _ fileid.ID) (context.Context, error) {
	return a.forwardCaller(r)
}

func (a *authorizer) verifyToken(ctx context.Context, key verification) (rpc.Caller, error) {
	a.mutex.RLock()
	cached := a.verified[key]
	a.mutex.RUnlock()
	now := time.Now()
	if async.ComputeMaxAge(cached.startTime, now) < cached.lifetime {
		return cached.Caller, nil
	}
	request := &protocol.VerifyTokenRequest{Token: key.token, Scope: uint32(key.scope), EnforcesCollections: true}
	var response *protocol.VerifyTokenResponse
	// Only some tokens need a majority, so each has its own circuit breaker.
	err := a.retry(ctx, key.token, func() (err error) {
		response, err = protocol.VerifyToken.CallAny(ctx, a.metadata, request)
		return err
	})
	if err != nil {
		return rpc.Caller{}, err
	}
	key.token = strings.Clone(key.token) // It is a substring of the request's headers.
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.verified) >= maxVerificationCount {
		clear(a.verified)
	}
	caller := rpc.Caller{Name: response.CallerName, Collections: response.Collections}
	a.verified[key] = verifiedCaller{caller, now, min(verificationLifetime, time.Duration(response.RemainingMilliseconds)*time.Millisecond)}
	return caller, nil
}

func callMetadata[Request, Response any](
	ctx context.Context, a *authorizer, procedure rpc.Procedure[Request, Response], request *Request,
) (response *Response, err error) {
	err = a.retry(ctx, procedure.GetName(), func() (err error) {
		response, err = procedure.CallAny(ctx, a.metadata, request)
		return err
	})
	return response, err
}

// hasShortContent is false for a compressed body, and for a form, whose part may be compressed.
func hasShortContent(r *http.Request) bool {
	return 0 <= r.ContentLength && r.ContentLength <= maxUnverifiedLength && !hasEncodedBody(r)
}

func hasEncodedBody(r *http.Request) bool {
	return r.Header.Get("Content-Encoding") != "" || strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "multipart/")
}

// uploadToken is the token that the replicas will verify.
type uploadToken struct {
	text string
	// renew replaces a token that expires or is retired during the upload. It is nil
	// unless the gateway knows that the request was authorized when it started.
	renew func(context.Context) (string, error)
}

// getUploadToken verifies the caller's token at once if the content may be long, so that a caller without one cannot fill the buffers.
func (a *authorizer) getUploadToken(ctx context.Context, upload *blobapi.Upload) (token uploadToken, err error) {
	if token.text = upload.Token; !a.isSecured || upload.Token != "" && hasShortContent(upload.Request) {
		return token, nil
	}
	target := &protocol.UploadTarget{Volume: upload.ID.Volume, BaseKey: upload.ID.BaseKey}
	presented := &protocol.VerifyTokenRequest{Token: upload.Token, Upload: target}
	issueToken := func(ctx context.Context) (string, error) {
		response, err := callMetadata(ctx, a, protocol.IssueUploadToken, target)
		if rpc.CodeOf(err) == rpc.PermissionDenied && presented.Token != "" {
			renewed, err := callMetadata(ctx, a, protocol.RenewUploadToken, presented)
			return renewed.GetToken(), err
		}
		return response.GetToken(), attributeRefusal(err)
	}
	if upload.Token != "" {
		_, err = callMetadata(ctx, a, protocol.VerifyToken, presented)
	} else if err = a.checkLocal(upload.Request); err == nil {
		token.text, err = issueToken(ctx)
	}
	token.renew = issueToken
	return token, err
}

// checkLocal returns nil if the request may use the gateway's token.
func (a *authorizer) checkLocal(r *http.Request) error {
	reason := "it runs without --lend-token, or with --require-token"
	if a.lendsToken {
		if reason = findRemoteEvidence(r, a.port); reason == "" {
			return nil
		}
	}
	return rpc.Errorf(rpc.Unauthenticated, "missing token: send \"Authorization: Bearer <token>\"; the gateway does not use its own, because %s", reason)
}

// relayHeaderPrefixes match what reverse proxies and browsers add. A page cannot remove Sec-Fetch-Site.
var relayHeaderPrefixes = []string{"Forwarded", "X-Forwarded-", "X-Real-Ip", "Via", "Cdn-Loop", "Origin", "Referer", "Sec-Fetch-Site"}

// findRemoteEvidence returns why a request may not come from a program on this host, or "".
func findRemoteEvidence(r *http.Request, ownPort string) string {
	if peer, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !peer.Addr().IsLoopback() {
		return "the request comes from another host"
	}
	// A proxy passes on the name and the port that its client used. So does a page whose name was rebound to loopback.
	host := url.URL{Host: r.Host}
	ip, _ := netip.ParseAddr(host.Hostname()) // The zero address is not a loopback address.
	if isLoopback := ip.IsLoopback() || strings.EqualFold(host.Hostname(), "localhost"); !isLoopback || host.Port() != ownPort {
		return "the Host header is not a loopback address with port " + ownPort
	}
	if !r.ProtoAtLeast(1, 1) {
		return "the request uses HTTP/1.0, as nginx does"
	}
	for name := range r.Header {
		if slices.ContainsFunc(relayHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return "the header " + name + " indicates a proxy or a browser"
		}
	}
	return ""
}

// attributeRefusal distinguishes a refusal of the gateway's token from one of the caller's.
func attributeRefusal(err error) error {
	if code := rpc.CodeOf(err); code == rpc.Unauthenticated || code == rpc.PermissionDenied && !strings.Contains(err.Error(), rpc.CollectionLimitMarker) {
		return fmt.Errorf("the cluster refused the gateway's own token (--token-file): %w", err)
	}
	return err
}
