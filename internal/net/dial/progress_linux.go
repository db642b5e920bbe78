package dial

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// GetSendState returns the zero value for a closed socket.
func GetSendState(socket syscall.Conn) (state SendState) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				state = SendState{
					AcknowledgedBytes: info.Bytes_acked, IsRetransmitting: info.Retransmits > 0, IsProbing: info.Probes > 0,
					HasBacklog:     info.Notsent_bytes > 0 && info.Unacked > 0,
					ReceivedCount:  info.Data_segs_in,
					DeliveredCount: info.Delivered + info.Data_segs_in, LostCount: info.Total_retrans, OutOfOrderCount: info.Rcv_ooopack,
					RoundTrip: time.Duration(info.Rtt) * time.Microsecond, MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
				}
			}
		})
	}
	return state
}
