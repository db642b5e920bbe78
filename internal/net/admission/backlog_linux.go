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

// isListenQueueFull reports whether the queue is within 1/32 of the backlog, or of defaultBacklog if that is lower.
func isListenQueueFull(listener *net.TCPListener) bool {
	const defaultBacklog = 4096 // The default of net.core.somaxconn. A longer queue delays connections instead of dropping them.
	info, _ := getTCPInfo(listener)
	return info != nil && info.Unacked >= min(info.Sacked, defaultBacklog)*31/32
}
