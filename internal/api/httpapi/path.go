package httpapi

import (
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ParseFilePath parses the SeaweedFS forms of a file's URL path. name is empty except in the last form.
//
//	/17,00002a01c4f1e9a07b3d5528[.jpg]
//	/17/00002a01c4f1e9a07b3d5528[.jpg]
//	/17/00002a01c4f1e9a07b3d5528/name.jpg
func ParseFilePath(path string) (id fileid.ID, name string, err error) {
	text := strings.Trim(path, "/")
	if volume, rest, found := strings.Cut(text, "/"); found {
		rest, name, _ = strings.Cut(rest, "/")
		text = volume + "," + rest
	}
	text, _, _ = strings.Cut(text, ".")
	if id, err = fileid.ParseAny(text); err != nil {
		return fileid.ID{}, "", rpc.Errorf(rpc.InvalidArgument, "%v", err)
	}
	return id, name, nil
}

// CheckFilePath returns NotFound for a path that does not start with a volume id.
func CheckFilePath(path string) error {
	if len(path) < 2 || path[1] < '0' || path[1] > '9' {
		return rpc.Errorf(rpc.NotFound, "path %.64q is neither an endpoint nor a file id", path)
	}
	return nil
}
