package collection

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// A read token is "<file id>.<expiry in Unix seconds>.<signature>". The signature is the HMAC-SHA-256 of the
// text before the last dot, in hex. The HMAC's key is the text of the read key, without any decoding.
const (
	readKeyLength   = 64
	signatureLength = 2 * sha256.Size
	// MaxTokenLength exceeds the length of every valid read token.
	MaxTokenLength = 160
)

var errMalformedToken = errors.New("malformed read token: expected FILE_ID.EXPIRY.SIGNATURE, with the expiry in whole Unix seconds and the signature in hex")

// GenerateReadKey returns a new random key.
func GenerateReadKey() string {
	secret := make([]byte, readKeyLength/2)
	rand.Read(secret)
	return hex.EncodeToString(secret)
}

// ReadClaims are what a read token states.
type ReadClaims struct {
	ID        fileid.ID
	ExpiresAt time.Time
}

// SignReadToken returns the token of claims. It truncates the expiry to seconds.
func SignReadToken(readKey string, claims ReadClaims) string {
	signed := claims.ID.String() + "." + strconv.FormatInt(claims.ExpiresAt.Unix(), 10)
	return signed + "." + hex.EncodeToString(computeSignature(readKey, signed))
}

type keyedMAC struct {
	hash.Hash
	readKey string
}

// keyedMACs has *keyedMAC values, by a hash of their key. Creating one costs more than the rest of a verification.
var keyedMACs [1024]sync.Pool

func computeSignature(readKey, signed string) []byte {
	pool := &keyedMACs[xxhash.Sum64String(readKey)%uint64(len(keyedMACs))]
	mac, _ := pool.Get().(*keyedMAC)
	if mac == nil || mac.readKey != readKey {
		mac = &keyedMAC{hmac.New(sha256.New, []byte(readKey)), readKey}
	}
	defer pool.Put(mac)
	defer mac.Reset()
	mac.Write([]byte(signed))
	return mac.Sum(nil)
}

// maxExpiryUnix is in the year 5138. A larger expiry is in milliseconds, and would make its link permanent.
const maxExpiryUnix = 1e11

// ParseReadToken returns the claims of token. It does not verify them.
func ParseReadToken(token string) (ReadClaims, error) {
	idText, rest, _ := strings.Cut(token, ".")
	expiryText, signature, _ := strings.Cut(rest, ".")
	if len(token) > MaxTokenLength || len(signature) != signatureLength {
		return ReadClaims{}, errMalformedToken
	}
	id, idErr := fileid.ParseAny(idText)
	expiry, expiryErr := strconv.ParseUint(expiryText, 10, 64)
	if idErr != nil || expiryErr != nil || expiry > maxExpiryUnix {
		return ReadClaims{}, errMalformedToken
	}
	return ReadClaims{id, time.Unix(int64(expiry), 0)}, nil
}

// VerifyReadToken returns the claims of token if readKey has signed it, and it has not expired at now. An empty readKey verifies nothing.
func VerifyReadToken(readKey, token string, now time.Time) (ReadClaims, error) {
	claims, err := ParseReadToken(token)
	if err != nil {
		return claims, err
	}
	signedLength := len(token) - signatureLength - 1
	signature, err := hex.DecodeString(token[signedLength+1:])
	switch {
	case err != nil:
		return ReadClaims{}, errMalformedToken
	case readKey == "" || !hmac.Equal(signature, computeSignature(readKey, token[:signedLength])):
		return ReadClaims{}, errors.New("the read token was not signed with the current key of the file's collection")
	case !now.Before(claims.ExpiresAt):
		return ReadClaims{}, fmt.Errorf("the read token expired at %s; the cluster's clock reads %s", claims.ExpiresAt.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return claims, nil
}
