//go:build !linux

package httpserver

import (
	"errors"
	"os"
	"syscall"
)

const canSendFile = false

func sendFile(syscall.Conn, []byte, *os.File, int64, int) error { return errors.ErrUnsupported }
