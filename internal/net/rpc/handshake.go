package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
)

const (
	// Path is the URL path at which a node serves its Server.
	Path = "/rpc"

	// ClusterHeader names the cluster for which a request is meant, and in the reply to an upgrade that of the node.
	ClusterHeader = "Smalti-Cluster"

	// ALPNProtocol is offered in the TLS handshake, and never selected. It lets a busy node put that handshake first.
	ALPNProtocol = "smalti-rpc"

	// protocolName carries the wire format's version.
	protocolName = "smalti-rpc/1"
	streamHeader = "Smalti-Stream"

	// connectTimeout is below TCP's first SYN retransmission of one second, so a
	// new attempt finds a healed link sooner than the kernel would.
	connectTimeout   = 500 * time.Millisecond
	handshakeTimeout = 2 * time.Second
)

// Dialer holds what a process needs to connect to nodes.
type Dialer struct {
	// ClusterID makes a node of another cluster refuse the connection. The default
	// is that of most Seeds, or else of the first node that accepts a connection.
	ClusterID string
	// Seeds are the configured addresses of a client. Optional.
	Seeds []string
	// Token is sent as a bearer credential if it is not empty.
	Token string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// LocalAddress, if not nil, is the source address of connections.
	LocalAddress net.Addr
	// Control, if not nil, sets the options of a socket before it connects.
	Control func(network, address string, socket syscall.RawConn) error
	// Connect, if not nil, replaces TCP, as a simulated network does.
	Connect func(ctx context.Context, address string) (net.Conn, error)
	// Link, if not nil, measures the congestion of the connections, and extends their timeouts and hedge delays.
	Link *dial.Link

	learned *learnedCluster
}

func (d *Dialer) connect(ctx context.Context, address, stream string) (net.Conn, error) {
	if d.Connect != nil {
		return d.Connect(ctx, address)
	}
	dialer := dial.Dialer{Timeout: connectTimeout + d.Link.GetConnectDelay(address), LocalAddr: d.LocalAddress, Control: d.Control}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	d.probeAfterTimeout(ctx, address, err)
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP && stream == "" {
		// Calls on a closed connection have failed. Without this, the kernel would
		// still deliver them, seconds late, when a partition heals.
		_ = tcpSocket.SetLinger(0)
	}
	return socket, err
}

// dial connects to address and upgrades the connection: to frames or, if stream
// is not empty, to the byte stream of that name.
func (d *Dialer) dial(ctx context.Context, address, stream string) (net.Conn, error) {
	if err := d.selectCluster(ctx); err != nil {
		return nil, err
	}
	socket, err := d.connect(ctx, address, stream)
	if err != nil {
		return nil, Errorf(Unavailable, "%w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout+d.Link.GetDelay(address))
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })

	conn := socket
	if d.TLS != nil {
		conn = NewTLSClient(socket, d.TLS, address, ALPNProtocol, "http/1.1")
	}
	err = d.upgrade(conn, address, stream)
	if !stop() {
		return nil, Errorf(Unavailable, "handshake with %s: %w", address, ctx.Err())
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

// NewTLSClient secures a socket that was dialed to address. Unless config names
// a server, the certificate must be that of the address's host.
func NewTLSClient(socket net.Conn, config *tls.Config, address string, protocols ...string) *tls.Conn {
	config = config.Clone()
	config.NextProtos = protocols
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has parsed address.
	}
	if verify := config.VerifyConnection; verify != nil {
		config.VerifyConnection = func(state tls.ConnectionState) error {
			state.ServerName = config.ServerName // crypto/tls leaves it empty for an IP address.
			return verify(state)
		}
	}
	return tls.Client(tlsbatch.Wrap(socket), config)
}

// upgrade may discard its read buffer, because a server sends nothing after its
// response until the client has written.
func (d *Dialer) upgrade(conn net.Conn, address, stream string) error {
	request, err := http.NewRequest(http.MethodGet, "http://"+address+Path, nil)
	if err != nil {
		return Errorf(InvalidArgument, "address %q: %w", address, err)
	}
	request.Header = http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {protocolName},
		ClusterHeader: {d.getClusterID()}, streamHeader: {stream},
	}
	if d.Token != "" {
		request.Header.Set("Authorization", "Bearer "+d.Token)
	}
	if err := request.Write(conn); err != nil {
		return Errorf(Unavailable, "handshake with %s: %w", address, err)
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, readBufferSize)), request)
	if err != nil {
		return Errorf(Unavailable, "handshake with %s: %w", address, err)
	}
	defer response.Body.Close()
	var cause error
	if response.StatusCode != http.StatusSwitchingProtocols {
		cause = DecodeHTTPError(response)
	} else if cause = d.learnClusterID(response.Header.Get(ClusterHeader)); cause == nil {
		return nil
	}
	code := CodeOf(cause)
	if code != Unauthenticated && code != PermissionDenied {
		code = Unavailable // Any other refusal concerns this node, not the call.
	}
	return Errorf(code, "%s refused the connection: %v", address, cause)
}

// checkUpgrade returns the privilege of a connection request.
func (s *Server) checkUpgrade(request *http.Request) (Grant, error) {
	if name := request.Header.Get("Upgrade"); name != protocolName {
		return Grant{}, Errorf(InvalidArgument, "protocol %q is not supported: this node speaks %s", name, protocolName)
	}
	if err := CheckClusterID(request.Header.Get(ClusterHeader), s.clusterID); err != nil {
		return Grant{}, err
	}
	return s.authorize(request)
}

func refuseUpgrade(writer http.ResponseWriter, err error) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(CodeOf(err).HTTPStatus())
	_ = json.NewEncoder(writer).Encode(NewErrorReply(CodeOf(err), err.Error())) // The peer may have left.
}

// acceptUpgrade may discard the server's read buffer, because a client sends
// nothing after its request until it has read the response.
func acceptUpgrade(writer http.ResponseWriter, clusterID string) (net.Conn, error) {
	conn, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	if err = conn.SetDeadline(time.Time{}); err == nil {
		_, err = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n", protocolName, ClusterHeader, clusterID)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}
