package upload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func newTestPeer(t *testing.T) *peer {
	replicator := &Replicator{clients: rpc.NewPool(rpc.Dialer{}), quotaBytes: maxExtentSize}
	t.Cleanup(replicator.clients.Close)
	return replicator.getPeer("127.0.0.1:0")
}

func TestHungDiskLeavesQuotaForTheOtherDisksOfItsPeer(t *testing.T) {
	p := newTestPeer(t)
	require.True(t, p.getDiskQuota(1).tryAcquire(maxExtentSize))
	require.False(t, p.getDiskQuota(1).tryAcquire(1))
	require.True(t, p.getDiskQuota(2).tryAcquire(maxExtentSize))

	// The peer as a whole is bounded too, and a refusal keeps nothing.
	require.False(t, p.getDiskQuota(3).tryAcquire(1))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.Error(t, p.getDiskQuota(3).acquire(ctx, 1))
	p.getDiskQuota(2).release(maxExtentSize)
	require.True(t, p.getDiskQuota(3).tryAcquire(maxExtentSize))
}

func TestPhotoIsNotForwardedWithoutQuotaForItsWholeSize(t *testing.T) {
	p := newTestPeer(t)
	s := &sink{transfer: &transfer{sizeHint: maxExtentSize}, peer: p, quota: p.getDiskQuota(1)}
	require.True(t, s.quota.tryAcquire(1))
	require.ErrorIs(t, s.sendWhole().err, errAborted)
}

func TestTwoHungDisksLeaveAReserveForEachOtherDisk(t *testing.T) {
	p := newTestPeer(t)
	require.True(t, p.getDiskQuota(1).tryAcquire(maxExtentSize))
	require.True(t, p.getDiskQuota(2).tryAcquire(maxExtentSize))
	ctx, cancel := context.WithTimeout(t.Context(), replicaTimeout)
	defer cancel()
	s := &sink{transfer: &transfer{ctx: ctx}, member: &protocol.VolumeMember{Disk: 3}, peer: p, quota: p.getDiskQuota(3)}
	for range 2 {
		held, err := s.acquireQuota(maxExtentSize)
		require.NoError(t, err)
		held.release(maxExtentSize)
	}
	require.False(t, p.quota.TryAcquire(1))
}
