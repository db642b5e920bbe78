package node

import (
	"net"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/httpserver"
)

// SecondaryService is a Service with a second API, on Config.SecondaryListen. That shares the node's certificate,
// admission limits, access log and shutdown. It gets every path unchanged, so it has no health checks or metrics.
type SecondaryService interface {
	GetSecondaryAPI() SecondaryAPI
}

// SecondaryAPI is an API with its own format of errors.
type SecondaryAPI interface {
	http.Handler
	// WriteRefusal answers a request that the node refuses, in an overload or a shutdown.
	WriteRefusal(http.ResponseWriter, error)
}

// endpoint is a listener and its server.
type endpoint struct {
	server   *httpserver.Server
	listener net.Listener
	origin   admission.Origin
}

func (n *Node) openSecondaryEndpoint(h *handler, controller *admission.Controller) (endpoint, error) {
	listener, err := n.Config.listen("--s3-listen", n.Config.SecondaryListen)
	if err != nil {
		return endpoint{}, err
	}
	api := h.service.(SecondaryService).GetSecondaryAPI()
	config := n.newServerConfig(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if h.isRefusing.Load() {
			w.Header().Set("Connection", "close")
			api.WriteRefusal(w, errShuttingDown)
			return
		}
		api.ServeHTTP(w, r)
	}), controller)
	config.Prioritize = func(*http.Request) admission.Priority { return admission.PriorityDefault }
	config.WriteRefusal = func(w http.ResponseWriter, _ *http.Request, err error) { api.WriteRefusal(w, err) }
	config.IgnoresUnknownExpectations = true
	return endpoint{httpserver.New(config), listener, admission.OriginCaller}, nil
}
