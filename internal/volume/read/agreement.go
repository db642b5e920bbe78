package read

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// FindAgreedContent identifies a saved file of which no holder has a verified copy, as when
// all their disks were restored, or nil. Every replica whose loss is not waived must answer, minCopyCount of holders
// must have a copy, and all copies must be equal. So the result is right if any replica still has the saved content.
func (r Reader) FindAgreedContent(ctx context.Context, key uint32, holders []*protocol.VolumeMember, minCopyCount int) (agreed copystate.ContentID) {
	timeout, isWeak := metaclient.RequestTimeout, r.DigestScheme().IsWeak()
	if isWeak {
		timeout += copies.ComputeReadTime(r.FindSize(ctx, key))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	members := slices.DeleteFunc(slices.Clone(r.Volume().Replicas), (*protocol.VolumeMember).GetIsWaived)
	responses, failures := make([]*protocol.ReadCopyResponse, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		request := &protocol.ReadCopyRequest{Volume: r.VolumeID(), Key: key, Holders: []uint32{member.Id}, AcceptsUnverified: true, NeedsKeyedDigest: isWeak}
		calls.Go(func() {
			responses[index], failures[index] = protocol.ReadCopy.Call(ctx, r.service.config.Peers.Client(member.Location.GetAddress()), request)
		})
	}
	calls.Wait()
	copyCount := 0
	for index, member := range members {
		switch found, err := slices.Concat(responses[index].GetDigest(), responses[index].GetKeyedDigest()), failures[index]; {
		case err == nil && len(found) >= copystate.DigestSize && (agreed == nil || bytes.Equal(agreed, found)):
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
