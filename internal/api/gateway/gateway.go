// Package gateway serves the HTTP API through the Go client, so that an ordinary HTTP client gets its
// hedging and retries. It keeps no state.
package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/api/tus"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/clientlinks"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

// queueTimeout replaces the deadline that an HTTP request does not carry.
const queueTimeout = timeouts.Request

// Config describes a gateway.
type Config struct {
	Client client.Config
	// ReadClient returns Client with its token and its authorities read again.
	ReadClient func() (client.Config, error)
	// Address is the host:port on which the gateway listens.
	Address string
	// PublicAddress is returned as publicUrl. Optional; the default is the request's Host.
	PublicAddress string
	// TusAddress is PublicAddress with the scheme, if the operator gave one. The URLs of tus uploads start with it.
	TusAddress string
	// LendToken makes the gateway use its own token for local callers that send none. It is off by default,
	// because a TCP proxy is indistinguishable from a local program. See journal/bugs/gateway-lends-token.md.
	LendToken bool
	// MemoryLimit bounds the bytes of content in memory. A quarter is for reads, and the rest for uploads.
	MemoryLimit int64
	// SharesBatchSignatures is client.AssignOptions.SharedSignature for every assign.
	SharesBatchSignatures bool
	// CacheMaxAge is the argument of blobapi.NewCacheControl.
	CacheMaxAge time.Duration
}

// Server is the node.Service of a gateway.
type Server struct {
	config      Config
	client      *client.Client
	authorities *atomic.Pointer[x509.CertPool]
	index       *indexclient.Client
	tus         *tus.Handler
	links       clientlinks.Reporter
	*authorizer
	uploader                                    uploader
	deleteLimiter                               *admission.DeleteLimiter
	readBuffers                                 *bufferpool.Budget
	files                                       *blobapi.Handler
	assignMetrics, lookupMetrics, submitMetrics blobapi.OperationMetrics
	// lastLocation saves encoding the same location for each assign.
	lastLocation atomic.Pointer[encodedLocation]
}

// New returns a gateway. It connects in the background.
func New(config Config, environment node.Environment) (*Server, error) {
	config.Client.LocalAddress = environment.SourceAddress
	authorities := new(atomic.Pointer[x509.CertPool])
	if config.Client.TLS != nil {
		authorities.Store(config.Client.TLS.RootCAs)
		config.Client.TLS = auth.NewReloadableTLS(authorities.Load)
	}
	config.Client.QueueTimeout = queueTimeout
	store, err := client.New(config.Client)
	if err != nil {
		return nil, err
	}
	store.ServeRemoteCallers(admission.HasClientClosed)
	readLimit := config.MemoryLimit / 4
	s := &Server{
		config: config, client: store, authorities: authorities, authorizer: newAuthorizer(config, store),
		uploader: uploader{bufferpool.NewBudget(config.MemoryLimit - readLimit)}, readBuffers: bufferpool.NewBudget(readLimit),
		deleteLimiter: environment.Admission.NewGatewayDeleteLimiter(admission.GatewayDeleteLimit, environment.Metrics),
	}
	store.WatchMemory(s.readBuffers, s.uploader.buffers)
	store.WatchConnections(environment.Admission.IsLowOnConnections)
	s.links = clientlinks.Reporter{
		Metadata: store.MetadataNodes(), Address: config.Address, Zone: environment.Zone, IsGateway: true,
		DescribeAuditProblem: environment.Audit.DescribeProblem,
	}
	s.index = indexclient.Connect(store.MetadataNodes())
	s.index.WatchMemory(s.readBuffers, s.uploader.buffers)
	if s.tus, err = s.newTusHandler(environment); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	s.files = &blobapi.Handler{
		Backend: s, Buffers: s.uploader.buffers, MaxFileSize: unlimitedSize, ClientTimeout: httpapi.StallTimeout,
		Metrics: blobapi.NewMetrics(environment.Metrics, "gateway"), CacheControl: blobapi.NewCacheControl(config.CacheMaxAge), CacheMaxAge: config.CacheMaxAge,
	}
	promauto.With(environment.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_gateway_request_memory_bytes", Help: "Memory of the requests in progress, which the memory limit bounds.",
	}, func() float64 { return float64(s.uploader.buffers.GetUsedBytes() + s.readBuffers.GetUsedBytes()) })
	environment.Admission.WatchReadMemory(s.readBuffers)
	addOperation := s.files.Metrics.AddOperation
	s.assignMetrics, s.lookupMetrics, s.submitMetrics = addOperation("assign"), addOperation("lookup"), addOperation("submit")
	return s, nil
}

