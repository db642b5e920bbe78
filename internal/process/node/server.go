package node

import (
	"crypto/tls"
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/httpserver"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	maxHeaderBytes = 16 << 10
	headerTimeout  = 10 * time.Second
	// minIdleTimeout exceeds the time for which peers and Go clients keep an idle connection.
	minIdleTimeout = 30 * time.Second
)

func (n *Node) newServerConfig(handler http.Handler, controller *admission.Controller) httpserver.Config {
	config := httpserver.Config{
		Handler: handler, Logger: n.Logger, AccessLog: n.accessLog, SlowRequests: &n.slowRequests,
		Admission: controller, Prioritize: n.prioritizeRequest, MaxHeaderBytes: maxHeaderBytes,
		HeaderTimeout: headerTimeout, IdleTimeout: max(n.Config.IdleTimeout, minIdleTimeout), StallTimeout: httpapi.StallTimeout,
	}
	if n.credentials.serverTLS.Load() != nil {
		config.TLS = &tls.Config{GetConfigForClient: n.credentials.selectServerTLS}
	}
	return config
}

func isMonitoringPath(cleanPath string) bool {
	return cleanPath == "/healthz" || cleanPath == "/readyz" || cleanPath == "/metrics" || cleanPath == "/cluster/healthz" || isProfilePath(cleanPath)
}

func (n *Node) prioritizeRequest(r *http.Request) admission.Priority {
	httpapi.CleanPath(r.URL)
	if isCheck := isMonitoringPath(r.URL.Path); isCheck || admission.GetOrigin(r.Context()) == admission.OriginMonitor {
		n.monitors.recordRequest(r.RemoteAddr, isCheck)
	}
	switch path := r.URL.Path; {
	case path == rpc.Path, isMonitoringPath(path):
		return admission.PriorityCritical
	case !n.Config.isMember() && r.ContentLength != 0 && path != "/submit" && !strings.HasPrefix(path, "/dir/"):
		// A gateway serves both steps of an upload, and refuses the first, which is the cheaper.
		return admission.PriorityHigh
	}
	return admission.PriorityDefault
}
