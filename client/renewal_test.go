package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenIsRenewedWhileAReplicaIsDown(t *testing.T) {
	for _, size := range []int{1 << 20, maxHedgedSize + 1} {
		cluster, store := startMockCluster(t)
		assignment, err := store.Assign(t.Context())
		require.NoError(t, err)
		replica := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodPut {
				cluster.servers[0].Config.Handler.ServeHTTP(writer, request)
			} else if _, _ = io.Copy(io.Discard, request.Body); request.Header.Get("Authorization") == "" {
				writer.WriteHeader(http.StatusUnauthorized)
			}
		}))
		t.Cleanup(replica.Close)
		cluster.servers[2].Close()
		store.locations.set(1, store.connect([]Location{{Address: replica.Listener.Addr().String()}, {Address: cluster.locations[2].Address}}))

		renewalCount := 0
		_, err = store.PutWithRenewal(t.Context(), assignment, bytes.NewReader(newContent(size)), Attributes{}, func(context.Context) (string, error) {
			renewalCount++
			return "renewed", nil
		})
		require.NoError(t, err)
		require.Equal(t, 1, renewalCount)
	}
}

func TestFailedRenewalLeavesAnUploadItsRetries(t *testing.T) {
	cluster, store := startMockCluster(t)
	assignment, err := store.Assign(t.Context())
	require.NoError(t, err)
	staleReplica := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) }))
	defer staleReplica.Close()
	cluster.servers[2].Close()
	store.locations.set(1, store.connect([]Location{{Address: staleReplica.Listener.Addr().String()}, {Address: cluster.locations[2].Address}}))
	_, err = store.PutWithRenewal(t.Context(), assignment, bytes.NewReader(newContent(maxHedgedSize+1)), Attributes{}, func(context.Context) (string, error) {
		return "", ErrUnauthorized
	})
	require.NoError(t, err)
}
