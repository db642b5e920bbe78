package admission

import "context"

// Origin is the listener that accepted a connection. It is not authenticated, so it only orders work.
type Origin uint8

// The origins. Only OriginCaller has a limit on its accepts. The first three index the listeners of the node's port.
const (
	OriginCaller Origin = iota
	// OriginPeer is for nodes and Go clients.
	OriginPeer
	// OriginMonitor is for hosts that have sent only health checks and scrapes.
	OriginMonitor
	// OriginHealthPort is for the separate port of health checks and scrapes.
	OriginHealthPort
)

// GetOrigin returns the origin of a ctx from Conn.NewContext, and OriginCaller for any other.
func GetOrigin(ctx context.Context) Origin {
	if conn, found := ctx.Value(connKey{}).(*Conn); found {
		return conn.origin
	}
	return OriginCaller
}

func (o Origin) isMonitoring() bool { return o == OriginMonitor || o == OriginHealthPort }
