package volumeserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

func TestPingsOfHundredsOfPeersReportOnlyTheSilentOne(t *testing.T) {
	harness.RunBubble(t, 1, func(t *testing.T) {
		const peerAddress, silentAddress, maxConnectCount = "peer:1", "server7:1", 100
		endpoint := harness.NewNetwork(1).Listen(peerAddress)
		defer endpoint.Close()
		listener, err := endpoint.OpenListener()
		require.NoError(t, err)
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
		defer server.Close()
		go func() { _ = http.Serve(listener, server) }()

		// A connection times out if it starts beside too many others, as on a busy processor.
		var connectCount atomic.Int64
		peers := rpc.NewPool(rpc.Dialer{ClusterID: "test", Connect: func(ctx context.Context, address string) (net.Conn, error) {
			defer connectCount.Add(-1)
			if connectCount.Add(1) > maxConnectCount || address == silentAddress {
				time.Sleep(500 * time.Millisecond)
				return nil, os.ErrDeadlineExceeded
			}
			time.Sleep(50 * time.Millisecond)
			return endpoint.Connect(ctx, peerAddress)
		}})
		defer peers.Close()
		var addresses []string
		for index := range 1000 {
			addresses = append(addresses, fmt.Sprintf("server%d:1", index))
		}
		require.Equal(t, []string{silentAddress}, listSilentPeers(t.Context(), peers, addresses))
	})
}
