package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/deadline"
	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
	"github.com/mosaic-lens/smalti/internal/process/accesslog"
)

const (
	// readBufferSize lets the headers and a 4 KiB body arrive in one read.
	readBufferSize = 8 << 10
)

// connection serves the requests of one client, one at a time.
type connection struct {
	server   *Server
	admitted *admission.Conn
	socket   net.Conn // admitted, or TLS over it.
	// isClaimed is false while the connection is idle. The next request and Shutdown compete to set it.
	isClaimed atomic.Bool
	// Handlers derive contexts from ctx. A parent that all connections share would be a contended lock.
	ctx    context.Context
	cancel context.CancelFunc
	// writeSequence is odd during a write. Only checkProgress uses the two fields after it.
	writeSequence     atomic.Uint64
	lastProgress      progress
	stalledCheckCount int

	limited      io.LimitedReader // Between socket and reader; bounds the headers.
	reader       *bufio.Reader
	readDeadline deadline.Coarse
	isHijacked   bool
	// idleTime is that of the accept, or of the end of the last handler.
	idleTime time.Time
	date     []byte
	dateUnix int64

	// template has the fields that all requests of the connection share. The rest is reused by each request.
	template     *http.Request
	request      http.Request
	url          url.URL
	header       http.Header
	headerValues []string
	body         body
	response     response
	trace        *stagetrace.Trace
	accessRecord *accesslog.Record // nil unless a request that will be logged is in progress.
}

func newConnection(server *Server, admitted *admission.Conn) *connection {
	c := &connection{server: server, admitted: admitted, socket: admitted, idleTime: time.Now()}
	c.ctx, c.cancel = context.WithCancel(admitted.NewContext(server.ctx))
	if server.config.TLS != nil {
		c.socket = tls.Server(tlsbatch.Wrap(admitted), server.config.TLS)
	}
	return c
}

// initialize allocates what requests need, which a refused handshake does not.
func (c *connection) initialize(ctx context.Context) {
	c.header, c.response.header = make(http.Header), make(http.Header)
	c.limited = io.LimitedReader{R: c.socket, N: math.MaxInt64}
	c.reader = bufio.NewReaderSize(&c.limited, readBufferSize)
	c.readDeadline = deadline.NewCoarse(c.socket.SetReadDeadline)
	c.trace = stagetrace.New(ctx)
	c.template = (&http.Request{
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, URL: &c.url, Header: c.header, RemoteAddr: c.socket.RemoteAddr().String(),
	}).WithContext(c.trace)
	if socket, isTLS := c.socket.(*tls.Conn); isTLS {
		c.template.TLS = new(socket.ConnectionState())
	}
}

func (c *connection) serve() {
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			c.server.config.Logger.Error("handler panicked", "client", c.socket.RemoteAddr(), "cause", cause, "stack", string(debug.Stack()))
		}
		c.endAccessRecord() // Of a handler that has aborted.
		c.admitted.EndRequest()
		if !c.isHijacked {
			_ = c.socket.Close()
			c.server.removeConnection(c)
		}
	}()
	defer c.cancel()
	if !c.completeHandshake() {
		return
	}
	c.initialize(c.ctx)
	for c.waitForRequest() && c.serveRequest() && c.ctx.Err() == nil {
		c.isClaimed.Store(false)
	}
}

func (c *connection) completeHandshake() bool {
	socket, isTLS := c.socket.(*tls.Conn)
	if !isTLS {
		return true
	}
	_ = socket.SetDeadline(time.Now().Add(c.server.config.Admission.LimitIdleTimeout(c.server.config.HeaderTimeout))) // On a closed socket, the handshake fails too.
	err := socket.Handshake()
	_, isNetworkError := errors.AsType[syscall.Errno](err)
	if recordErr, ok := errors.AsType[tls.RecordHeaderError](err); ok && recordErr.Conn != nil {
		plain := &connection{server: c.server, admitted: c.admitted, socket: c.admitted}
		plain.initialize(c.server.ctx)
		plain.refuseRequest(http.StatusBadRequest, "this port needs HTTPS")
	} else if err != nil && !isNetworkError && !errors.Is(err, io.EOF) && !errors.Is(err, admission.ErrConnectionRefused) {
		c.server.handshakeWarnings.Do(func() {
			c.server.config.Logger.Warn("TLS handshake failed", "client", c.socket.RemoteAddr(), "error", err)
		})
	}
	return err == nil && socket.SetDeadline(time.Time{}) == nil // A deadline.Coarse assumes that it starts unset.
}

func (c *connection) waitForRequest() bool {
	c.readDeadline.Unpin()
	c.readDeadline.Extend(c.server.config.Admission.LimitIdleTimeout(c.server.config.IdleTimeout))
	_, err := c.reader.Peek(1)
	return err == nil && c.isClaimed.CompareAndSwap(false, true)
}

// serveRequest reports whether the connection can serve another request.
func (c *connection) serveRequest() bool {
	request, status, err := c.readRequest()
	if err != nil {
		c.refuseRequest(status, err.Error())
		return false
	}
	c.response.reset(c, request)
	c.beginAccessRecord(request)
	err = c.admitRequest(request)
	c.response.closesConnection = request.Close || c.admitted.IsReserve()
	if err == nil {
		c.server.config.Handler.ServeHTTP(&c.response, request)
	} else {
		c.server.config.WriteRefusal(&c.response, request, err)
	}
	c.idleTime = time.Now()
	isAnswered := !c.isHijacked && c.response.finish() == nil
	c.endAccessRecord()
	if !isAnswered {
		return false
	}
	if c.response.closesConnection {
		if !c.body.isComplete() || !request.Close {
			c.linger()
		}
		return false
	}
	return c.body.discard()
}

// admitRequest starts the trace, which ends when the response starts. A profile is slow by design, so critical requests have none.
func (c *connection) admitRequest(request *http.Request) error {
	priority := c.server.config.Prioritize(request)
	if priority != admission.PriorityCritical {
		c.response.tracedOperation = getOperation(request)
	}
	c.body.isLong = c.body.remaining < 0 || c.body.remaining > maxDiscardedSize
	c.trace.Reset()
	defer stagetrace.StartSpan(c.trace, stagetrace.Admission).End()
	return c.admitted.BeginRequest(priority)
}

// getOperation omits the path of a file, which permits reading it.
func getOperation(request *http.Request) string {
	switch path := request.URL.Path; path {
	case "/dir/assign", "/dir/lookup", "/submit":
		return path
	}
	return request.Method
}

func (c *connection) beginAccessRecord(request *http.Request) {
	if c.server.config.AccessLog != nil {
		c.accessRecord = accesslog.NewRecord(request)
	}
}

func (c *connection) endAccessRecord() {
	if c.accessRecord != nil && !c.isHijacked {
		c.server.config.AccessLog.Add(c.accessRecord, c.response.status, c.response.writtenSize)
	}
	c.accessRecord = nil
}

func (c *connection) refuseRequest(status int, message string) {
	c.body = body{}
	c.response.reset(c, &http.Request{ProtoMajor: 1, ProtoMinor: 1, Close: true})
	httpapi.WriteErrorStatus(&c.response, status, message)
	if c.response.finish() == nil {
		c.linger()
	}
}

func (c *connection) write(data []byte) error {
	c.beginWrite()
	defer c.endWrite()
	_, err := c.socket.Write(data)
	return err
}

func (c *connection) getDate() []byte {
	if now := time.Now(); now.Unix() != c.dateUnix {
		c.date, c.dateUnix = now.UTC().AppendFormat(c.date[:0], http.TimeFormat), now.Unix()
	}
	return c.date
}
