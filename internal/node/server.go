package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/httpserver"
)

const (
	maxHeaderBytes = 16 << 10
	headerTimeout  = 10 * time.Second
	idleTimeout    = 30 * time.Second
)

type httpServer interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
	Close() error
}

func (n *Node) newHTTPServer(handler http.Handler) httpServer {
	if !n.Config.StandardHTTP {
		return httpserver.New(httpserver.Config{
			Handler: handler, Logger: n.Logger, MaxHeaderBytes: maxHeaderBytes,
			HeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, StallTimeout: httpapi.StallTimeout,
		})
	}
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength != 0 {
				// A handler that streams a long body extends this deadline as it makes progress.
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(httpapi.StallTimeout))
			}
			handler.ServeHTTP(w, r)
		}),
		ErrorLog:       slog.NewLogLogger(n.Logger.Handler(), slog.LevelWarn),
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
	}
}
