package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A named token is "smalti_SCOPE_SECRET". It is not signed: the metadata has its hash, with its name, scope and limits.
const (
	namedTokenPrefix = "smalti_"
	// namedSecretLength is that of two results of rand.Text, which have 260 random bits.
	namedSecretLength = 52
)

// NamedTokenLease is how long a node uses a list of the named tokens. A revocation is acknowledged after that time.
const NamedTokenLease = 2 * time.Second

// TokenHash is what the cluster stores of a named token.
type TokenHash = [sha256.Size]byte

// NamedToken describes a token of "smalti admin token create".
type NamedToken struct {
	Name      string
	Scope     Scope
	ExpiresAt time.Time
	// Collections is as in rpc.Caller.
	Collections []string
}

// GenerateNamedToken returns the text of a new token.
func GenerateNamedToken(scope Scope) string {
	return namedTokenPrefix + scope.String() + "_" + (rand.Text() + rand.Text())[:namedSecretLength]
}

// HashToken needs no salt and no slow function, since the secret is random.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// IsNamedToken reports whether token has the form of a named token. It does not verify the token.
func IsNamedToken(token string) bool {
	_, isNamed := parseNamedScope(token)
	return isNamed
}

func parseNamedScope(token string) (scope Scope, isNamed bool) {
	rest, hasPrefix := strings.CutPrefix(token, namedTokenPrefix)
	scopeName, secret, _ := strings.Cut(rest, "_")
	if !hasPrefix || len(secret) != namedSecretLength {
		return 0, false
	}
	return ParseScope(scopeName)
}

// FollowNamedTokens makes the authority accept named tokens. fetch must be linearizable, and is called only while such tokens are in use.
func (a *Authority) FollowNamedTokens(fetch func() (map[TokenHash]NamedToken, error)) {
	a.namedTokens.Store(async.NewLease(NamedTokenLease, fetch))
}

// findNamedToken also returns the age of the list that has the token.
func (a *Authority) findNamedToken(hash TokenHash) (_ NamedToken, age time.Duration, _ error) {
	if token, age, found := a.findLeasedToken(hash); found {
		return token, age, nil
	}
	lease := a.namedTokens.Load()
	if lease == nil {
		return NamedToken{}, 0, rpc.Errorf(rpc.Unavailable, "this node cannot verify named tokens yet")
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeouts.Request)
	defer cancel()
	tokens, age, err := lease.Fetch(ctx) // The token may be newer than the list.
	if err != nil {
		return NamedToken{}, 0, rpc.Errorf(rpc.Unavailable, "a named token needs a majority of the metadata nodes: %v", err)
	}
	token, found := tokens[hash]
	if !found {
		return token, 0, rpc.Errorf(rpc.Unauthenticated, "the named token was revoked, or belongs to another cluster")
	}
	return token, age, nil
}

func (a *Authority) findLeasedToken(hash TokenHash) (token NamedToken, age time.Duration, found bool) {
	if lease := a.namedTokens.Load(); lease != nil {
		var tokens map[TokenHash]NamedToken
		tokens, age, _ = lease.TryGet()
		token, found = tokens[hash]
	}
	return token, age, found
}

func (a *Authority) identifyNamed(hash TokenHash) (Identity, error) {
	token, age, err := a.findNamedToken(hash)
	if err != nil {
		return Identity{}, err
	}
	return a.newNamedIdentity(token, age)
}

func (a *Authority) newNamedIdentity(token NamedToken, age time.Duration) (Identity, error) {
	now := time.Now()
	identity := newIdentity(token.Name, token.Scope, token.Collections)
	identity.RemainingTime = min(token.ExpiresAt.Sub(now), NamedTokenLease-age)
	return identity, a.checkExpiry(token.Scope, token.ExpiresAt.Unix(), now)
}

// namedCredential is the rpc.Credential of a connection that has presented a named token.
type namedCredential struct {
	authority *Authority
	hash      TokenHash
	address   string
}

// NewNamedCredential does not verify token, so its connection can serve reads without the metadata nodes.
func (a *Authority) NewNamedCredential(token, address string) rpc.Credential {
	return &namedCredential{a, HashToken(token), address}
}

func (c *namedCredential) Identify() (rpc.Caller, error) {
	identity, err := c.authority.identifyNamed(c.hash)
	identity.Address = c.address
	return identity.Caller, err
}

func (c *namedCredential) TryIdentify() (rpc.Caller, bool) {
	token, age, found := c.authority.findLeasedToken(c.hash)
	if !found {
		return rpc.Caller{}, false
	}
	identity, err := c.authority.newNamedIdentity(token, age)
	identity.Address = c.address
	return identity.Caller, err == nil
}
