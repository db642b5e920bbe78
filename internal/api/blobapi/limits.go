package blobapi

import (
	"cmp"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// CheckSize returns a TooLarge error if size exceeds maxSize.
func CheckSize(size, maxSize int64) error {
	if size > maxSize {
		return rpc.Errorf(rpc.TooLarge, "the content exceeds the limit of %d bytes", maxSize)
	}
	return nil
}

// GetMaxSize returns the smaller of a server's limit and a token's.
func GetMaxSize(maxFileSize int64, limits auth.Limits) int64 {
	if limits.MaxSize > 0 {
		return min(maxFileSize, limits.MaxSize)
	}
	return maxFileSize
}

// EnforceType refuses normalized attributes whose type the limits do not permit. Under such limits a file
// without a type is stored with that of its name, because a read would otherwise take it from the content.
func (a *Attributes) EnforceType(limits auth.Limits) error {
	if len(limits.ContentTypes) == 0 {
		return nil
	}
	a.ContentType = cmp.Or(a.ContentType, getTypeOfName(a.Name), binaryType)
	if mediaType, parameters := splitContentType(a.ContentType); !limits.PermitsType(mediaType) || mayHideType(parameters) {
		return rpc.Errorf(rpc.PermissionDenied, "the content type is %q, but the upload token permits only %s", a.ContentType, strings.Join(limits.ContentTypes, ", "))
	}
	return nil
}