// ServeHTTP serves the HTTP API that docs/http-api.md describes.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var err error
	switch path, startTime := r.URL.Path, time.Now(); path {
	case "/dir/assign":
		err = s.serveAssign(w, r)
		s.assignMetrics.Observe(startTime, 0, err)
	case "/dir/lookup":
		err = httpapi.ServeLookup(w, r, s)
		s.lookupMetrics.Observe(startTime, 0, err)
	case "/submit":
		var byteCount int64
		byteCount, err = s.files.ServeSubmit(w, r, s)
		s.submitMetrics.Observe(startTime, byteCount, err)
	case "/cluster/healthz":
		err = s.CheckReady(r.Context())
	case "/cluster/status":
		// SeaweedFS's clients send their requests to the leader that this names.
		httpapi.WriteJSON(w, r, http.StatusOK, map[string]any{"IsLeader": true, "Leader": s.getLocation(r).URL, "Peers": []string{}})
	default:
		if tus.HasPath(path) {
			err = s.tus.ServeRequest(w, r)
		} else if err = httpapi.CheckFilePath(path); err == nil {
			err = s.files.ServeFile(w, r)
		}
	}
	if err != nil {
		writeError(w, err)
	}
}

// writeError reports an error of the client. A stale location is not an error in the caller's request.
func writeError(w http.ResponseWriter, err error) {
	if rpc.CodeOf(err) == rpc.Misdirected {
		err = rpc.Errorf(rpc.Unavailable, "%w", err)
	}
	httpapi.WriteError(w, err)
}

// WriteRefusal implements node.RefusalWriter.
func (s *Server) WriteRefusal(w http.ResponseWriter, r *http.Request, err error) {
	httpapi.CleanPath(r.URL)
	writeError(w, tus.ConvertTemporaryError(w, r, err))
}

// Run closes the lease on the index when ctx ends, and then the client, whose connections that needs.
func (s *Server) Run(ctx context.Context) error {
	var reports sync.WaitGroup
	reports.Go(func() { s.links.Run(ctx) })
	s.index.Run(ctx)
	reports.Wait()
	s.tus.Close()
	return s.client.Close()
}

// CheckReady returns nil if the gateway reaches a majority of the metadata nodes, and they accept its token, if it has one.
func (s *Server) CheckReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	token := *s.ownToken.Load()
	if err := checkMajority(ctx, s.client); err != nil || !s.isSecured || token == "" {
		return err
	}
	if err := checkAuthentic(ctx, s.metadata, token); err != nil {
		return rpc.Errorf(rpc.Unavailable, "the gateway's own token (--token-file): %s", err.Error())
	}
	return nil
}

// checkMajority looks up volume 0, whose absence only a majority can confirm.
func checkMajority(ctx context.Context, store *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	_, err := protocol.Lookup.CallAny(ctx, store.MetadataNodes(), &protocol.LookupRequest{})
	if rpc.CodeOf(err) == rpc.NotFound {
		return nil
	}
	return err
}

// Drain does nothing, because a gateway has no state.
func (s *Server) Drain(context.Context) {}

// Reload implements node.Reloader.
func (s *Server) Reload() error {
	config, err := s.config.ReadClient()
	if err != nil {
		return err
	}
	if config.TLS != nil {
		if err := s.checkNewToken(config.Token, config.TLS); err != nil {
			return fmt.Errorf("--token-file: %w", err)
		}
		s.authorities.Store(config.TLS.RootCAs)
	}
	s.client.SetToken(config.Token)
	s.ownToken.Store(&config.Token)
	return nil
}

// checkNewToken accepts a token only if a metadata node finds it authentic. The node repeats a reload that fails.
func (s *Server) checkNewToken(token string, newTLS *tls.Config) error {
	if token == *s.ownToken.Load() {
		return nil
	}
	if err := auth.CheckFormat(token); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeouts.Request)
	defer cancel()
	// The client's connections present the previous token, which may be retired.
	pool := rpc.NewPool(rpc.Dialer{TLS: newTLS, LocalAddress: s.config.Client.LocalAddress})
	defer pool.Close()
	return checkAuthentic(ctx, rpc.NewGroup(pool, s.metadata.ListAddresses()), token)
}

// checkAuthentic returns nil if a metadata node finds token valid for any scope.
func checkAuthentic(ctx context.Context, metadata *rpc.Group, token string) error {
	_, err := protocol.VerifyToken.CallAny(ctx, metadata, &protocol.VerifyTokenRequest{Token: token, Scope: uint32(auth.ScopeAssign)})
	if code := rpc.CodeOf(err); code == rpc.PermissionDenied {
		return nil // The token is authentic, and has a lower scope.
	} else if code.IsNodeSpecific() {
		return fmt.Errorf("no metadata node has verified the token: %w", err)
	}
	return err
}
