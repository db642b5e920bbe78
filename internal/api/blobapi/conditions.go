package blobapi

import (
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// checkConditions evaluates the conditional headers of a delete (RFC 9110, section 13.1).
// A deleted file meets them, so that a delete can be repeated. Any other absent file is an error,
// because its upload could commit between this check and the delete.
func (h *Handler) checkConditions(r fileRequest) (isMet bool, err error) {
	if len(r.Header["If-Match"])+len(r.Header["If-None-Match"])+len(r.Header["If-Unmodified-Since"]) == 0 {
		return true, nil
	}
	maxModifyTime, err := parseConditions(r.Header)
	if err != nil {
		return false, err
	}
	file, err := h.Backend.OpenFile(r.Request, r.id, Range{})
	if rpc.CodeOf(err) == rpc.NotFound && strings.HasSuffix(err.Error(), rpc.DeletedMarker) {
		return true, nil
	} else if rpc.CodeOf(err) == rpc.NotFound && strings.Contains(err.Error(), rpc.ImportableMarker) {
		// Applications take NotFound for success, and a recorded delete would also take a file that fails the condition.
		return false, rpc.Errorf(rpc.Unavailable, "the condition cannot be evaluated; delete the file without one, or after the import: %v", err)
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	info := file.GetInfo()
	switch etag := formatETag(info.Checksum); {
	case r.Header["If-None-Match"] != nil && httpapi.ContainsETag(r.Header["If-None-Match"], etag, "W/"):
		return false, nil
	case r.Header["If-Match"] != nil:
		return httpapi.ContainsETag(r.Header["If-Match"], etag, ""), nil
	case maxModifyTime != nil && info.ModifiedAt == 0:
		return false, rpc.Errorf(rpc.InvalidArgument, "If-Unmodified-Since cannot be evaluated, since the file has no modification time: use If-Match")
	}
	return maxModifyTime == nil || info.ModifiedAt <= maxModifyTime.Unix(), nil
}

// etagListPattern matches * or a list of ETags, whose quotes are optional.
var etagListPattern = regexp.MustCompile(`^[\s,]*(?:(?:W/)?(?:"[^"\s]+"|[\w*-]+)\s*(?:,[\s,]*|$))+$`)

// parseConditions refuses a malformed condition, which would otherwise permit the delete. A malformed If-Match matches no file.
// maxModifyTime is nil without If-Unmodified-Since.
func parseConditions(header http.Header) (maxModifyTime *time.Time, err error) {
	if values := header["If-None-Match"]; values != nil && !etagListPattern.MatchString(strings.Join(values, ",")) {
		return nil, rpc.Errorf(rpc.InvalidArgument, "If-None-Match is %.100q, expected ETags or *", strings.Join(values, ","))
	}
	values := header["If-Unmodified-Since"]
	if values == nil {
		return nil, nil
	}
	date, err := httpapi.ParseDate(strings.Join(values, ","))
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "If-Unmodified-Since is %.100q, expected an HTTP date", strings.Join(values, ","))
	}
	return &date, nil
}
