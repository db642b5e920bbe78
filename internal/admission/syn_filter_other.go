//go:build !linux

package admission

import (
	"net/netip"
	"syscall"
)

func setSYNFilter(syscall.Conn, []netip.Addr, float64) error { return nil }
