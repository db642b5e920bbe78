package rpc

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/net/deadline"
)

const (
	// maxCallsInFlight bounds the unanswered calls of one connection.
	maxCallsInFlight = 16384
	// publicFrameTimeout is how long a connection that is not from a node may go
	// without a complete frame. A client that waits for a response sends pings.
	publicFrameTimeout = 2 * time.Minute
)

// Grant is the privilege of a connection.
type Grant struct {
	Role Role
	// Credential, if not nil, identifies the caller, and decides the calls that need a role above Role.
	Credential Credential
	// ExpiresAt, if not zero, is when the server closes the connection.
	ExpiresAt time.Time
	// Refusal, if not nil, answers the calls that need a higher role, to tell why the connection lacks it.
	Refusal error
}

// Server serves procedures and streams. Register them all before it serves Path.
type Server struct {
	// SlowRequests, unless nil, gets the traces of clients' calls. Set it before the server serves.
	SlowRequests *stagetrace.Recorder
	// AuditCall, unless nil, precedes each call of RoleAdmin, and may refuse it. Set it before the server serves.
	AuditCall func(ctx context.Context, procedure string, request any) error

	clusterID string
	authorize func(*http.Request) (Grant, error)
	handlers  map[uint16]handler
	streams   map[string]streamHandler
	workers   *async.WorkerPool
	ctx       context.Context
	cancel    context.CancelFunc
}

type handler struct {
	name            string
	role            Role
	recyclesPayload bool
	serve           func(call serverCall, payload []byte)
}

// NewServer returns a server that gives each connection the privilege that
// authorize finds for its upgrade request.
func NewServer(clusterID string, authorize func(*http.Request) (Grant, error)) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{
		clusterID: clusterID, authorize: authorize, workers: async.NewWorkerPool(ctx), ctx: ctx, cancel: cancel,
		handlers: map[uint16]handler{}, streams: map[string]streamHandler{},
	}
}

// Close closes all connections, present and future.
func (s *Server) Close() { s.cancel() }

func (s *Server) register(number uint16, h handler) {
	if other, found := s.handlers[number]; found || number == pingProcedure {
		panic(fmt.Sprintf("procedure number %d of %s is reserved or belongs to %q", number, h.name, other.name))
	}
	s.handlers[number] = h
}

func checkRole(name string, required, actual Role) error {
	if actual >= required {
		return nil
	}
	code := PermissionDenied
	if actual == RoleAnonymous {
		code = Unauthenticated
	}
	if required == RoleLimitedClient {
		required = RoleClient
	}
	return Errorf(code, "%s needs a credential with the role %s; the connection has the role %s", name, required, actual)
}

// ServeHTTP upgrades a request, and serves its connection until that closes.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	grant, err := s.checkUpgrade(request)
	serve := func(ctx context.Context, conn net.Conn) { s.serveFrames(ctx, conn, grant) }
	if name := request.Header.Get(streamHeader); err == nil && name != "" {
		serve, err = s.findStream(name, grant.Role)
	}
	if err != nil {
		refuseUpgrade(writer, err)
		return
	}
	conn, err := acceptUpgrade(writer, s.clusterID)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if !grant.ExpiresAt.IsZero() {
		defer time.AfterFunc(time.Until(grant.ExpiresAt), cancel).Stop()
	}
	serve(ctx, conn)
}

// session is the server's side of a connection.
type session struct {
	ctx           context.Context
	role          Role
	refusal       error
	credential    Credential
	queue         *sendQueue
	workers       *async.WorkerPool
	callsInFlight atomic.Int32
}

