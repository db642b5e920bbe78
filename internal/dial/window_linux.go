package dial

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// sendBufferBytes is doubled by the kernel. Over maxRoundTripTime, that still carries a hard disk's bandwidth.
	sendBufferBytes  = 256 << 10
	maxRoundTripTime = 2 * time.Millisecond
)

// LimitBursts bounds the bytes in flight on a new connection for photos, if its peer is in the same data center.
// Such a connection is mostly idle, so congestion control does not know the path, and sends megabytes
// at once. Where that overflows a queue, the recovery decides the tail latency (journal/photo-latency.md).
// A failure leaves the connection as it was.
func LimitBursts(socket *net.TCPConn) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if controlErr == nil && err == nil && time.Duration(info.Min_rtt)*time.Microsecond <= maxRoundTripTime {
		_ = socket.SetWriteBuffer(sendBufferBytes)
	}
}
