package client

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// AnnounceUpload is for the packages of this module. It tells a replica of an upload whose content cannot be sent yet.
func (c *Client) AnnounceUpload(ctx context.Context, assignment Assignment) error {
	id, err := parseID(assignment.ID)
	if err != nil {
		return err
	}
	return c.callReplicas(ctx, id, func(replicas []*rpc.Client) error {
		_, err := protocol.AnnounceUpload.CallHedged(ctx, &c.getHedger, replicas, &protocol.PutRequest{Id: protocol.EncodeFileID(id), Token: assignment.Token})
		return err
	})
}
