package tlsbatch

import (
	"crypto/tls"
	"net"
)

// GetSocket returns the connection below TLS and Wrap, or conn if it has neither.
func GetSocket(conn net.Conn) net.Conn {
	if secured, isSecured := conn.(*tls.Conn); isSecured {
		conn = secured.NetConn()
	}
	if batching, isBatching := conn.(*batchingConn); isBatching {
		return batching.Conn
	}
	return conn
}
