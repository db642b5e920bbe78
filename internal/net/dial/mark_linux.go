package dial

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// markSocket sets PeerHopLimit. Without it, the connection only shares the listen queue of HTTP callers.
func markSocket(network string, socket syscall.RawConn) {
	level, option := unix.IPPROTO_IP, unix.IP_TTL
	if network == "tcp6" {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS
	}
	_ = socket.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), level, option, PeerHopLimit) })
}
