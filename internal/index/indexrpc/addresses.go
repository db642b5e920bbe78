package indexrpc

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ErrNoIndex is the cause of an Unimplemented error.
var ErrNoIndex = errors.New("the cluster has no name index: its metadata nodes run without --index")

// ListAddresses returns the addresses of the index nodes. While an index is being added, only some metadata nodes
// have them, so ErrNoIndex needs the answer of each node that is reachable.
func ListAddresses(ctx context.Context, metadata *rpc.Group) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Promised)
	defer cancel()
	type reply struct {
		addresses []string
		err       error
	}
	nodes := metadata.Clients()
	replies := make(chan reply, len(nodes))
	for _, node := range nodes {
		go func() {
			list, err := ListNodes.Call(ctx, node, &StatusRequest{})
			replies <- reply{list.GetAddresses(), err}
		}()
	}
	var err error
	for range nodes {
		switch next := <-replies; {
		case len(next.addresses) > 0:
			return next.addresses, nil
		case next.err == nil || rpc.CodeOf(next.err) == rpc.Unimplemented:
			err = rpc.Errorf(rpc.Unimplemented, "%w", ErrNoIndex)
		case err == nil:
			err = next.err
		}
	}
	return nil, err
}
