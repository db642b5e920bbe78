package dial

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// GetSendState returns the zero value for a closed socket.
func GetSendState(socket syscall.Conn) (state SendState) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				state = SendState{AcknowledgedBytes: info.Bytes_acked, IsRetransmitting: info.Retransmits > 0, IsProbing: info.Probes > 0}
			}
		})
	}
	return state
}
