//go:build !linux

package admission

import "golang.org/x/sys/unix"

const pollHangup = unix.POLLHUP
