package metaclient

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

const (
	// clusterBarrierRate is the number of barriers a second that the servers of a cluster share equally.
	// It is under a third of what five metadata nodes can serve, so reads leave room for commits.
	clusterBarrierRate = 60_000
	// barrierBurst keeps a server that uses a small part of its share from ever waiting.
	barrierBurst = 8
)

// barrierPacer limits a server to its share of clusterBarrierRate. Reads that wait longer share fewer calls.
type barrierPacer struct {
	limiter   *rate.Limiter
	isWaiting atomic.Bool
}

func newBarrierPacer() *barrierPacer {
	return &barrierPacer{limiter: rate.NewLimiter(clusterBarrierRate, barrierBurst)}
}

func (p *barrierPacer) setServerCount(serverCount int) {
	p.limiter.SetLimit(clusterBarrierRate / rate.Limit(max(serverCount, 1)))
}

// waitUntilNextBarrier follows each barrier.
func (p *barrierPacer) waitUntilNextBarrier(ctx context.Context) {
	if delay := p.limiter.Reserve().Delay(); delay > 0 {
		p.isWaiting.Store(delay >= time.Millisecond)
		async.Sleep(ctx, delay)
		p.isWaiting.Store(false)
	}
}

// IsBarrierDelayed reports whether the next barrier waits long enough that a read of the disk should start before it.
func (s *Session) IsBarrierDelayed() bool { return s.pacer.isWaiting.Load() }
