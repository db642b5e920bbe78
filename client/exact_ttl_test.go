package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestRelease040AssignsAnExactTTLOnlyInACollectionWithoutTTL(t *testing.T) {
	procedures := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleAdmin}, nil })
	protocol.Assign.Handle(procedures, func(context.Context, *protocol.AssignRequest) (*protocol.AssignResponse, error) {
		return &protocol.AssignResponse{HonorsClass: true, Runs: []*protocol.AssignedRun{{Volume: 1, Macs: []uint64{1}}}}, nil
	})
	protocol.ListCollections.Handle(procedures, func(context.Context, *protocol.Empty) (*protocol.ListCollectionsResponse, error) {
		return &protocol.ListCollectionsResponse{Collections: []*protocol.CollectionStatus{
			{Settings: &protocol.Collection{Name: "photos"}}, {Settings: &protocol.Collection{Name: "stories", TtlSeconds: 60}},
		}}, nil
	})
	server := httptest.NewServer(procedures)
	defer server.Close()
	defer procedures.Close()
	store, err := New(Config{Addresses: []string{server.Listener.Addr().String()}})
	require.NoError(t, err)
	defer store.Close()

	_, err = store.WithCollection("photos").WithExactTTL(0).assignMany(1)
	require.NoError(t, err)
	_, err = store.WithCollection("stories").WithExactTTL(0).assignMany(1)
	require.ErrorContains(t, err, "release 0.4.1")
}
