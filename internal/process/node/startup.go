package node

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	firstDiagnosisDelay = 2 * time.Second
	maxDiagnosisDelay   = time.Minute
)

// diagnoseStartup logs why the node is not ready, at growing intervals, until it is. The log's messages are
// one-way, so a metadata node would otherwise never show that its peers refuse its cluster id or certificate.
func (n *Node) diagnoseStartup(ctx context.Context, service Service, peers *rpc.Pool) {
	for delay := firstDiagnosisDelay; async.Sleep(ctx, delay); delay = min(2*delay, maxDiagnosisDelay) {
		checkCtx, cancel := context.WithTimeout(ctx, readinessTimeout)
		err := service.CheckReady(checkCtx)
		cancel()
		if err == nil || ctx.Err() != nil {
			return
		}
		n.Logger.Warn("not ready yet", "error", err)
		for _, address := range n.Config.Metadata {
			protocol.Members.Start(peers.Client(address), &protocol.Empty{}, func(_ *protocol.MembersResponse, err error) {
				if err != nil {
					n.Logger.Warn("a metadata node does not answer", "address", address, "error", err)
				}
			})
		}
	}
}
