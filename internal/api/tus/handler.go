// Package tus serves the resumable uploads that docs/tus.md describes, with tusd's handler over the name index.
//
// An upload is a row of the index, and its parts are files of a reserved collection. There is no lock: a part is
// appended only at the offset at which it was received, and the first complete copy that the index records is the file.
package tus

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	tusd "github.com/tus/tusd/v2/pkg/handler"
	"golang.org/x/exp/slog"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

const (
	basePath     = "/files"
	fileIDHeader = "Smalti-File-Id"
	// maxUploadSize needs no more parts than an upload may have.
	maxUploadSize = schema.MaxResumablePartCount * minPartSize
	// requestMemory covers the goroutines and the calls of a request.
	requestMemory = 16 << 10
)

// Config has the dependencies of a Handler.
type Config struct {
	Client *client.Client
	Index  *indexclient.Client
	// Buffers bounds the memory of parts and copies.
	Buffers *bufferpool.Budget
	// IndexTimeout bounds each call of the index, with its retries.
	IndexTimeout time.Duration
	// AuthorizeCreation returns what the request's token permits. requested is the class that the request names.
	AuthorizeCreation func(r *http.Request, requested httpapi.ClassParameters) (Permission, error)
	LookUpVolume      func(ctx context.Context, volume uint32) (*protocol.LookupResponse, error)
	// PublicAddress is the address or URL for browsers, or empty.
	PublicAddress string
	Metrics       prometheus.Registerer
	// Audit may be nil.
	Audit *audit.Log
}

// Handler is safe for concurrent use.
type Handler struct {
	store        *store
	protocol     http.Handler
	metrics      map[string]*blobapi.OperationMetrics
	otherMetrics blobapi.OperationMetrics
}

// NewHandler returns a handler that the caller closes, and registers the metrics smalti_tus_*.
func NewHandler(config Config) (*Handler, error) {
	store, composer := newStore(config), tusd.NewStoreComposer()
	composer.UseCore(store)
	composer.UseTerminater(store)
	handler, err := tusd.NewHandler(tusd.Config{
		StoreComposer: composer, BasePath: basePath, MaxSize: maxUploadSize, DisableDownload: true, RespectForwardedHeaders: true,
		Cors:                             &tusd.CorsConfig{Disable: true}, // The node applies --cors-origins.
		GracefulRequestCompletionTimeout: time.Nanosecond,                 // Saving has the context of the store.
		Logger:                           slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{Level: slog.LevelError + 1})),
	})
	if err != nil {
		store.cancel()
		return nil, err
	}
	metrics := blobapi.NewMetrics(config.Metrics, "tus")
	store.finishedCount = promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "smalti_tus_finished_uploads_total", Help: "Resumable uploads whose file this gateway has saved.",
	})
	return &Handler{
		store: store, protocol: http.StripPrefix(basePath, handler), otherMetrics: metrics.AddOperation("other"),
		metrics: map[string]*blobapi.OperationMetrics{
			http.MethodPost: new(metrics.AddOperation("create")), http.MethodPatch: &metrics.Uploads,
			http.MethodHead: &metrics.Reads, http.MethodDelete: &metrics.Deletes,
		},
	}, nil
}

// Close cancels the copies in progress. The next request for such an upload repeats its copy.
func (h *Handler) Close() { h.store.cancel() }

// HasPath reports whether a path from httpapi.CleanPath belongs to the handler.
func HasPath(path string) bool { return path == basePath || strings.HasPrefix(path, basePath+"/") }

// ServeRequest replies to a request, unless it returns an error.
func (h *Handler) ServeRequest(w http.ResponseWriter, r *http.Request) (err error) {
	e, startTime := &exchange{request: r, header: w.Header()}, time.Now()
	metrics := h.metrics[getMethod(r)]
	if metrics == nil {
		metrics = &h.otherMetrics
	}
	defer func() {
		metrics.Observe(startTime, e.savedSize, err)
		err = ConvertTemporaryError(w, r, err)
	}()
	e.header.Set("Tus-Resumable", "1.0.0")
	e.header.Set("Tus-Version", "1.0.0")
	if err := h.store.Buffers.Reserve(requestMemory, bufferpool.ShareRequest); err != nil {
		return err
	}
	defer h.store.Buffers.Unreserve(requestMemory)
	if err := checkHeaderSupport(r); err != nil {
		return err
	}
	// tusd's goroutines end with the context, which the HTTP server does not cancel after a response.
	ctx, cancel := context.WithCancel(context.WithValue(r.Context(), exchangeKey{}, e))
	defer cancel()
	forwarded := r.WithContext(ctx)
	e.body, forwarded.Body = blobapi.NewPacedBody(w, r), e
	h.protocol.ServeHTTP(e, forwarded)
	h.store.checkRefusedPatch(ctx, e)
	e.checkUnreadBody()
	if location := e.header.Get("Location"); e.status == http.StatusCreated {
		e.header.Set("Location", adjustLocation(location, r, h.store.PublicAddress))
	}
	return e.writeResponse(w)
}

// ConvertTemporaryError selects the status of a tus request that can succeed later, and returns any other err unchanged.
// A HEAD gets 423: after any other failure, tus-js-client abandons the upload and creates another.
// The status 507 promises that an upload is never saved, so only a creation keeps it. No failed one reveals a URL.
func ConvertTemporaryError(w http.ResponseWriter, r *http.Request, err error) error {
	if err == nil || !HasPath(r.URL.Path) {
		return err
	}
	switch method, code := getMethod(r), rpc.CodeOf(err); {
	case method == http.MethodHead && (code == rpc.NoSpace || code.HTTPStatus() == http.StatusServiceUnavailable):
		w.Header().Set("Retry-After", "1")
		return rpc.Errorf(rpc.Code(http.StatusLocked), "%v", err)
	case method != http.MethodPost && code == rpc.NoSpace:
		return rpc.Errorf(rpc.Unavailable, "%v; the upload can be resumed once there is space", err)
	}
	return err
}

// getMethod returns the method that tusd applies.
func getMethod(r *http.Request) string {
	if override := r.Header.Get("X-Http-Method-Override"); r.Method == http.MethodPost && override != "" {
		return override
	}
	return r.Method
}

// uncheckedHeaders are the checksums and conditions that no tus request evaluates.
var uncheckedHeaders = []string{
	"Upload-Checksum", "Content-Md5", "Content-Digest", "Repr-Digest", "Digest", "If-Match", "If-None-Match", "If-Unmodified-Since",
}

// checkHeaderSupport refuses the headers that tusd would ignore, and so save the wrong content.
func checkHeaderSupport(r *http.Request) error {
	header := r.Header
	for _, name := range uncheckedHeaders {
		if _, isTrailer := r.Trailer[name]; isTrailer || header[name] != nil {
			return rpc.Errorf(rpc.InvalidArgument, "%s is not supported in a tus request: turn it off in the client", name)
		}
	}
	if header.Get("Upload-Concat") != "" {
		return rpc.Errorf(rpc.InvalidArgument, "Upload-Concat is not supported: turn off parallel uploads in the client")
	}
	if encoding := header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "identity") {
		return rpc.Errorf(rpc.InvalidArgument, "Content-Encoding is %.32q, expected none in a tus request", encoding)
	}
	return nil
}
