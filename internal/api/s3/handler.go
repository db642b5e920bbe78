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
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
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
	r := &request{Request: httpRequest, handler: h, ctx: httpRequest.Context(), startTime: time.Now()}
	r.initialize(w)
	err := r.serveOperation()
	if err != nil {
		err = rpc.Errorf(rpc.Code(r.reportError(err)), "%w", err)
	}
	h.metrics[r.class].Observe(r.startTime, r.contentSize, err)
	if r.phase == phaseAborted {
		panic(http.ErrAbortHandler)
	}
}

// WriteRefusal implements node.SecondaryAPI.
func (h *Handler) WriteRefusal(w http.ResponseWriter, err error) {
	refusal, _ := convertError(err)
	var r response
	r.initialize(w)
	r.writeError(refusal, "")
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
	byteCount := requestMemory
	if r.class == classList {
		byteCount = listingMemory
	}
	defer func() { r.getBudget().Unreserve(r.reservedBytes) }()
	if err := r.reserveMemory(byteCount); err != nil {
		return err
	}
	if r.signature, err = signature.Parse(r.Request, r.query, r.virtualBucket, r.startTime); err != nil {
		return err
	}
	r.session, err = r.handler.openSession(r.ctx, r.signature)
	if err := cmp.Or(err, checkHeaderSupport(r.Header)); err != nil {
		return err
	}
	r.session.RemoteAddress = r.RemoteAddr
	if err := r.enforceChecks(route.honored); err != nil {
		return err
	}
	if !r.isRead() {
		r.ctx = indexclient.WithOrigin(r.ctx, r.newOrigin())
	}
	return route.serve(r)
}

func (r *request) getBudget() *bufferpool.Budget {
	if r.isRead() {
		return r.handler.config.ReadBuffers
	}
	return r.handler.config.UploadBuffers
}

// reserveMemory counts byteCount bytes until the operation ends.
func (r *request) reserveMemory(byteCount int) error {
	err := r.getBudget().Reserve(byteCount, bufferpool.ShareRequest)
	if err == nil {
		r.reservedBytes += byteCount
	}
	return err
}

// openSession takes nil for an anonymous request.
func (h *Handler) openSession(ctx context.Context, signed *signature.Signature) (*objects.Session, error) {
	if signed == nil {
		return h.store.NewAnonymousSession(), nil
	}
	return h.store.NewSession(ctx, signed.AccessKeyID, func(secret string) error { return signed.Verify(&h.signingKeys, secret) })
}
