package fencing

import (
	"context"
	"net"

	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// network and endpoint are the forms of the harness's types that the scripted tests use.
type network struct{ *harness.Network }

type endpoint struct {
	*harness.Endpoint
	address string
}

func newNetwork(seed uint64) *network { return &network{harness.NewNetwork(seed)} }

// cut blocks the traffic between a and each of others.
func (n *network) cut(a *endpoint, others ...*endpoint) {
	for _, b := range others {
		n.CutOneWay(a.Endpoint, b.Endpoint)
		n.CutOneWay(b.Endpoint, a.Endpoint)
	}
}

func (n *network) listen(address string) *endpoint { return &endpoint{n.Listen(address), address} }
func (n *network) blockCalls(caller, target *endpoint) {
	n.BlockCalls(caller.Endpoint, target.Endpoint)
}
func (n *network) restoreLinks()                { n.RestoreLinks() }
func (n *network) restoreListener(e *endpoint)  { e.RestoreListener() }
func (n *network) closeConnections(e *endpoint) { e.ResetConnections() }

func (e *endpoint) connect(ctx context.Context, address string) (net.Conn, error) {
	return e.Connect(ctx, address)
}
