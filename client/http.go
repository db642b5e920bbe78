package client

import (
	"context"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var errNoReplica = rpc.Errorf(rpc.Unavailable, "the volume has no replica")

// tryEach calls attempt with one replica after another, the responsive ones
// first, while the error is transient.
func (c *Client) tryEach(replicas []*rpc.Client, attempt func(*rpc.Client) error) error {
	err := errNoReplica
	for _, replica := range c.connections.orderReplicas(replicas) {
		if err = rpc.KeepOverload(err, attempt(replica)); !isTransient(err) {
			break
		}
	}
	return err
}

func (c *Client) callOverHTTP(ctx context.Context, id fileid.ID, attempt func(*rpc.Client) error) error {
	return c.callReplicas(ctx, callUnguarded, id, func(replicas []*rpc.Client) error { return c.tryEach(replicas, attempt) })
}

// parseLastModified returns the zero time if the response has none.
func parseLastModified(response *http.Response) time.Time {
	modifiedAt, _ := http.ParseTime(response.Header.Get("Last-Modified"))
	return modifiedAt
}
