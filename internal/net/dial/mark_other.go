//go:build !linux

package dial

import "syscall"

// MarkSocket does nothing on this system.
func MarkSocket(_, _ string, _ syscall.RawConn) error { return nil }
