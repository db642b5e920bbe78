package indexnode

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

func TestGatewaySendsEachCommandOnceToAnOverloadedIndex(t *testing.T) {
	harness.RunBubble(t, 1, func(t *testing.T) {
		network, addresses := harness.NewNetwork(1), []string{"index0:1", "index1:1", "index2:1"}
		var commandCount atomic.Int64
		for _, address := range addresses {
			server, endpoint := rpc.NewServer(clusterID, authorizeAll), network.Listen(address)
			indexrpc.RegisterNodeList(server, addresses)
			indexrpc.Submit.Handle(server, func(_ context.Context, command *schema.Command) (*schema.Result, error) {
				commandCount.Add(1)
				time.Sleep(400 * time.Millisecond)
				result := &schema.Result{LeaseId: 1, LeaseDurationMs: 60_000}
				for range command.GetBatch().GetOperations() {
					result.Operations = append(result.Operations, new(schema.OperationResult))
				}
				return result, nil
			})
			listener, err := endpoint.OpenListener()
			require.NoError(t, err)
			go func() { _ = http.Serve(listener, server) }()
			defer server.Close()
			defer endpoint.Close()
		}
		pool := rpc.NewPool(rpc.Dialer{Connect: network.Listen("gateway:1").Connect})
		defer pool.Close()
		gateway, isStopped := indexclient.Connect(rpc.NewGroup(pool, addresses)), make(chan struct{})
		ctx, cancel := context.WithCancel(t.Context())
		go func() { gateway.Run(ctx); close(isStopped) }()
		defer func() { cancel(); <-isStopped; time.Sleep(time.Second) }()

		const putCount = 100
		countCommands := func() int64 {
			commandCount.Store(0)
			for range putCount {
				_, err := gateway.ApplyOperation(ctx, newPut(1, "key", 1))
				require.NoError(t, err)
			}
			return commandCount.Load()
		}
		countCommands() // The estimate of the latency adapts.
		require.EqualValues(t, putCount, countCommands())
	})
}
