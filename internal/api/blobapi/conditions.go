package blobapi

import (
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// checkConditions evaluates the conditional headers of a delete (RFC 9110, section 13.1).
// A deleted file meets them, so that a delete can be repeated. Any other absent file is an error,
// because its upload could commit between this check and the delete.
func (h *Handler) checkConditions(r fileRequest) (isMet bool, err error) {
	if len(r.Header["If-Match"])+len(r.Header["If-None-Match"])+len(r.Header["If-Unmodified-Since"]) == 0 {
		return true, nil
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
	recorder := &statusRecorder{header: http.Header{"Etag": {formatETag(info.Checksum)}}}
	http.ServeContent(recorder, r.Request, "", time.Unix(info.ModifiedAt, 0), strings.NewReader(""))
	return recorder.status != http.StatusPreconditionFailed, nil
}

// statusRecorder is an http.ResponseWriter that keeps only the status.
type statusRecorder struct {
	header http.Header
	status int
}

func (r *statusRecorder) Header() http.Header            { return r.header }
func (r *statusRecorder) WriteHeader(status int)         { r.status = status }
func (r *statusRecorder) Write(data []byte) (int, error) { return len(data), nil }
