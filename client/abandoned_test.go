package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestAbandonedIDIsDeletedWhileItsReadIsUndecided(t *testing.T) {
	const ownSize, otherSize, noCopy, noAnswer = maxHedgedSize + 1, 1, 0, -1
	for storedSizes, expected := range map[[3]int]bool{
		{ownSize, ownSize, noAnswer}:  true,
		{ownSize, noCopy, noCopy}:     true,
		{ownSize, noCopy, noAnswer}:   false,
		{ownSize, ownSize, otherSize}: false,
		{noCopy, noCopy, noCopy}:      false,
	} {
		var readCount, statCount atomic.Int64
		var isDeleted atomic.Bool
		server, address := startMockReplica(t)
		protocol.Get.Handle(server, func(context.Context, *protocol.GetRequest) (*protocol.GetResponse, error) {
			readCount.Add(1)
			return nil, readstate.RefuseUncommitted.Refusal(1)
		})
		protocol.StatAbandoned.Handle(server, func(context.Context, *protocol.AbandonRequest) (*protocol.FileInfo, error) {
			switch size := storedSizes[(statCount.Add(1)-1)%3]; size {
			case noCopy:
				return nil, rpc.Errorf(rpc.NotFound, "no copy")
			case noAnswer:
				return nil, errNoReplica
			default:
				return &protocol.FileInfo{Size: uint64(size)}, nil
			}
		})
		protocol.Remove.Handle(server, func(_ context.Context, request *protocol.FileID) (*protocol.RemoveResponse, error) {
			if readCount.Load() == 0 { // The first read ends the outage.
				return nil, errNoReplica
			} else if request.ExpectedContent != nil {
				return nil, readstate.RefuseUncommitted.Refusal(1)
			}
			isDeleted.Store(true)
			return &protocol.RemoveResponse{}, nil
		})
		store, err := New(Config{Addresses: []string{address}, RetryTimeout: time.Millisecond})
		require.NoError(t, err)
		replica := store.pool.Client(address)
		store.abandon(fileid.ID{Volume: 1, BatchCount: 1}, "", &source{size: ownSize}, replica, replica, replica)
		require.Eventually(t, func() bool { return readCount.Load() > 0 }, 20*time.Second, time.Millisecond)
		require.NoError(t, store.Close()) // It waits for the round in progress.
		require.Equal(t, expected, isDeleted.Load(), "stored sizes %v", storedSizes)
	}
}
