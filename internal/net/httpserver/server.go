// Package httpserver serves an http.Handler over HTTP/1.1 with less work per request than net/http:
// one goroutine per connection and none per request, reused request and header objects, deadlines that are
// renewed about once a second, and one write for a small response. journal/http-server.md has the figures.
//
// A handler sees these differences from net/http:
//   - It must not keep the request, its URL, headers or body, or the ResponseWriter. Strings may be kept.
//   - The request's context ends Config.StallTimeout after the client disconnects, not at once.
//   - Content-Type is never guessed, and responses have no trailers and no 1xx status.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/process/accesslog"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// A connection that is closed while a request is on its way fails that request. So a shutdown first gives
	// busy connections idleGracePeriod to send one more request, whose response announces the close.
	idleGracePeriod      = 250 * time.Millisecond
	shutdownPollInterval = 10 * time.Millisecond
)

// Config describes a server. All fields but TLS are required, unless they have a default.
type Config struct {
	// AccessLog is nil for none.
	AccessLog *accesslog.Log
	// SlowRequests is nil for none.
	SlowRequests *stagetrace.Recorder
	Handler      http.Handler
	Logger       *slog.Logger
	TLS          *tls.Config
	// Admission limits the connections, and the requests by the result of Prioritize.
	Admission  *admission.Controller
	Prioritize func(*http.Request) admission.Priority
	// WriteRefusal answers a request that is not admitted. The default is httpapi.WriteError.
	WriteRefusal func(http.ResponseWriter, *http.Request, error)
	// IgnoresUnknownExpectations serves a request whose Expect is not 100-continue. By default it gets 417.
	IgnoresUnknownExpectations bool
	// MaxHeaderBytes bounds the request line and headers. It must be at least 8 KiB.
	MaxHeaderBytes int
	// HeaderTimeout bounds the TLS handshake, and the time from a request's first byte to the end of its headers.
	HeaderTimeout time.Duration
	// IdleTimeout bounds the wait for a request.
	IdleTimeout time.Duration
	// StallTimeout bounds each read of a body until the handler sets a deadline of its own. It is also the least
	// time for which a client may acknowledge no byte of a write; see maxWriteCheckCount.
	StallTimeout time.Duration
}

// Server serves the connections of its listeners.
type Server struct {
	config            Config
	ctx               context.Context
	cancel            context.CancelFunc
	isClosing         atomic.Bool
	handshakeWarnings rate.Sometimes
	acceptWarnings    rate.Sometimes
	writeCheckLimit   float64 // Only checkConnections uses it.

	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*connection]struct{} // Without the hijacked ones.
}

// New returns a server that is not yet listening.
func New(config Config) *Server {
	if config.WriteRefusal == nil {
		config.WriteRefusal = func(w http.ResponseWriter, _ *http.Request, err error) { httpapi.WriteError(w, err) }
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{
		config: config, ctx: ctx, cancel: cancel, connections: make(map[*connection]struct{}), writeCheckLimit: maxWriteCheckCount,
		handshakeWarnings: rate.Sometimes{Interval: time.Second}, acceptWarnings: rate.Sometimes{Interval: time.Second},
	}
}

// Serve accepts TCP connections until Shutdown or Close, and then returns http.ErrServerClosed. It is called once for each listener.
func (s *Server) Serve(listener net.Listener, origin admission.Origin) error {
	defer listener.Close()
	s.mutex.Lock()
	if s.listeners = append(s.listeners, listener); len(s.listeners) == 1 {
		go s.watchConnections()
	}
	s.mutex.Unlock()
	var spare spareDescriptor
	spare.acquire()
	defer spare.releaseAll()
	for !s.isClosing.Load() {
		if tcpListener, isTCP := listener.(*net.TCPListener); isTCP && origin == admission.OriginCaller {
			s.config.Admission.WaitToAccept(tcpListener)
		}
		socket, err := listener.Accept()
		switch {
		case err == nil && !spare.acquire():
			_ = socket.(admission.Socket).SetLinger(0) // The client may have reset it already.
			_ = socket.Close()
			spare.acquire()
		case err == nil:
			if conn := s.config.Admission.Accept(socket.(admission.Socket), s.config.TLS != nil, origin); conn != nil {
				s.startConnection(conn)
			}
		case s.isClosing.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default: // The process is out of file descriptors or memory.
			s.acceptWarnings.Do(func() { s.config.Logger.Warn("accept failed", "error", err) })
			if !isOutOfDescriptors(err) || !spare.releaseForConnection(listener.(*net.TCPListener)) {
				time.Sleep(acceptRetryDelay)
			}
		}
	}
	return http.ErrServerClosed
}

func (s *Server) startConnection(conn *admission.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		_ = conn.Close()
		return
	}
	c := newConnection(s, conn)
	s.connections[c] = struct{}{}
	go c.serve()
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

// Shutdown stops accepting connections, and waits until the requests in progress are answered or ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.closeListeners()
	graceEnd := time.Now().Add(idleGracePeriod)
	for {
		remainingCount := s.closeConnections(func(c *connection) bool {
			return time.Now().After(graceEnd) && c.isClaimed.CompareAndSwap(false, true)
		})
		if remainingCount == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(shutdownPollInterval):
		}
	}
}

// Close closes the listener and every connection that is not hijacked.
func (s *Server) Close() error {
	s.closeListeners()
	s.cancel()
	s.closeConnections(func(*connection) bool { return true })
	return nil
}

func (s *Server) closeListeners() {
	s.isClosing.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
}

// closeConnections returns how many connections were being served when it started.
func (s *Server) closeConnections(shouldClose func(*connection) bool) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if shouldClose(c) {
			go c.socket.Close() // Closing a TLS connection writes to it.
		}
	}
	return len(s.connections)
}
