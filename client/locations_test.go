package client

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestSlowReadFindsNewReplicas(t *testing.T) {
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{}, nil })
	protocol.Get.Handle(server, func(ctx context.Context, _ *protocol.GetRequest) (*protocol.GetResponse, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	_, store := startMockCluster(t)
	info, err := store.Upload(t.Context(), strings.NewReader("photo"), Attributes{})
	require.NoError(t, err)
	store.locations.set(1, store.connect([]Location{{Address: listener.Listener.Addr().String()}}))

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = store.Stat(ctx, info.ID)
	require.NoError(t, err)
}

func TestFailedDialHidesNoOverloadAndRefreshesTheLocations(t *testing.T) {
	refusal := rpc.Errorf(rpc.Overloaded, "no capacity")
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{}, nil })
	protocol.Get.Handle(server, func(context.Context, *protocol.GetRequest) (*protocol.GetResponse, error) { return nil, refusal })
	mux := http.NewServeMux()
	mux.Handle(rpc.Path, server)
	mux.HandleFunc("/{id}", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"error":"overloaded: no capacity","code":"overloaded"}`, http.StatusServiceUnavailable)
	})
	listener := httptest.NewServer(mux)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	// The port of a client's socket refuses connections, and no other test can listen on it.
	socket, err := net.Dial("tcp", listener.Listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()

	id := fileid.ID{Volume: 1}
	newUpload := func(size int) func(*Client, []*rpc.Client) error {
		return func(store *Client, replicas []*rpc.Client) error {
			body, err := store.newSource(t.Context(), bytes.NewReader(make([]byte, size)))
			if err == nil {
				defer body.close()
				_, err = store.putOverHTTP(t.Context(), target{id, "", &destination{replicas: replicas}}, body, Attributes{})
			}
			return err
		}
	}
	for name, attempt := range map[string]func(*Client, []*rpc.Client) error{
		"frame": func(store *Client, replicas []*rpc.Client) error {
			_, err := protocol.Get.CallHedged(t.Context(), &store.getHedger, replicas, new(protocol.GetRequest))
			return err
		},
		"download": func(store *Client, replicas []*rpc.Client) error {
			return store.tryEach(replicas, func(replica *rpc.Client) error {
				_, err := (&rangeReader{client: store, ctx: t.Context(), id: id, end: 1}).open(replica)
				return err
			})
		},
		"hedged upload": newUpload(1),
		"long upload":   newUpload(maxHedgedSize + 1),
	} {
		t.Run(name, func(t *testing.T) {
			_, store := startMockCluster(t)
			replicas := store.connect([]Location{{Address: socket.RemoteAddr().String()}, {Address: socket.LocalAddr().String()}})
			store.locations.set(id.Volume, replicas)
			var firstErr error
			require.NoError(t, store.callReplicas(t.Context(), callRead, id, func(current []*rpc.Client) error {
				if firstErr != nil {
					require.Len(t, current, 3, "the retry has the replicas of a new lookup")
					return nil
				}
				firstErr = attempt(store, replicas)
				return firstErr
			}))
			require.ErrorIs(t, exportError(name, firstErr), ErrOverloaded)
		})
	}
}

func TestRefreshesOfCachedLocationsAreBounded(t *testing.T) {
	var cache locationCache
	cached, current := locationEntry{repeated: []*rpc.Client{new(rpc.Client)}}, []*rpc.Client{new(rpc.Client)}
	lookupCount := 0
	var locate func() ([]*rpc.Client, error)
	locate = func() ([]*rpc.Client, error) { // Each lookup is in progress while the next refresh starts.
		if lookupCount++; lookupCount == maxRefreshCount {
			uncached, _ := cache.refresh(locationEntry{}, func() ([]*rpc.Client, error) { return current, nil })
			require.Same(t, current[0], uncached[0], "a volume without a list is always looked up")
		}
		return cache.refresh(cached, locate)
	}
	repeated, err := cache.refresh(cached, locate)
	require.NoError(t, err)
	require.Same(t, cached.repeated[0], repeated[0])
	require.Equal(t, maxRefreshCount, lookupCount)
	require.Zero(t, cache.refreshCount.Load())
}
