// Package s3 serves the S3 API that docs/s3.md describes. It translates between HTTP and package objects.
package s3

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// requestMemory covers the goroutine and the calls of a request.
const requestMemory = 8 << 10

// Config has the dependencies of a Handler.
type Config struct {
	objects.Config
	// ReadBuffers bounds the memory of downloads and listings.
	ReadBuffers *bufferpool.Budget
	// Domains, in lower case, are the host names whose subdomains name buckets.
	Domains []string
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Handler is safe for concurrent use.
type Handler struct {
	config      Config
	store       *objects.Store
	signingKeys signature.KeyCache
	metrics     map[operationClass]*blobapi.OperationMetrics
	failureLog  rate.Sometimes
}

// NewHandler returns a handler, and registers the metrics smalti_s3_request_*.
func NewHandler(config Config) *Handler {
	metrics := blobapi.NewMetrics(config.Metrics, "s3")
	return &Handler{
		config: config, store: objects.NewStore(config.Config), failureLog: rate.Sometimes{Interval: time.Second},
		metrics: map[operationClass]*blobapi.OperationMetrics{
			classUpload: &metrics.Uploads, classRead: &metrics.Reads, classDelete: &metrics.Deletes,
			classList: new(metrics.AddOperation("list")), classOther: new(metrics.AddOperation("other")),
		},
	}
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, httpRequest *http.Request) {
	r := &request{Request: httpRequest, response: newResponse(w), handler: h, ctx: httpRequest.Context(), startTime: time.Now()}
	err := r.serveOperation()
	if err != nil {
		err = rpc.Errorf(rpc.Code(r.reportError(err)), "%w", err)
	}
	h.metrics[r.class].Observe(r.startTime, r.contentSize, err)
}

// WriteRefusal implements node.SecondaryAPI.
func (h *Handler) WriteRefusal(w http.ResponseWriter, err error) {
	refusal, _ := convertError(err)
	new(newResponse(w)).writeError(refusal, "")
}

func (r *request) serveOperation() error {
	if err := r.parseTarget(); err != nil {
		return err
	}
	if r.Method == http.MethodOptions {
		return r.servePreflight()
	}
	if err := r.addCORSHeaders(); err != nil {
		return err
	}
	route, err := r.findRoute()
	if err != nil {
		return err
	}
	r.class = route.class
	budget, byteCount := r.handler.config.UploadBuffers, requestMemory
	if r.isRead() {
		budget = r.handler.config.ReadBuffers
	}
	if r.class == classList {
		byteCount = listingMemory
	}
	if err := budget.Reserve(byteCount, bufferpool.ShareRequest); err != nil {
		return err
	}
	defer budget.Unreserve(byteCount)
	if r.signature, err = signature.Parse(r.Request, r.query, r.virtualBucket, r.startTime); err != nil {
		return err
	}
	r.session, err = r.handler.openSession(r.ctx, r.signature)
	if err := cmp.Or(err, checkHeaderSupport(r.Header)); err != nil {
		return err
	}
	r.session.RemoteAddress = r.RemoteAddr
	return route.serve(r)
}

// openSession takes nil for an anonymous request.
func (h *Handler) openSession(ctx context.Context, signed *signature.Signature) (*objects.Session, error) {
	if signed == nil {
		return h.store.NewAnonymousSession(), nil
	}
	return h.store.NewSession(ctx, signed.AccessKeyID, func(secret string) error { return signed.Verify(&h.signingKeys, secret) })
}
