//go:build !linux

package devcluster

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
