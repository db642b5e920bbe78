//go:build !linux

package admission

import (
	"net"
	"time"
)

func inspectSocket(*net.TCPConn) (isDisconnected bool, dataAge time.Duration) { return false, 0 }
