package auth

import (
	"encoding/base64"
	"encoding/binary"
	"time"
)

// UploadKeys are the consecutive keys of one volume that an upload token covers.
type UploadKeys struct {
	Volume, FirstKey, Count uint32
}

// GetUploadKeys returns the keys that an upload token states, and false for any other text. It does not verify the token.
func GetUploadKeys(token string) (keys UploadKeys, isUploadToken bool) {
	var raw [tokenSize]byte
	if !decodeToken(&raw, token[:min(len(token), tokenLength)]) || Scope(raw[1]) != scopeUpload {
		return keys, false
	}
	keys.Count, raw[18] = uint32(raw[18])+1, 0
	keys.Volume, keys.FirstKey = binary.BigEndian.Uint32(raw[14:]), binary.BigEndian.Uint32(raw[18:])
	return keys, true
}

// FormatUnsignedToken returns the upload token of a cluster without credentials. It authorizes nothing, and
// only tells a tus creation the volume of its assign, and so its collection and ttl.
func (k UploadKeys) FormatUnsignedToken(expiresAt time.Time) string {
	raw := claims{scope: scopeUpload, expiresAt: expiresAt.Unix(), volumeID: k.Volume, firstKey: k.FirstKey, extraKeyCount: uint8(k.Count - 1)}.encode()
	return base64.RawURLEncoding.EncodeToString(raw[:])
}
