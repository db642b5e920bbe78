package replica

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// minReadRate is the bytes per second at which a busy disk reads a copy for its keyed digest.
const minReadRate = 8 << 20

func computeReadTime(size int64) time.Duration {
	return time.Duration(float64(size) / minReadRate * float64(time.Second))
}

// findAgreedContent identifies a saved file of which no holder has a verified copy, as when
// all their disks were restored, or nil. Every holder in service must answer, minCopyCount must have a copy, and
// all copies must be equal. So the result is right if any holder in service still has the saved content.
func (r *Replica) findAgreedContent(ctx context.Context, key uint32, holders []*protocol.VolumeMember, minCopyCount int) (agreed contentID) {
	timeout, isWeak := metaclient.RequestTimeout, r.digestScheme.IsWeak()
	if isWeak {
		timeout += computeReadTime(r.findSize(ctx, key))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses, failures := make([]*protocol.ReadCopyResponse, len(holders)), make([]error, len(holders))
	var calls sync.WaitGroup
	for index, holder := range holders {
		request := &protocol.ReadCopyRequest{Volume: r.volumeID, Key: key, Holders: []uint32{holder.Id}, AcceptsUnverified: true, NeedsKeyedDigest: isWeak}
		calls.Go(func() {
			responses[index], failures[index] = protocol.ReadCopy.Call(ctx, r.manager.config.Peers.Client(holder.Location.GetAddress()), request)
		})
	}
	calls.Wait()
	copyCount := 0
	for index, holder := range holders {
		switch found, err := slices.Concat(responses[index].GetDigest(), responses[index].GetKeyedDigest()), failures[index]; {
		case err == nil && len(found) >= digestSize && (agreed == nil || bytes.Equal(agreed, found)):
			agreed, copyCount = found, copyCount+1
		case err == nil:
			return nil
		case rpc.CodeOf(err) != rpc.NotFound && !holder.OutOfService:
			return nil
		}
	}
	if copyCount < minCopyCount {
		return nil
	}
	return agreed
}

// isLastSavedCopy reports whether the local copy, which has digest, is known to be saved, and no replica can identify other
// content. A recovery makes no holder of an absent replica, which would otherwise wait for holders whose records are corrupt.
func (r *Replica) isLastSavedCopy(ctx context.Context, key uint32, record *protocol.FileRecord, digest storage.Digest) bool {
	volume := r.Volume()
	if !volume.IsRebuilt() || slices.ContainsFunc(record.Holders, r.isMember) || r.getPinned(key) != nil || slices.Contains(volume.DisputedKeys, key) {
		return false
	}
	return r.disk.isSavedContent(r.store, key, digest) && bytes.HasPrefix(r.findAgreedContent(ctx, key, volume.Replicas, 1), digest[:])
}