func (s *Server) serveFrames(ctx context.Context, conn net.Conn, grant Grant) {
	role := grant.Role
	if grant.Credential != nil {
		ctx = WithCredential(ctx, grant.Credential)
	}
	if grant.Refusal != nil {
		ctx = context.WithValue(ctx, refusalKey{}, grant.Refusal)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peer := &session{ctx: ctx, role: role, refusal: grant.Refusal, credential: grant.Credential, queue: newSendQueue(), workers: s.workers}
	go func() {
		_ = peer.queue.writeTo(ctx, conn) // The client notices the closed connection.
		cancel()
		_ = conn.Close()
	}()
	maxSize := uint32(maxPublicPayloadSize)
	if role == RoleNode {
		maxSize = MaxPayloadSize
	}
	reader := bufio.NewReaderSize(conn, readBufferSize)
	readDeadline := deadline.NewCoarse(conn.SetReadDeadline)
	for peer.waitForQueueSpace() {
		if role != RoleNode {
			readDeadline.Extend(publicFrameTimeout)
		}
		h, size, err := readHeader(reader, maxSize)
		if err != nil {
			return
		}
		// A one-way call escapes maxCallsInFlight, and cannot be refused with a response.
		if role != RoleNode && h.callID == 0 && h.tag != pingProcedure {
			return
		}
		call := serverCall{session: peer, id: h.callID, role: role}
		var payload []byte
		if s.handlers[h.tag].recyclesPayload && size <= bufferpool.MaxLength {
			call.recycled = bufferpool.Get(size)
			payload = call.recycled.Bytes
		} else {
			payload = make([]byte, size)
		}
		if _, err := io.ReadFull(reader, payload); err != nil {
			return
		}
		s.dispatch(call, h, payload)
	}
}

// waitForQueueSpace stops reading from a client that does not read its
// responses. It returns false if the connection has closed.
func (s *session) waitForQueueSpace() bool {
	for s.queue.isFull() {
		select {
		case <-s.queue.drained:
		case <-s.ctx.Done():
			return false
		}
	}
	return true
}

func (s *Server) dispatch(call serverCall, h header, payload []byte) {
	peer := call.session
	if h.tag == pingProcedure {
		_ = peer.queue.push(header{callID: h.callID}, new(Bytes), math.MaxInt) // Cannot fail without a limit.
		return
	}
	if call.id != 0 && peer.callsInFlight.Add(1) > maxCallsInFlight {
		call.reply(nil, Errorf(Overloaded, "overloaded: the connection has %d calls in flight", maxCallsInFlight))
		return
	}
	target, found := s.handlers[h.tag]
	if !found {
		call.reply(nil, Errorf(Unimplemented, "this node does not serve procedure %d: it has another role, or an older version", h.tag))
		return
	}
	if peer.credential == nil || target.role <= peer.role {
		target.serveAs(peer.role, call, payload)
	} else if caller, isIdentified := peer.credential.TryIdentify(); isIdentified {
		target.serveAs(caller.Role, call, payload)
	} else {
		target.identifyAndServe(call, payload)
	}
}

func (h handler) identifyAndServe(call serverCall, payload []byte) {
	call.session.workers.Go(func() {
		if caller, err := call.session.credential.Identify(); err != nil {
			call.reply(nil, err)
		} else {
			h.serveAs(caller.Role, call, payload)
		}
	})
}

func (h handler) serveAs(role Role, call serverCall, payload []byte) {
	if err := checkRole(h.name, h.role, role); err != nil {
		call.reply(nil, cmp.Or(call.session.refusal, err))
		return
	}
	call.role = role
	h.serve(call, payload)
}

type serverCall struct {
	session *session
	id      uint64
	role    Role
	// recycled, if not nil, is the payload, which reply releases.
	recycled *bufferpool.Buffer
}

func (c serverCall) reply(response Message, err error) {
	defer c.recycled.Release()
	if c.id == 0 {
		return
	}
	c.session.callsInFlight.Add(-1)
	if err == nil {
		if err = c.session.queue.push(header{callID: c.id}, response, maxQueuedBytes); err == nil {
			return
		}
	}
	// An error is always queued: maxCallsInFlight bounds the excess.
	tag, text := encodeError(err)
	_ = c.session.queue.push(header{tag: tag, callID: c.id}, &text, math.MaxInt)
}
