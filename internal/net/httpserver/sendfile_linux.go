package httpserver

import (
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const canSendFile = true

// sendFile writes prefix and then length bytes of source, in shared packets. It does not use
// the position of source, as package net does, because many goroutines send from one file.
func sendFile(socket syscall.Conn, prefix []byte, source *os.File, offset int64, length int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	waitErr := raw.Write(func(descriptor uintptr) (isDone bool) {
		for length > 0 {
			var count int
			if len(prefix) > 0 {
				count, err = unix.SendmsgN(int(descriptor), prefix, nil, nil, unix.MSG_MORE|unix.MSG_NOSIGNAL)
				prefix = prefix[max(count, 0):]
			} else {
				count, err = unix.Sendfile(int(descriptor), int(source.Fd()), &offset, length)
				length -= max(count, 0)
			}
			switch {
			case errors.Is(err, unix.EINTR):
			case errors.Is(err, unix.EAGAIN):
				return false
			case err != nil || count == 0:
				err = cmp.Or(err, io.ErrUnexpectedEOF)
				return true
			}
		}
		return true
	})
	return cmp.Or(waitErr, os.NewSyscallError("sendfile", err))
}
