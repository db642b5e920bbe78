package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestRetryTimeoutRestartsOnlyWhileTransfersGetFurther(t *testing.T) {
	for step, expectedCount := range map[int64]int{0: minSendCount, 1: 20} {
		synctest.Test(t, func(t *testing.T) {
			store := &Client{core: &core{config: Config{RetryTimeout: DefaultRetryTimeout}, ctx: t.Context()}}
			sends, count := &sendHistory{}, 0
			err := store.retryTransfer(t.Context(), callScope{}, sends, isTransient, func() error {
				time.Sleep(time.Minute)
				if count++; count == 20 {
					return nil
				}
				sends.lastOffset = 1 + step*int64(count)
				sends.recordFailure(nil)
				return errNoReplica
			})
			require.Equal(t, expectedCount, count)
			require.Equal(t, step > 0, err == nil)
		})
	}
}

func TestLongUploadLeavesItsIDAfterAFailedTransfer(t *testing.T) {
	cluster, store := startMockCluster(t)
	cluster.abortOffset = maxHedgedSize
	cluster.abortCount.Store(1)
	_, err := store.Upload(t.Context(), bytes.NewReader(newContent(maxHedgedSize+1)), Attributes{})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	_, isDeleted := cluster.deleted.Load(uint32(0))
	require.True(t, isDeleted)
}

func TestUploadEndsWithItsContextWhileItsSourceBlocks(t *testing.T) {
	_, store := startMockCluster(t)
	for _, size := range []int{1000, maxHedgedSize + 1<<20} {
		reader, writer := io.Pipe()
		ctx, cancel := context.WithCancel(t.Context())
		timeout := time.AfterFunc(time.Minute, func() { _ = writer.Close() })
		go func() {
			_, _ = writer.Write(make([]byte, size))
			cancel()
		}()
		_, err := store.Upload(ctx, reader, Attributes{})
		require.True(t, timeout.Stop(), "Upload waited for its source")
		require.ErrorIs(t, err, context.Canceled)
		require.NoError(t, writer.Close())
	}
}

func TestAttributesInAHeaderAreRepairedAsInAFrame(t *testing.T) {
	for _, value := range []string{
		"image/jpeg\n", "image/\x01jpeg", "image/jpeg\r\n; a=b", "image/jpeg; a=" + strings.Repeat("b", 20_000),
		strings.Repeat("写", 3000) + ".jpg", `C:\` + strings.Repeat(`é\`, 3000) + "a.jpg",
	} {
		expected := blobapi.Attributes{Name: value, ContentType: value, ModifiedAt: 1}.Normalize()
		require.Equal(t, expected, blobapi.Attributes{Name: shortenAttribute(value), ContentType: encodeContentType(value), ModifiedAt: 1}.Normalize())
		header := encodePutHeader("", &source{}, Attributes{Name: value, ContentType: value})
		require.Less(t, len(header), 12<<10)
		require.NotContains(t, string(header), "\x01")
	}
}

func TestCachedLocationsWithAStoppedServerExpire(t *testing.T) {
	cluster, store := startMockCluster(t)
	store.locations.set(1, store.connect(newLocations(cluster.locations)))
	entry := store.locations.volumes[1]
	entry.storedAt = entry.storedAt.Add(-2 * unresponsiveEntryLifetime)
	store.locations.volumes[1] = entry
	require.NotNil(t, store.locations.get(1))
	cluster.servers[2].Close()
	require.Error(t, store.pool.Client(cluster.locations[2].Address).Probe(t.Context(), time.Nanosecond))
	require.Nil(t, store.locations.get(1))
}

func TestAbandonedIDIsDeletedAfterALongOutageUnlessItHasOtherContent(t *testing.T) {
	const size = maxHedgedSize + 1
	for savedSize, expected := range map[uint64]bool{size: true, size + 1: false} {
		var isOutageOver, isDeleted atomic.Bool
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
		listener := httptest.NewServer(server)
		t.Cleanup(listener.Close)
		t.Cleanup(server.Close)
		address := listener.Listener.Addr().String()
		protocol.Lookup.Handle(server, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			return &protocol.LookupResponse{Locations: []*protocol.Location{{Address: address}}}, nil
		})
		protocol.Get.Handle(server, func(context.Context, *protocol.GetRequest) (*protocol.GetResponse, error) {
			isOutageOver.Store(true)
			return &protocol.GetResponse{Info: &protocol.FileInfo{Size: savedSize}}, nil
		})
		protocol.Remove.Handle(server, func(context.Context, *protocol.FileID) (*protocol.RemoveResponse, error) {
			if !isOutageOver.Load() {
				return nil, errNoReplica
			}
			isDeleted.Store(true)
			return &protocol.RemoveResponse{}, nil
		})
		store, err := New(Config{Addresses: []string{address}, RetryTimeout: time.Millisecond})
		require.NoError(t, err)
		store.abandon(fileid.ID{Volume: 1, BatchCount: 1}, "", &source{size: size})
		require.Eventually(t, isOutageOver.Load, 20*time.Second, time.Millisecond)
		require.NoError(t, store.Close())
		require.Equal(t, expected, isDeleted.Load())
	}
}
