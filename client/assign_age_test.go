package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestPrefetchedIDAgesFromTheStartOfItsAssign(t *testing.T) {
	procedures := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
	protocol.Assign.Handle(procedures, func(context.Context, *protocol.AssignRequest) (*protocol.AssignResponse, error) {
		time.Sleep(maxPrefetchedAge) // A client cannot distinguish this from a reply that has waited for it.
		return &protocol.AssignResponse{Runs: []*protocol.AssignedRun{{Volume: 1, Macs: []uint64{1}}}}, nil
	})
	server := httptest.NewServer(procedures)
	defer server.Close()
	defer procedures.Close()
	store, err := New(Config{Addresses: []string{server.Listener.Addr().String()}})
	require.NoError(t, err)
	defer store.Close()

	targets, err := store.assignMany(1)
	require.NoError(t, err)
	store.prefetcher.add(targets)
	next, _ := store.prefetcher.take(time.Now())
	require.Nil(t, next.destination)
}
