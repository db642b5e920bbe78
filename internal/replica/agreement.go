package replica

import (
	"bytes"
	"context"
	"sync"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/session"
)

// findAgreedDigest returns the digest of a saved file of which no holder has a verified copy, as when
// all their disks were restored, or nil. Every holder in service must answer, at least two must have a copy, and
// all copies must be equal. So the result is right if any holder in service still has the saved content.
func (r *Replica) findAgreedDigest(ctx context.Context, key uint32, holders []*protocol.VolumeMember) (digest []byte) {
	ctx, cancel := context.WithTimeout(ctx, session.RequestTimeout)
	defer cancel()
	responses, failures := make([]*protocol.ReadCopyResponse, len(holders)), make([]error, len(holders))
	var calls sync.WaitGroup
	for index, holder := range holders {
		request := &protocol.ReadCopyRequest{Volume: r.volumeID, Key: key, Holders: []uint32{holder.Id}, AcceptsUnverified: true}
		calls.Go(func() {
			responses[index], failures[index] = protocol.ReadCopy.Call(ctx, r.manager.config.Peers.Client(holder.Location.GetAddress()), request)
		})
	}
	calls.Wait()
	copyCount := 0
	for index, holder := range holders {
		switch response, err := responses[index], failures[index]; {
		case err == nil && (digest == nil || bytes.Equal(digest, response.Digest)):
			digest, copyCount = response.Digest, copyCount+1
		case err == nil:
			return nil
		case rpc.CodeOf(err) != rpc.NotFound && !holder.OutOfService:
			return nil
		}
	}
	if copyCount < 2 {
		return nil
	}
	return digest
}
