package rpc

import (
	"context"
	"net"
)

// Stream names a byte stream between nodes that has a connection of its own, so
// that bulk data is not copied into frames and does not delay calls. The opener
// writes first. Framing, deadlines and reuse of the connection are the users'.
type Stream string

type streamHandler func(context.Context, net.Conn)

// Open connects to the stream's handler at the client's node. The caller closes the connection.
func (s Stream) Open(ctx context.Context, client *Client) (net.Conn, error) {
	return client.pool.dialer.Load().dial(ctx, client.address, string(s))
}

// Handle registers the stream's handler. The connection closes when it returns.
func (s Stream) Handle(server *Server, handle func(context.Context, net.Conn)) {
	server.streams[string(s)] = handle
}

func (s *Server) findStream(name string, role Role) (streamHandler, error) {
	handle, found := s.streams[name]
	if !found {
		return nil, Errorf(Unimplemented, "this node does not serve the stream %q", name)
	}
	return handle, checkRole(name, RoleNode, role)
}
