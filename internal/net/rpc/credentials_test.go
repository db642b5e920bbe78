package rpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type authorizeFunc = func(*http.Request) (Grant, error)

func startEchoServer(t *testing.T, clusterID string, authorize authorizeFunc) string {
	server := NewServer(clusterID, authorize)
	echo.Handle(server, handleEcho)
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	return listener.Listener.Addr().String()
}

func TestSetTokenAppliesToTheNextCallAndSparesPendingOnes(t *testing.T) {
	released := make(chan struct{})
	_, address := startServer(t, func(ctx context.Context, request *Bytes) (*Bytes, error) {
		if len(*request) > 0 {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		return request, nil
	})
	pool := newPool(t, Dialer{Token: "node"})
	client, pendingErr := pool.Client(address), make(chan error, 1)
	nodeOnly.Start(client, newBytes("wait"), func(_ *Bytes, err error) { pendingErr <- err })
	_, err := nodeOnly.Call(t.Context(), client, new(Bytes))
	require.NoError(t, err)
	previous := client.connection.Load()

	pool.SetToken("client")
	_, err = nodeOnly.Call(t.Context(), client, new(Bytes))
	require.Equal(t, PermissionDenied, CodeOf(err))
	time.Sleep(2 * checkInterval)
	close(released)
	require.NoError(t, <-pendingErr)
	require.Eventually(t, previous.isReplaceable, 10*time.Second, 10*time.Millisecond)
}

func TestTokenIsRefusedOnlyByHalfOfTheNodes(t *testing.T) {
	refuseAll := func(*http.Request) (Grant, error) { return Grant{}, Errorf(Unauthenticated, "unknown key") }
	failAll := func(*http.Request) (Grant, error) { return Grant{}, Errorf(Unavailable, "starting") }
	for _, test := range []struct {
		nodes    []authorizeFunc
		expected Code
	}{
		{[]authorizeFunc{refuseAll, authorizeByToken, authorizeByToken}, 0},
		{[]authorizeFunc{refuseAll, failAll, failAll}, Unavailable},
		{[]authorizeFunc{refuseAll, failAll, refuseAll}, Unauthenticated},
		{[]authorizeFunc{failAll, refuseAll}, Unauthenticated},
	} {
		pool := newPool(t, Dialer{Token: "client"})
		var clients []*Client
		for _, authorize := range test.nodes {
			clients = append(clients, pool.Client(startEchoServer(t, "cluster-a", authorize)))
		}
		_, err := echo.CallHedged(t.Context(), new(Hedger), clients, new(Bytes))
		require.Equal(t, test.expected, CodeOf(err), err)
	}
}

func TestPoolStaysInTheClusterOfItsFirstConnection(t *testing.T) {
	pool := newPool(t, Dialer{})
	_, err := echo.Call(t.Context(), pool.Client(startEchoServer(t, "cluster-a", authorizeByToken)), new(Bytes))
	require.NoError(t, err)
	pool.SetToken("client")
	_, err = echo.Call(t.Context(), pool.Client(startEchoServer(t, "cluster-b", authorizeByToken)), new(Bytes))
	require.Equal(t, Unavailable, CodeOf(err))
	require.ErrorContains(t, err, "belongs to cluster cluster-b")
}

func TestPoolSelectsTheClusterOfMostSeeds(t *testing.T) {
	var seeds []string
	for _, clusterID := range []string{"cluster-b", "cluster-a", "cluster-a"} {
		seeds = append(seeds, startEchoServer(t, clusterID, authorizeByToken))
	}
	pool := newPool(t, Dialer{Seeds: seeds})
	_, err := echo.Call(t.Context(), pool.Client(seeds[0]), new(Bytes))
	require.ErrorContains(t, err, "belongs to cluster cluster-b")
	_, err = echo.Call(t.Context(), pool.Client(seeds[1]), new(Bytes))
	require.NoError(t, err)

	_, err = echo.Call(t.Context(), newPool(t, Dialer{Seeds: seeds[:2]}).Client(seeds[0]), new(Bytes))
	require.ErrorContains(t, err, "different clusters")
	_, err = echo.Call(t.Context(), newPool(t, Dialer{Seeds: []string{"127.0.0.1:0", seeds[0]}}).Client(seeds[0]), new(Bytes))
	require.NoError(t, err)
}
