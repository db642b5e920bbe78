package indexserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// haveClocksReached reports whether at least half of the volume servers that report their clock have reached minTime.
// Unlike the metadata nodes, those usually run on other hosts than the index.
func (s *Server) haveClocksReached(ctx context.Context, minTime time.Time) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	addresses, err := s.volumeServers.ListAddresses(ctx)
	if err != nil {
		return false, err
	}
	var (
		calls                                          sync.WaitGroup
		answerCount, reachedCount, earlierReleaseCount atomic.Int64
	)
	for _, address := range addresses {
		calls.Go(func() {
			reading, err := protocol.ReadClock.Call(ctx, s.volumeServers.peers.Client(address), new(protocol.Empty))
			isEarlierRelease := rpc.CodeOf(err) == rpc.Unimplemented
			if err != nil && !isEarlierRelease {
				return
			}
			answerCount.Add(1)
			if isEarlierRelease {
				earlierReleaseCount.Add(1)
			} else if !time.Unix(0, reading.UnixNanoseconds).Before(minTime) {
				reachedCount.Add(1)
			}
		})
	}
	calls.Wait()
	if answerCount.Load() == 0 {
		return false, fmt.Errorf("none of the %d volume servers answers", len(addresses))
	}
	readingCount := answerCount.Load() - earlierReleaseCount.Load()
	if earlierReleaseCount.Load() >= max(readingCount, 1) {
		return false, indexnode.ErrClocksUnsupported
	}
	return 2*reachedCount.Load() >= readingCount, nil
}
