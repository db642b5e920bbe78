package node

import (
	"context"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	readinessTimeout = timeouts.Request
	pprofPath        = "/debug/pprof"
	pprofPrefix      = pprofPath + "/"
)

var errShuttingDown = rpc.Errorf(rpc.Unavailable, "node is shutting down")

// handler serves the endpoints that every node has, and passes the rest to the service.
type handler struct {
	service     Service
	authorizer  Authorizer
	upgrade     http.Handler // nil in a gateway.
	clusterID   string       // Empty in a gateway.
	metrics     http.Handler
	corsOrigins []string
	isDraining  atomic.Bool
	// isRefusing keeps new requests from the service, late in a shutdown.
	isRefusing atomic.Bool
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	httpapi.CleanPath(r.URL)
	if len(h.corsOrigins) > 0 && h.applyCORS(w, r) {
		return
	}
	switch path := r.URL.Path; {
	case admission.GetOrigin(r.Context()) == admission.OriginHealthPort && !isMonitoringPath(path):
		httpapi.WriteError(w, rpc.Errorf(rpc.InvalidArgument, "the port of --health-listen serves only health checks, metrics and profiles"))
	case path == rpc.Path && h.upgrade != nil:
		h.upgrade.ServeHTTP(w, r)
	case path == "/healthz":
		httpapi.WriteJSON(w, r, http.StatusOK, map[string]bool{"alive": true})
	case path == "/readyz":
		h.serveReadiness(w, r)
	case path == "/metrics":
		h.serveAuthorized(w, r, auth.ScopeMonitor, h.metrics.ServeHTTP)
	case isProfilePath(path):
		h.serveAuthorized(w, r, auth.ScopeAdmin, serveProfile)
	default:
		h.callService(w, r)
	}
}

func (h *handler) callService(w http.ResponseWriter, r *http.Request) {
	switch err := rpc.CheckClusterID(r.Header.Get(rpc.ClusterHeader), h.clusterID); {
	case err != nil:
		httpapi.WriteError(w, err)
	case h.isRefusing.Load():
		w.Header().Set("Connection", "close")
		h.writeRefusal(w, r, errShuttingDown)
	default:
		h.service.ServeHTTP(w, r)
	}
}

// RefusalWriter is a Service that answers the requests which the node refuses, in an overload or a shutdown.
type RefusalWriter interface {
	WriteRefusal(http.ResponseWriter, *http.Request, error)
}

func (h *handler) writeRefusal(w http.ResponseWriter, r *http.Request, err error) {
	if writer, isWriter := h.service.(RefusalWriter); isWriter {
		writer.WriteRefusal(w, r, err)
	} else {
		httpapi.WriteError(w, err)
	}
}

func (h *handler) serveAuthorized(w http.ResponseWriter, r *http.Request, scope auth.Scope, serve http.HandlerFunc) {
	if err := h.authorizer.Authorize(r, scope); err != nil {
		httpapi.WriteError(w, err)
		return
	}
	serve(w, r)
}

func (h *handler) serveReadiness(w http.ResponseWriter, r *http.Request) {
	if h.isDraining.Load() {
		httpapi.WriteError(w, errShuttingDown)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), readinessTimeout)
	defer cancel()
	if err := h.service.CheckReady(ctx); err != nil {
		httpapi.WriteErrorStatus(w, http.StatusServiceUnavailable, err.Error())
		return
	}
	httpapi.WriteJSON(w, r, http.StatusOK, map[string]bool{"ready": true})
}

func isProfilePath(cleanPath string) bool {
	return cleanPath == pprofPath || strings.HasPrefix(cleanPath, pprofPrefix)
}

func serveProfile(w http.ResponseWriter, r *http.Request) {
	switch strings.TrimPrefix(r.URL.Path, pprofPrefix) {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	case "symbol":
		pprof.Symbol(w, r)
	default:
		pprof.Index(w, r)
	}
}

// applyCORS adds the CORS headers for an allowed origin. It returns true if it has answered a preflight.
// Cookies are never allowed: a request's only credential is its token.
func (h *handler) applyCORS(w http.ResponseWriter, r *http.Request) bool {
	header, origin := w.Header(), r.Header.Get("Origin")
	isPreflight := r.Method == http.MethodOptions && origin != ""
	if slices.Contains(h.corsOrigins, "*") {
		origin = "*"
	} else {
		header.Add("Vary", "Origin")
	}
	if !slices.Contains(h.corsOrigins, origin) {
		if isPreflight {
			httpapi.WriteError(w, rpc.Errorf(rpc.PermissionDenied, "origin %q is not in --cors-origins", origin))
		}
		return isPreflight
	}
	header.Set("Access-Control-Allow-Origin", origin)
	header.Set("Access-Control-Expose-Headers", "*")
	if isPreflight {
		header.Set("Access-Control-Allow-Methods", "GET, HEAD, PUT, POST, PATCH, DELETE")
		header.Set("Access-Control-Allow-Headers", "Authorization, *")
		header.Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	}
	return isPreflight
}
