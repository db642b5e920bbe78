package client

import (
	"context"
	"errors"
	"sync"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// maxAbandonedIDs bounds the deletes that run in the background.
const maxAbandonedIDs = 16384

// Delete deletes a file, or an assigned id that was never uploaded to. When it
// returns without an error, no replica serves the file again. It may be repeated.
func (c *Client) Delete(ctx context.Context, id string) error {
	_, err := c.DeleteAndGetSize(ctx, id)
	return err
}

// DeleteAndGetSize is Delete, and returns the size of the file, or 0 if no copy is left.
func (c *Client) DeleteAndGetSize(ctx context.Context, id string) (int64, error) {
	parsed, err := parseID(id)
	if err != nil {
		return 0, exportError("delete", err)
	}
	size, err := c.remove(ctx, parsed)
	if err != nil {
		return 0, exportError("delete "+id, err)
	}
	return size, nil
}

func (c *Client) remove(ctx context.Context, id fileid.ID) (size int64, err error) {
	err = c.callReplicas(ctx, id, func(replicas []*rpc.Client) error {
		response, err := protocol.Remove.CallHedged(ctx, &c.removeHedger, replicas, protocol.EncodeFileID(id))
		size = int64(response.GetSize())
		return err
	})
	if errors.Is(err, errVolumeDropped) {
		return 0, nil
	}
	return size, err
}

// abandonedSet tracks the background deletes.
type abandonedSet struct {
	mutex    sync.Mutex
	count    int
	isClosed bool
	running  sync.WaitGroup
}

// abandon deletes an id whose upload failed but may still be committed. Nobody
// knows the id, so its file would otherwise occupy space forever.
func (c *Client) abandon(id fileid.ID) {
	set := &c.abandoned
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.isClosed || set.count == maxAbandonedIDs {
		return
	}
	set.count++
	set.running.Go(func() {
		_, _ = c.remove(c.ctx, id) // A failure costs only space, and has no caller to report to.
		set.mutex.Lock()
		defer set.mutex.Unlock()
		set.count--
	})
}

func (s *abandonedSet) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.running.Wait()
}
