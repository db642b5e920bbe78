package dial

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// MarkSocket is a net.Dialer.Control that sets PeerHopLimit. If that fails, the connection only shares the listen queue of HTTP callers.
func MarkSocket(network, _ string, socket syscall.RawConn) error {
	level, option := unix.IPPROTO_IP, unix.IP_TTL
	if network == "tcp6" {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS
	}
	_ = socket.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), level, option, PeerHopLimit) })
	return nil
}
