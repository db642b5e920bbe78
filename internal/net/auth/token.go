package auth

import (
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A token is the unpadded base64url encoding of 42 bytes, with big-endian integers:
//
//	0         1       2        6            14          18           19          22    42
//	+---------+-------+--------+------------+-----------+------------+-----------+-----+
//	| version | scope | key id | expires at | volume id | extra keys | first key | MAC |
//	+---------+-------+--------+------------+-----------+------------+-----------+-----+
//
// The MAC is HMAC-SHA-256 of the preceding bytes, truncated. The expiry is in Unix seconds.
// Bytes 14 to 21 are zero except in tokens for files. Limits may follow the token.
// See journal/tokens.md for why this is not a JWT.
const (
	claimsSize  = 22
	macSize     = 20
	tokenSize   = claimsSize + macSize
	tokenLength = tokenSize / 3 * 4
)

// MaxClockSkew is how long after its expiry a token for files is still accepted. It is issued for one minute
// by one node and verified by another, so without this leeway one wrong clock would fail uploads.
const MaxClockSkew = 5 * time.Minute

type claims struct {
	scope              Scope
	expiresAt          int64
	volumeID, firstKey uint32
	// extraKeyCount is the number of keys after firstKey that the token also covers.
	extraKeyCount uint8
}

func (c claims) coversKey(volumeID, key uint32) bool {
	return c.volumeID == volumeID && c.firstKey <= key && key <= c.firstKey+uint32(c.extraKeyCount)
}

// encode returns a token without its key id and MAC.
func (c claims) encode() (raw [tokenSize]byte) {
	raw[0], raw[1] = getTokenVersion(c.scope), byte(c.scope)
	binary.BigEndian.PutUint64(raw[6:], uint64(c.expiresAt))
	binary.BigEndian.PutUint32(raw[14:], c.volumeID)
	binary.BigEndian.PutUint32(raw[18:], c.firstKey)
	raw[18] = c.extraKeyCount
	return raw
}

// getTokenVersion makes release 0.1.0 refuse the scopes above ScopeAdmin, which it would take to include all others.
func getTokenVersion(scope Scope) byte {
	if scope > ScopeAdmin {
		return 2
	}
	return 1
}

func (a *Authority) sign(c claims) string {
	keys := a.keys.Load()
	if keys == nil {
		return ""
	}
	key, raw := (*keys)[0], c.encode()
	binary.BigEndian.PutUint32(raw[2:], key.id)
	mac := key.computeMAC([claimsSize]byte(raw[:]))
	copy(raw[claimsSize:], mac[:])
	var text [tokenLength]byte
	base64.RawURLEncoding.Encode(text[:], raw[:])
	return string(text[:])
}

// verify checks a token's format, signature and expiry. It uses required only in error messages, and returns the claims also with ErrExpired.
func (a *Authority) verify(token string, required Scope) (claims, error) {
	if token == "" {
		return claims{}, rpc.Errorf(rpc.Unauthenticated, "missing token: send \"Authorization: Bearer <token>\" with scope %q", required)
	}
	var raw [tokenSize]byte
	token, encodedLimits, isRestricted := strings.Cut(token, limitsSeparator)
	if !decodeToken(&raw, token) || isRestricted && Scope(raw[1]) != scopeUpload && Scope(raw[1]) != scopeDelete {
		return claims{}, rpc.Errorf(rpc.Unauthenticated, "malformed token")
	}
	keyID := binary.BigEndian.Uint32(raw[2:])
	key := a.findKey(keyID)
	if key == nil {
		return claims{}, rpc.Errorf(rpc.Unauthenticated, "token was signed by key %08x, %w", keyID, ErrUnknownKey)
	}
	mac := key.computeMAC([claimsSize]byte(raw[:]))
	if isRestricted {
		mac = chainMAC(mac, encodedLimits)
	}
	if !hmac.Equal(mac[:], raw[claimsSize:]) {
		return claims{}, rpc.Errorf(rpc.Unauthenticated, "token has an invalid signature")
	}
	c := claims{
		scope:         Scope(raw[1]),
		expiresAt:     int64(binary.BigEndian.Uint64(raw[6:])),
		volumeID:      binary.BigEndian.Uint32(raw[14:]),
		firstKey:      binary.BigEndian.Uint32(raw[18:]) % fileid.KeyLimit,
		extraKeyCount: raw[18],
	}
	return c, a.checkExpiry(c.scope, c.expiresAt, time.Now())
}

// checkExpiry also records the use of an authentic token.
func (a *Authority) checkExpiry(scope Scope, expiresAtUnix int64, now time.Time) error {
	now, expiry := now.UTC(), time.Unix(expiresAtUnix, 0).UTC()
	if !scope.isForFiles() {
		a.expiries.recordUse(scope, expiresAtUnix, now)
	}
	if overdue := now.Sub(expiry); overdue > 0 && (!scope.isForFiles() || overdue > MaxClockSkew) {
		return rpc.Errorf(rpc.Unauthenticated, "%w at %s; this node's clock reads %s", ErrExpired, expiry.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return nil
}

// getStatedScope does not verify the token.
func getStatedScope(token string) (scope Scope, isWellFormed bool) {
	if scope, isNamed := parseNamedScope(token); isNamed {
		return scope, true
	}
	var raw [tokenSize]byte
	token, _, _ = strings.Cut(token, limitsSeparator)
	isWellFormed = decodeToken(&raw, token)
	return Scope(raw[1]), isWellFormed
}

// GetExpiry returns the expiry that a token states, or the Unix epoch. It does not verify the token.
func GetExpiry(token string) time.Time {
	var raw [tokenSize]byte
	decodeToken(&raw, token[:min(len(token), tokenLength)])
	return time.Unix(int64(binary.BigEndian.Uint64(raw[6:])), 0)
}

// CheckFormat returns an error unless token has the form of a token without limits. It does not verify the token.
func CheckFormat(token string) error {
	if !IsNamedToken(token) && !decodeToken(new([tokenSize]byte), token) {
		return rpc.Errorf(rpc.Unauthenticated, "malformed token of %d characters, expected the %d that \"smalti token\" prints, or a named token", len(token), tokenLength)
	}
	return nil
}

// CheckStatedScope returns nil if the scope that token states includes required. It does not verify the token.
func CheckStatedScope(token string, required Scope) error {
	if scope, isWellFormed := getStatedScope(token); isWellFormed && !scope.includes(required) {
		return newScopeError(scope, required)
	}
	return CheckFormat(token)
}

// ErrExpired is the cause of refusing a token that is valid except for its expiry.
var ErrExpired = errors.New("token expired")

// ErrUnknownKey is wrapped by the error for a token whose key this node does not have.
var ErrUnknownKey = errors.New("which is retired or belongs to another cluster")

func decodeToken(raw *[tokenSize]byte, token string) bool {
	if len(token) != tokenLength {
		return false
	}
	var text [tokenLength]byte
	copy(text[:], token)
	size, err := base64.RawURLEncoding.Decode(raw[:], text[:])
	return err == nil && size == tokenSize && raw[0] == getTokenVersion(Scope(raw[1]))
}

func (a *Authority) findKey(id uint32) *Key {
	for _, key := range *a.keys.Load() {
		if key.id == id {
			return key
		}
	}
	return nil
}
