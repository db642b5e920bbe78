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
	"time"

	"github.com/mosaic-lens/smalti/internal/deadline"
	"github.com/mosaic-lens/smalti/internal/httpapi"
)

const (
	// readBufferSize lets the headers and a 4 KiB body arrive in one read.
	readBufferSize = 8 << 10
	// lingerTimeout is how long a closing connection discards input. Closing a socket with unread input
	// resets it, and a reset can destroy the response before the client has read it.
	lingerTimeout = 500 * time.Millisecond
)

// connection serves the requests of one client, one at a time.
type connection struct {
	server *Server
	socket net.Conn
	// isClaimed is false while the connection is idle. The next request and Shutdown compete to set it.
	isClaimed atomic.Bool

	limited                     io.LimitedReader // Between socket and reader; bounds the headers.
	reader                      *bufio.Reader
	readDeadline, writeDeadline deadline.Coarse
	isHijacked                  bool
	date                        []byte
	dateUnix                    int64

	// template has the fields that all requests of the connection share. The rest is reused by each request.
	template     *http.Request
	request      http.Request
	url          url.URL
	header       http.Header
	headerValues []string
	body         body
	response     response
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{
		server: server, socket: socket, header: make(http.Header),
		limited:       io.LimitedReader{R: socket, N: math.MaxInt64},
		readDeadline:  deadline.NewCoarse(socket.SetReadDeadline),
		writeDeadline: deadline.NewCoarse(socket.SetWriteDeadline),
	}
	c.reader = bufio.NewReaderSize(&c.limited, readBufferSize)
	c.response.header = make(http.Header)
	c.template = &http.Request{
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, URL: &c.url, Header: c.header, RemoteAddr: socket.RemoteAddr().String(),
	}
	return c
}

func (c *connection) serve() {
	// Handlers derive contexts from this one. A parent that all connections share would be a contended lock.
	ctx, cancel := context.WithCancel(c.server.ctx)
	defer cancel()
	c.template = c.template.WithContext(ctx)
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			c.server.config.Logger.Error("handler panicked", "client", c.template.RemoteAddr, "cause", cause, "stack", string(debug.Stack()))
		}
		if !c.isHijacked {
			_ = c.socket.Close()
			c.server.removeConnection(c)
		}
	}()
	if !c.completeHandshake() {
		return
	}
	for c.waitForRequest() && c.serveRequest() {
		c.isClaimed.Store(false)
	}
}

func (c *connection) completeHandshake() bool {
	socket, isTLS := c.socket.(*tls.Conn)
	if !isTLS {
		return true
	}
	c.readDeadline.Extend(c.server.config.HeaderTimeout)
	c.writeDeadline.Extend(c.server.config.HeaderTimeout)
	err := socket.Handshake()
	if recordErr, ok := errors.AsType[tls.RecordHeaderError](err); ok && recordErr.Conn != nil {
		newConnection(c.server, recordErr.Conn).refuseRequest(http.StatusBadRequest, "this port needs HTTPS")
	} else if err != nil && !errors.Is(err, io.EOF) {
		c.server.config.Logger.Warn("TLS handshake failed", "client", c.template.RemoteAddr, "error", err)
	}
	c.template.TLS = new(socket.ConnectionState())
	return err == nil
}

func (c *connection) waitForRequest() bool {
	c.readDeadline.Unpin()
	c.writeDeadline.Unpin()
	c.readDeadline.Extend(c.server.config.IdleTimeout)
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
	c.server.config.Handler.ServeHTTP(&c.response, request)
	if c.isHijacked || c.response.finish() != nil {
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

func (c *connection) refuseRequest(status int, message string) {
	c.body = body{}
	c.response.reset(c, &http.Request{ProtoMajor: 1, ProtoMinor: 1, Close: true})
	httpapi.WriteErrorStatus(&c.response, status, message)
	if c.response.finish() == nil {
		c.linger()
	}
}

func (c *connection) linger() {
	if socket, ok := c.socket.(interface{ CloseWrite() error }); ok && socket.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, c.socket) // It ends with the client's close or with the deadline.
	}
}

func (c *connection) write(data []byte) error {
	c.writeDeadline.Extend(c.server.config.StallTimeout)
	_, err := c.socket.Write(data)
	return err
}

func (c *connection) getDate() []byte {
	if now := time.Now(); now.Unix() != c.dateUnix {
		c.date, c.dateUnix = now.UTC().AppendFormat(c.date[:0], http.TimeFormat), now.Unix()
	}
	return c.date
}
