//go:build !linux

package node

import "syscall"

func configureOutgoingSocket(_, _ string, _ syscall.RawConn) error { return nil }

func configureListeningSocket(_, _ string, _ syscall.RawConn) error { return nil }
