package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"regexp"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Limits restrict what an upload token permits. The zero value restricts nothing.
//
// A restricted token is "<token>.<limits>". The second part is the unpadded base64url encoding of MaxSize
// (8 bytes, big-endian) and the comma-separated ContentTypes. The token's MAC is replaced by an HMAC of
// the second part, keyed with the original MAC. So the holder of a token can add limits without a key,
// and the holder of the result cannot remove them.
type Limits struct {
	// MaxSize is the most bytes of each file, after decompression. 0 is unlimited.
	MaxSize int64
	// ContentTypes, unless empty, are the permitted media types in lower case, such as image/jpeg or image/*.
	ContentTypes []string
}

const (
	limitsSeparator = "."
	maxSizeLength   = 8
	// maxContentTypesLength keeps a restricted token short enough for a URL.
	maxContentTypesLength = 512
)

var contentTypePattern = regexp.MustCompile(`^[a-z]+/(\*|[a-z0-9!#$&^_.+-]+)$`)

// NewLimits normalizes and validates its arguments.
func NewLimits(maxSize int64, contentTypes []string) (Limits, error) {
	limits := Limits{MaxSize: maxSize}
	if maxSize < 0 {
		return limits, rpc.Errorf(rpc.InvalidArgument, "the maximum size %d is negative", maxSize)
	}
	if length := len(strings.Join(contentTypes, ",")); length > maxContentTypesLength {
		return limits, rpc.Errorf(rpc.InvalidArgument, "the content types have %d bytes, more than the limit of %d", length, maxContentTypesLength)
	}
	for _, text := range contentTypes {
		pattern := strings.ToLower(strings.TrimSpace(text))
		if !contentTypePattern.MatchString(pattern) {
			return limits, rpc.Errorf(rpc.InvalidArgument, "content type %q is not a media type such as image/jpeg or image/*", text)
		}
		limits.ContentTypes = append(limits.ContentTypes, pattern)
	}
	return limits, nil
}

// PermitsType reports whether a file may have mediaType, which is in lower case and has no parameters.
func (l Limits) PermitsType(mediaType string) bool {
	for _, pattern := range l.ContentTypes {
		if prefix, isWildcard := strings.CutSuffix(pattern, "*"); pattern == mediaType || isWildcard && strings.HasPrefix(mediaType, prefix) {
			return true
		}
	}
	return len(l.ContentTypes) == 0
}

// Restrict adds the limits to an unrestricted upload token. In a cluster without credentials,
// token is empty, and the result is unsigned.
func (l Limits) Restrict(token string) string {
	if l.MaxSize == 0 && len(l.ContentTypes) == 0 {
		return token
	}
	return appendSignedSuffix(token, append(binary.BigEndian.AppendUint64(nil, uint64(l.MaxSize)), strings.Join(l.ContentTypes, ",")...))
}

func appendSignedSuffix(token string, suffix []byte) string {
	var raw [tokenSize]byte
	decodeToken(&raw, token)
	encode := base64.RawURLEncoding.EncodeToString
	encodedLimits := encode(suffix)
	mac := chainMAC([macSize]byte(raw[claimsSize:]), encodedLimits)
	copy(raw[claimsSize:], mac[:])
	return encode(raw[:]) + limitsSeparator + encodedLimits
}

func chainMAC(mac [macSize]byte, encodedLimits string) [macSize]byte {
	hash := hmac.New(sha256.New, mac[:])
	hash.Write([]byte(encodedLimits))
	return [macSize]byte(hash.Sum(nil))
}

// GetLimits returns the limits that a token states. It does not verify the token.
func GetLimits(token string) (limits Limits) {
	_, encodedLimits, isRestricted := strings.Cut(token, limitsSeparator)
	if !isRestricted {
		return limits
	}
	raw, err := base64.RawURLEncoding.DecodeString(encodedLimits)
	if err != nil || len(raw) < maxSizeLength {
		return limits
	}
	limits.MaxSize = int64(binary.BigEndian.Uint64(raw))
	if len(raw) > maxSizeLength {
		limits.ContentTypes = strings.Split(string(raw[maxSizeLength:]), ",")
	}
	return limits
}
