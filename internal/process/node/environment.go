// Package node runs the parts that every process of a cluster has: the listener, TLS, the RPC upgrade,
// health checks, metrics, CORS and graceful shutdown. A Service adds the role.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// Environment is what a node provides to its Service. Only SourceAddress, ClientTLS and Audit may be nil.
type Environment struct {
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Gatherer reads the metrics that Metrics has registered.
	Gatherer prometheus.Gatherer
	// RPC receives the calls of nodes and clients. A Service registers its handlers in its constructor.
	RPC *rpc.Server
	// AuthorizeConnection is what RPC authorizes with.
	AuthorizeConnection func(*http.Request) (rpc.Grant, error)
	// Peers dials other nodes, with this node's source address and certificate.
	Peers *rpc.Pool
	// HTTP is Peers for HTTP requests. It does not follow redirects.
	HTTP *http.Client
	// SourceAddress and ClientTLS are what Peers dials with.
	SourceAddress net.Addr
	ClientTLS     *tls.Config
	// Auth verifies tokens. The Service checks them on its own endpoints.
	Auth *auth.Authority
	// Audit has recorded each call of RPC that needs an admin token. The Service records its deletes.
	Audit *audit.Log
	// Admission has admitted each HTTP request before the Service gets it.
	Admission *admission.Controller
	// Version is the cluster version. The Service raises it when it learns of a higher one.
	Version *version.Active
	// Zone is that of this node, or empty.
	Zone string
	// IsRestart is set if an earlier Service of this process has returned ErrRestart.
	IsRestart bool
}

// ErrRestart is the result of Service.Run that asks for a new Node in the same process.
var ErrRestart = errors.New("the metadata was rebuilt, or this node was rolled back")

// Service is the role of a node: a metadata node, a volume server or a gateway.
type Service interface {
	// ServeHTTP gets every request that the node does not answer itself. It may be called before Run.
	// It must not use the request, its header map or the ResponseWriter after it returns.
	http.Handler
	// Run does the background work until ctx is canceled, then releases all resources.
	// If it returns earlier, the process exits with its error.
	Run(ctx context.Context) error
	// CheckReady returns why the node should get no traffic, or nil.
	CheckReady(ctx context.Context) error
	// Drain starts a graceful shutdown: it steers new work to other nodes, and returns when that has taken
	// effect or ctx expires. The node then finishes the requests in progress and cancels Run.
	Drain(ctx context.Context)
}

// Authorizer checks the requests for metrics and profiles. A Service that implements it replaces Environment.Auth there.
type Authorizer interface {
	Authorize(r *http.Request, required auth.Scope) error
}

// RPCService is a Service that replaces Environment.RPC with a server of its own.
type RPCService interface {
	Service
	GetRPCHandler() http.Handler
}

// Reloader is a Service with credentials of its own, which it reads again when the node does.
type Reloader interface {
	Reload() error
}
