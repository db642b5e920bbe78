package httpserver

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// spareDescriptorCount exceeds 1 because another goroutine can take a descriptor between its release and the accept.
const spareDescriptorCount = 16

// spareDescriptor lets a process at its limit of descriptors accept a connection in order to reset it.
// In the backlog, the connection would look established, and its client would wait instead of trying another node.
type spareDescriptor struct{ files []*os.File }

// acquire returns false if fewer than spareDescriptorCount descriptors are held and none is free.
func (d *spareDescriptor) acquire() bool {
	for len(d.files) < spareDescriptorCount {
		file, err := os.Open(os.DevNull)
		if err != nil {
			return !isOutOfDescriptors(err)
		}
		d.files = append(d.files, file)
	}
	return true
}

// release reports whether it has freed a descriptor.
func (d *spareDescriptor) release() bool {
	if len(d.files) == 0 {
		return false
	}
	_ = d.files[0].Close() // The descriptor is free even after an error.
	d.files = d.files[1:]
	return true
}

func (d *spareDescriptor) releaseAll() {
	for range d.files {
		d.release()
	}
}

// releaseForConnection waits up to acceptRetryDelay, and frees a descriptor if listener has a connection. It returns
// false if it can do neither. Accept reports the limit even with an empty backlog, and would then block with the descriptor free.
func (d *spareDescriptor) releaseForConnection(listener *net.TCPListener) bool {
	socket, err := listener.SyscallConn()
	if err != nil {
		return false
	}
	var readyCount int
	controlErr := socket.Control(func(descriptor uintptr) {
		readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, int(acceptRetryDelay.Milliseconds()))
	})
	return controlErr == nil && err == nil && (readyCount == 0 || d.release())
}

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
