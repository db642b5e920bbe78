package indexclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// addressLifetime is the age at which a call refreshes the addresses of the index nodes, in the background.
const addressLifetime = 10 * time.Second

// ErrNoIndex is the cause of an Unimplemented error.
var ErrNoIndex = indexrpc.ErrNoIndex

// Connect returns a client of the index nodes that the metadata nodes list. It shares their credentials.
func Connect(metadata *rpc.Group) *Client {
	return New(&discoveringTransport{
		metadata: metadata, nodes: GroupTransport{rpc.NewGroup(metadata.Pool(), nil)},
		commandHedger: rpc.Hedger{OverloadDelay: timeouts.Request},
	})
}

// ListAddresses returns the addresses of the index nodes, or fails with ErrNoIndex.
func ListAddresses(ctx context.Context, metadata *rpc.Group) ([]string, error) {
	return indexrpc.ListAddresses(ctx, metadata)
}

// discoveringTransport keeps its last addresses while the metadata nodes are unreachable.
type discoveringTransport struct {
	metadata *rpc.Group
	nodes    GroupTransport
	// refreshTime is when the last refresh began.
	refreshTime atomic.Pointer[time.Time]
	// listingCount rotates the listings over the nodes.
	listingCount  atomic.Uint64
	listingHedger rpc.Hedger
	// commandHedger has an OverloadDelay, because every index node must process each copy of a command.
	commandHedger rpc.Hedger
}

func (t *discoveringTransport) SubmitCommand(ctx context.Context, command *schema.Command) (*schema.Result, error) {
	if err := t.ensureAddresses(ctx); err != nil {
		return nil, err
	}
	return indexrpc.Submit.CallHedged(ctx, &t.commandHedger, t.nodes.Group.Clients(), command)
}

func (t *discoveringTransport) RunQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	if err := t.ensureAddresses(ctx); err != nil {
		return nil, err
	}
	if query.GetListObjects() == nil {
		return t.nodes.RunQuery(ctx, query)
	}
	// A page takes a millisecond of CPU, so the listings of one gateway could saturate its preferred node.
	nodes := t.nodes.Group.Clients()
	first := t.listingCount.Add(1) % uint64(len(nodes))
	return indexrpc.Query.CallHedged(ctx, &t.listingHedger, slices.Concat(nodes[first:], nodes[:first]), query)
}

func (t *discoveringTransport) ensureAddresses(ctx context.Context) error {
	if len(t.nodes.Group.Clients()) == 0 {
		return t.refreshAddresses(ctx)
	}
	if last := t.refreshTime.Load(); (last == nil || time.Since(*last) > addressLifetime) && t.refreshTime.CompareAndSwap(last, new(time.Now())) {
		go func() { _ = t.refreshAddresses(context.Background()) }() // A later call repeats it.
	}
	return nil
}

func (t *discoveringTransport) refreshAddresses(ctx context.Context) error {
	addresses, err := ListAddresses(ctx, t.metadata)
	t.nodes.Group.SetAddresses(addresses)
	return err
}
