package blobapi

import (
	"net/http"
	"net/url"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// Handler serves the requests for files. All fields are required.
type Handler struct {
	Backend Backend
	// Buffers is charged for the memory of the form parser and the decompressor.
	Buffers     *bufferpool.Budget
	MaxFileSize int64
	// ClientTimeout ends an upload that makes no progress for this long, or falls this far behind minClientRate.
	ClientTimeout time.Duration
	Metrics       *Metrics
	// CacheControl is a result of NewCacheControl.
	CacheControl []string
	// CacheMaxAge is its argument.
	CacheMaxAge time.Duration
}

// fileRequest is an HTTP request for a file.
type fileRequest struct {
	*http.Request
	id fileid.ID
	// pathName is the file name at the end of the URL path, if there is one.
	pathName string
	query    url.Values
	// class is set only in an upload.
	class httpapi.ClassParameters
}

// operation replies unless it returns an error. byteCount is the content that it uploaded, read or deleted.
type operation func(h *Handler, w http.ResponseWriter, r fileRequest) (byteCount int64, err error)

// ServeFile replies to a request whose path is a file id, unless it returns an error.
func (h *Handler) ServeFile(w http.ResponseWriter, r *http.Request) error {
	switch {
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return h.runOperation(w, r, (*Handler).serveRead, &h.Metrics.Reads)
	case r.Method == http.MethodPut || r.Method == http.MethodPost:
		return h.runOperation(w, r, (*Handler).serveUpload, &h.Metrics.Uploads)
	case httpapi.RequireMethod(w, r, http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete):
		return h.runOperation(w, r, (*Handler).serveDelete, &h.Metrics.Deletes)
	}
	return nil
}

func (h *Handler) runOperation(w http.ResponseWriter, r *http.Request, serve operation, metrics *OperationMetrics) (err error) {
	startTime := time.Now()
	request := fileRequest{Request: r}
	var byteCount int64
	if request.id, request.pathName, err = httpapi.ParseFilePath(r.URL.Path); err == nil {
		if r.Method == http.MethodPut || r.Method == http.MethodPost {
			request.query, request.class, err = httpapi.ParseUploadQuery(r)
		} else {
			request.query, err = httpapi.ParseQuery(r)
		}
		if err == nil {
			byteCount, err = serve(h, w, request)
		}
	}
	metrics.Observe(startTime, byteCount, err)
	return err
}

func (h *Handler) serveDelete(w http.ResponseWriter, r fileRequest) (int64, error) {
	ctx, err := h.Backend.AuthorizeDelete(r.Request, r.id)
	if err != nil {
		return 0, err
	}
	r.Request = r.WithContext(ctx) // The conditions read the file in the name of the same caller.
	if isMet, err := h.checkConditions(r); err != nil {
		return 0, err
	} else if !isMet {
		httpapi.WriteErrorStatus(w, http.StatusPreconditionFailed, "the file fails If-Match, If-None-Match or If-Unmodified-Since, and was not deleted")
		return 0, nil
	}
	size, err := h.Backend.DeleteFile(ctx, r.id)
	if err == nil {
		httpapi.WriteJSON(w, r.Request, http.StatusAccepted, map[string]int64{"size": size})
	}
	return size, err
}
