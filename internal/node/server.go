package node

import (
	"crypto/tls"
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/admission"
	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/httpserver"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	maxHeaderBytes = 16 << 10
	headerTimeout  = 10 * time.Second
	idleTimeout    = 30 * time.Second
)

func (n *Node) newHTTPServer(handler http.Handler, controller *admission.Controller) *httpserver.Server {
	config := httpserver.Config{
		Handler: handler, Logger: n.Logger, AccessLog: n.accessLog,
		Admission: controller, IsExempt: isExemptFromAdmission, MaxHeaderBytes: maxHeaderBytes,
		HeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, StallTimeout: httpapi.StallTimeout,
	}
	if n.credentials.serverTLS.Load() != nil {
		config.TLS = &tls.Config{GetConfigForClient: n.credentials.selectServerTLS}
	}
	return httpserver.New(config)
}

// isExemptFromAdmission accepts the paths that peers and operators need most during an overload.
func isExemptFromAdmission(path string) bool {
	switch path {
	case rpc.Path, "/healthz", "/readyz", "/metrics", "/cluster/healthz":
		return true
	}
	return strings.HasPrefix(path, pprofPrefix)
}
