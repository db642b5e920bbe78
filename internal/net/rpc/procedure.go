// Package rpc carries typed calls as binary frames, many at once on one
// connection. A connection starts as an HTTP Upgrade, so a node needs one port.
//
// No method blocks on a peer's socket: frames go into a bounded queue that one
// goroutine writes in batches, and a full queue is an Unavailable error.
//
// A message that is sent is encoded before the call returns. A message that is
// received owns its bytes, and may be kept, except with HandleInlineRecycled and WithRecycler.
package rpc

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
)

// Role is the privilege of a connection. Each role includes the lower ones.
type Role uint8

// The roles, in increasing order of privilege.
const (
	RoleAnonymous Role = iota
	RoleAssigner
	// RoleLimitedClient is limited to collections, so the handlers of its procedures call CheckCollection, as do those of RoleAssigner.
	RoleLimitedClient
	RoleClient
	RoleAdmin
	RoleNode
)

func (r Role) String() string {
	return [...]string{"anonymous", "assigner", "limited client", "client", "admin", "node"}[r]
}

// Message is the part of vtprotobuf's generated code that this package uses.
// MarshalToSizedBufferVT gets a buffer of exactly SizeVT bytes.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(buffer []byte) error
}

// Bytes is a Message for a payload that is already encoded.
type Bytes []byte

// SizeVT implements Message.
func (b *Bytes) SizeVT() int { return len(*b) }

// MarshalToSizedBufferVT implements Message.
func (b *Bytes) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, *b), nil }

// UnmarshalVTUnsafe implements Message.
func (b *Bytes) UnmarshalVTUnsafe(buffer []byte) error {
	*b = buffer
	return nil
}

type messagePointer[T any] interface {
	*T
	Message
}

// Procedure is a remote procedure from Request to Response.
type Procedure[Request, Response any] struct {
	number   uint16
	name     string
	role     Role
	recycler *Recycler // nil except in a result of WithRecycler.
}

// Declare returns the procedure with the given wire number, which connections
// of at least the given role may call.
func Declare[Request, Response any, _ messagePointer[Request], _ messagePointer[Response]](
	number uint16, name string, role Role,
) Procedure[Request, Response] {
	return Procedure[Request, Response]{number: number, name: name, role: role}
}

// GetName returns the name that was given to Declare.
func (p Procedure[Request, Response]) GetName() string { return p.name }

// Ping is answered by every server, from the connection's read goroutine.
var Ping = Declare[Bytes, Bytes](pingProcedure, "Ping", RoleAnonymous)

// decode is safe for every T that Declare accepts.
func decode[T any](payload []byte) (*T, error) {
	message := new(T)
	if err := any(message).(Message).UnmarshalVTUnsafe(payload); err != nil {
		return nil, Errorf(InvalidArgument, "decode %T: %v", message, err)
	}
	return message, nil
}

// Start sends request, and calls done exactly once: with the response, or with
// an error when the connection fails or has been silent for about two seconds.
// done runs on the connection's read goroutine or, if the request cannot be
// queued, before Start returns. It must not block.
func (p Procedure[Request, Response]) Start(client *Client, request *Request, done func(*Response, error)) {
	client.start(p.number, any(request).(Message), pendingCall{recycler: p.recycler, done: func(payload []byte, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(decode[Response](payload))
	}})
}

// Call sends request and waits for the response. The end of ctx does not cancel the handler.
func (p Procedure[Request, Response]) Call(ctx context.Context, client *Client, request *Request) (*Response, error) {
	response, err := async.Await(ctx, func(done func(*Response, error)) { p.Start(client, request, done) })
	if err != nil && err == ctx.Err() { //nolint:errorlint // Start's own errors may wrap it, and have a code.
		err = Errorf(Unavailable, "call %s at %s: %w", p.name, client.address, err)
	}
	return response, err
}

// Send sends request without asking for a response. Requests on one connection
// arrive in order, and any of them may be lost. It needs RoleNode: the server
// closes any other connection.
func (p Procedure[Request, Response]) Send(client *Client, request *Request) {
	client.start(p.number, any(request).(Message), pendingCall{})
}

// Responder completes one call of an inline handler.
type Responder[Response any] struct{ call serverCall }

// Reply sends err or, if err is nil, response. It does not block, and may be
// called from any goroutine, once. It does nothing for a request from Send.
func (r Responder[Response]) Reply(response *Response, err error) {
	r.call.reply(any(response).(Message), err)
}

// Context ends when the caller's connection closes.
func (r Responder[Response]) Context() context.Context { return r.call.session.ctx }

// Go runs task on another goroutine. An inline handler uses it for work that may block.
func (r Responder[Response]) Go(task func()) { r.call.session.workers.Go(task) }

// Role returns the privilege of the caller. In a procedure of RoleAnonymous, it is Grant.Role.
func (r Responder[Response]) Role() Role { return r.call.role }

// HandleInline registers a handler that runs on the connection's read goroutine,
// in arrival order. It must not block. A call that waits for its Credential or for AuditCall continues on another goroutine.
func (p Procedure[Request, Response]) HandleInline(server *Server, handle func(*Request, Responder[Response])) {
	p.register(server, handle, false)
}

// HandleInlineRecycled is HandleInline for a handler that uses no bytes or strings of the request after Reply.
func (p Procedure[Request, Response]) HandleInlineRecycled(server *Server, handle func(*Request, Responder[Response])) {
	p.register(server, handle, true)
}

func (p Procedure[Request, Response]) register(server *Server, handle func(*Request, Responder[Response]), recyclesPayload bool) {
	server.register(p.number, handler{name: p.name, role: p.role, recyclesPayload: recyclesPayload, serve: func(call serverCall, payload []byte) {
		request, err := decode[Request](payload)
		if err != nil {
			call.reply(nil, err)
			return
		}
		responder := Responder[Response]{call}
		if p.role != RoleAdmin || server.AuditCall == nil {
			handle(request, responder)
			return
		}
		responder.Go(func() {
			if err := server.AuditCall(responder.Context(), p.name, request); err != nil {
				call.reply(nil, err)
			} else {
				handle(request, responder)
			}
		})
	}})
}

// Handle registers a handler that runs in a goroutine for each call. Its context
// ends when the caller's connection closes.
func (p Procedure[Request, Response]) Handle(server *Server, handle func(context.Context, *Request) (*Response, error)) {
	p.HandleInline(server, func(request *Request, responder Responder[Response]) {
		responder.Go(func() {
			ctx := responder.Context()
			if p.role <= RoleClient { // The calls of operators and nodes can be slow by design.
				trace := stagetrace.New(ctx)
				defer server.SlowRequests.RecordRequest(trace, p.name)
				ctx = trace
			}
			responder.Reply(handle(ctx, request))
		})
	})
}
