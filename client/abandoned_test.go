package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestAbandonedIDIsDeletedWhileItsReadIsUndecided(t *testing.T) {
	var readCount atomic.Int64
	var isDeleted atomic.Bool
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	address := listener.Listener.Addr().String()
	protocol.Lookup.Handle(server, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return &protocol.LookupResponse{Locations: []*protocol.Location{{Address: address}}}, nil
	})
	protocol.Get.Handle(server, func(context.Context, *protocol.GetRequest) (*protocol.GetResponse, error) {
		readCount.Add(1)
		return nil, readstate.RefuseUncommitted.Refusal(1)
	})
	protocol.Remove.Handle(server, func(context.Context, *protocol.FileID) (*protocol.RemoveResponse, error) {
		if readCount.Load() == 0 { // The first read ends the outage.
			return nil, errNoReplica
		}
		isDeleted.Store(true)
		return &protocol.RemoveResponse{}, nil
	})
	store, err := New(Config{Addresses: []string{address}, RetryTimeout: time.Millisecond})
	require.NoError(t, err)
	store.abandon(fileid.ID{Volume: 1, BatchCount: 1}, "", &source{size: maxHedgedSize + 1})
	require.Eventually(t, func() bool { return readCount.Load() >= 3 || isDeleted.Load() }, 20*time.Second, time.Millisecond)
	require.NoError(t, store.Close())
	knownbug.ExpectFailure(t, "The Go client can leave the bytes of a failed upload", `the abandoned id was not deleted`, func(t require.TestingT) {
		require.True(t, isDeleted.Load(), "the abandoned id was not deleted")
	})
}
