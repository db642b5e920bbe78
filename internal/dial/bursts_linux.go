package dial

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A send buffer has minSendBufferBytes, or bytesPerSecond for one round trip. The kernel doubles that.
	minSendBufferBytes = 256 << 10
	bytesPerSecond     = 100e6
	// maxRoundTripTime leaves a longer path to the kernel's tuning, which net.core.wmem_max does not cap.
	maxRoundTripTime = 5 * time.Millisecond
)

// LimitBursts bounds the bytes in flight on a new connection for photos, if its peer is in the same data center.
// Such a connection is mostly idle, so congestion control does not know the path, and sends megabytes
// at once. Where that overflows a queue, the recovery decides the tail latency (journal/photo-latency.md).
// A failure leaves the connection as it was.
func LimitBursts(conn net.Conn) {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if controlErr != nil || err != nil {
		return
	}
	if roundTripTime := time.Duration(info.Min_rtt) * time.Microsecond; roundTripTime <= maxRoundTripTime {
		_ = socket.SetWriteBuffer(max(minSendBufferBytes, int(roundTripTime.Seconds()*bytesPerSecond)))
	}
}
