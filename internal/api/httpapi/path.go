package httpapi

import (
	"net/url"
	"path"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// CleanPath removes the empty segments and the dot segments (RFC 3986, section 5.2.4) from the path of target.
// An escaped slash separates no segments, and the name in the last form of ParseFilePath is left unchanged.
func CleanPath(target *url.URL) {
	if path.Clean(target.Path) == target.Path {
		return
	}
	var segments []string
	for rest := target.EscapedPath(); rest != ""; {
		if isName := len(segments) == 2 && CheckFilePath("/"+segments[0]) == nil; isName {
			segments = append(segments, rest)
			break
		}
		var segment string
		switch segment, rest, _ = strings.Cut(rest, "/"); segment {
		case "", ".":
		case "..":
			segments = segments[:max(len(segments)-1, 0)]
		default:
			segments = append(segments, segment)
		}
	}
	target.RawPath = "/" + strings.Join(segments, "/")
	target.Path, _ = url.PathUnescape(target.RawPath) // EscapedPath returns only valid escapes.
}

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
