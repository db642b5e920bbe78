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
// all their disks were restored, or nil. Every replica whose loss is not waived must answer, minCopyCount of holders
// must have a copy, and all copies must be equal. So the result is right if any replica still has the saved content.
func (r *Replica) findAgreedContent(ctx context.Context, key uint32, holders []*protocol.VolumeMember, minCopyCount int) (agreed contentID) {
	timeout, isWeak := metaclient.RequestTimeout, r.digestScheme.IsWeak()
	if isWeak {
		timeout += computeReadTime(r.findSize(ctx, key))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	members := slices.DeleteFunc(slices.Clone(r.Volume().Replicas), (*protocol.VolumeMember).GetIsWaived)
	responses, failures := make([]*protocol.ReadCopyResponse, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		request := &protocol.ReadCopyRequest{Volume: r.volumeID, Key: key, Holders: []uint32{member.Id}, AcceptsUnverified: true, NeedsKeyedDigest: isWeak}
		calls.Go(func() {
			responses[index], failures[index] = protocol.ReadCopy.Call(ctx, r.manager.config.Peers.Client(member.Location.GetAddress()), request)
		})
	}
	calls.Wait()
	copyCount := 0
	for index, member := range members {
		switch found, err := slices.Concat(responses[index].GetDigest(), responses[index].GetKeyedDigest()), failures[index]; {
		case err == nil && len(found) >= digestSize && (agreed == nil || bytes.Equal(agreed, found)):
			if agreed = found; slices.ContainsFunc(holders, func(holder *protocol.VolumeMember) bool { return holder.Id == member.Id }) {
				copyCount++
			}
		case err == nil || rpc.CodeOf(err) != rpc.NotFound:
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
