package admission

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// inspectSocket reports whether the client has closed its side, and how long ago its last data arrived.
func inspectSocket(conn *net.TCPConn) (isDisconnected bool, dataAge time.Duration) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return false, 0
	}
	err = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			isDisconnected, dataAge = info.State != unix.BPF_TCP_ESTABLISHED, time.Duration(info.Last_data_recv)*time.Millisecond
		}
	})
	return isDisconnected || err != nil, dataAge
}
