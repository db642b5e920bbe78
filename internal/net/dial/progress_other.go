//go:build !linux

package dial

import "syscall"

// GetSendState returns the zero value on this system.
func GetSendState(syscall.Conn) SendState { return SendState{} }
