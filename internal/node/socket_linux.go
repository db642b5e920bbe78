package node

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureOutgoingSocket keeps the ephemeral ports of nodes that share a machine out of each other's way.
// With SO_REUSEADDR, another node can listen on a port that this socket happens to use. With
// IP_BIND_ADDRESS_NO_PORT, a socket that has a source address shares its port between destinations.
func configureOutgoingSocket(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		)
	})
	return errors.Join(err, optionErr)
}
