package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

func TestSlowReadFindsNewReplicas(t *testing.T) {
	server := rpc.NewServer("", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{}, nil })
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
