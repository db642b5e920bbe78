package admission

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// inspectSocket reports whether the client has closed its side, and how long ago its last data arrived.
func inspectSocket(conn Socket) (isDisconnected bool, dataAge time.Duration) {
	info, isClosed := getTCPInfo(conn)
	if info == nil {
		return isClosed, 0
	}
	return info.State != unix.BPF_TCP_ESTABLISHED, time.Duration(info.Last_data_recv) * time.Millisecond
}

// GetAcknowledgedBytes returns how many bytes the client's TCP has acknowledged, or 0 if that is unknown.
func (c *Conn) GetAcknowledgedBytes() uint64 {
	if info, _ := getTCPInfo(c.Socket); info != nil {
		return info.Bytes_acked
	}
	return 0
}

// GetTraffic returns the zero value if the kernel does not report the state of the socket.
func (c *Conn) GetTraffic() Traffic {
	info, _ := getTCPInfo(c.Socket)
	if info == nil {
		return Traffic{}
	}
	return Traffic{
		DataAge:                time.Duration(info.Last_data_recv) * time.Millisecond,
		AcknowledgmentAge:      time.Duration(info.Last_ack_recv) * time.Millisecond,
		HasUnacknowledgedBytes: info.Unacked > 0 || info.Notsent_bytes > 0,
	}
}

// getTCPInfo returns a nil info if the kernel does not provide it.
func getTCPInfo(conn syscall.Conn) (info *unix.TCPInfo, isClosed bool) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, false
	}
	err = socket.Control(func(descriptor uintptr) {
		if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = result
		}
	})
	return info, err != nil
}
