package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// One process is both a metadata node that answers no lookup, and a volume server.
func TestReadIsLocatedAfterAFailedScanWhileItsLookupHangs(t *testing.T) {
	t.Parallel()
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{}, nil })
	listener := httptest.NewUnstartedServer(server)
	address := listener.Listener.Addr().String()
	protocol.Lookup.Handle(server, func(ctx context.Context, _ *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	protocol.ListServerAddresses.Handle(server, func(_ context.Context, request *protocol.ServerAddresses) (*protocol.ServerAddresses, error) {
		if request.Digest == 1 {
			return request, nil
		}
		return &protocol.ServerAddresses{Addresses: []string{address}, Digest: 1}, nil
	})
	var scanCount atomic.Int32
	protocol.ListLocalVolumes.Handle(server, func(context.Context, *protocol.Empty) (*protocol.VolumeIDs, error) {
		if scanCount.Add(1) == 1 {
			return nil, rpc.Errorf(rpc.Overloaded, "no capacity")
		}
		return &protocol.VolumeIDs{Volumes: []uint32{3, 7}}, nil
	})
	listener.Start()
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	store, err := New(Config{Addresses: []string{address}})
	require.NoError(t, err)
	defer store.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	repeated, err := store.locateForRead(ctx, 7)
	require.NoError(t, err)
	require.Equal(t, address, repeated[0].Address())
	require.EqualValues(t, 2, scanCount.Load())
	require.Nil(t, store.locations.get(7), "the list lacks two replicas")
}

func TestOutdatedServerListRemovesNoServer(t *testing.T) {
	var l locator
	update := func(index uint64, addresses ...string) bool {
		return l.updateServers(&protocol.ServerAddresses{Addresses: addresses, Digest: index, Index: index})
	}
	require.True(t, update(20, "b:1", "a:1"))
	l.volumes["b:1"] = []uint32{7}
	require.False(t, update(10, "a:1"))
	require.Equal(t, []string{"a:1", "b:1"}, l.servers.Addresses)
	require.Contains(t, l.volumes, "b:1")

	require.True(t, update(5, "c:1"), "a rebuilt log has lower indexes")
	require.Equal(t, []string{"a:1", "b:1", "c:1"}, l.servers.Addresses)
	require.True(t, update(20, "b:1", "a:1"))
	require.Equal(t, []string{"a:1", "b:1"}, l.servers.Addresses)

	require.False(t, l.updateServers(&protocol.ServerAddresses{Digest: 20, Index: 40}))
	require.False(t, update(30, "a:1"), "an unchanged list has the index of its last response")
}
