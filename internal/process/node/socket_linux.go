package node

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureOutgoingSocket prevents conflicts over ephemeral ports between nodes that share a machine.
// With SO_REUSEADDR, another node can listen on a port that this socket happens to use. With
// IP_BIND_ADDRESS_NO_PORT, a socket that has a source address shares its port between destinations.
func configureOutgoingSocket(_, _ string, socket syscall.RawConn) error {
	return errors.Join(
		setSocketOption(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		setSocketOption(socket, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
	)
}

// maxUnsentBytes bounds the kernel's memory for a slow download, which is otherwise 4 MiB.
// Linux starts to drop packets once all sockets hold a sixteenth of the memory (tcp_mem).
const maxUnsentBytes = 64 << 10

// configureListeningSocket sets the options that accepted sockets inherit.
func configureListeningSocket(_, _ string, socket syscall.RawConn) error {
	return setSocketOption(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}

func setSocketOption(socket syscall.RawConn, level, option, value int) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) { optionErr = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(err, optionErr)
}
