//go:build !linux

package dial

import "syscall"

func markSocket(string, syscall.RawConn) {}
