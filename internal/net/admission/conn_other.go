//go:build !linux

package admission

import (
	"time"
)

func inspectSocket(Socket) (isDisconnected bool, dataAge time.Duration) { return false, 0 }

// GetAcknowledgedBytes returns 0, because only Linux reports it.
func (c *Conn) GetAcknowledgedBytes() uint64 { return 0 }

// GetTraffic returns the zero value, because only Linux reports it.
func (c *Conn) GetTraffic() Traffic { return Traffic{} }
