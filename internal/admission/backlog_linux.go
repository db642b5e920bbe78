package admission

import (
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// maxBacklog is lowered to net.core.somaxconn by the kernel, which is what net.Listen sets.
const maxBacklog = math.MaxInt32

// setBacklog fails only on a closed listener.
func setBacklog(listener *net.TCPListener, backlog int) {
	if socket, err := listener.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { _ = unix.Listen(int(descriptor), backlog) })
	}
}

// exceedsBacklog reports whether more connections are queued than the backlog admits, which is one more than its value.
// For a listener, the kernel reports the queue's length as Unacked, and the backlog as Sacked.
func exceedsBacklog(listener *net.TCPListener) bool {
	info, _ := getTCPInfo(listener)
	return info == nil || info.Unacked > info.Sacked+1
}
