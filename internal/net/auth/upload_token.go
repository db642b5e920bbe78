package auth

import "encoding/binary"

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
