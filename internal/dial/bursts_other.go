//go:build !linux

package dial

import "net"

// LimitBursts has an effect only on Linux.
func LimitBursts(net.Conn) {}
