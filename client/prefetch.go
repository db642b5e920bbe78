package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

const (
	// prefetchPeriod is the unit in which demand is measured. A busy client holds
	// ids for one to two periods, which outlasts the hedge delay when a metadata node fails.
	prefetchPeriod = 50 * time.Millisecond
	// minPrefetchCount is the demand per period below which every upload assigns its own id.
	minPrefetchCount = 8
	// maxPrefetchedAge bounds how long uploads go to a volume that gets no more assigns, and use a replaced ttl or a revoked token.
	maxPrefetchedAge = timeouts.Prefetch
)

// prefetcher keeps assigned ids ready while small uploads are frequent, which takes
// the assign out of their latency. Upload shows an id only once a majority has
// committed its file, so no caller can tell when the id was assigned. An id that
// expires here is never used.
type prefetcher struct {
	mutex      sync.Mutex
	ready      []target // Oldest first.
	isFetching bool
	// onDrop, unless nil, is called for each id that is removed unused.
	onDrop func(target)

	periodStart time.Time
	// counts has the uploads of the current period and of the two before it.
	counts [3]int
}

// assignAhead is assign for an id that may have been assigned before the call.
func (c *Client) assignAhead(ctx context.Context) (target, error) {
	next, fetchCount := c.prefetcher.take(time.Now())
	if fetchCount > 0 {
		go func() {
			// After a failure the ids run out, and the uploads' own assigns report it.
			targets, _ := c.assignMany(fetchCount)
			c.prefetcher.add(targets)
		}()
	}
	if next.destination == nil {
		return c.assign(ctx)
	}
	return next, nil
}

// take returns a zero target if none is ready. If fetchCount is not 0, the caller must call add.
func (p *prefetcher) take(now time.Time) (next target, fetchCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.ready) > 0 && next.destination == nil {
		if async.ComputeMaxAge(p.ready[0].assignedAt, now) < maxPrefetchedAge {
			next = p.ready[0]
		} else if p.onDrop != nil {
			p.onDrop(p.ready[0])
		}
		p.ready = p.ready[1:]
	}
	if demand := p.countUpload(now); demand >= minPrefetchCount && len(p.ready) < demand && !p.isFetching {
		p.isFetching, fetchCount = true, min(demand, maxIDsPerCall)
	}
	return next, fetchCount
}

// countUpload returns the demand that both of the last two periods had, so a short burst fetches nothing.
func (p *prefetcher) countUpload(now time.Time) (demand int) {
	if elapsed := now.Sub(p.periodStart); elapsed >= 2*prefetchPeriod {
		p.periodStart, p.counts = now, [3]int{}
	} else if elapsed >= prefetchPeriod {
		p.periodStart, p.counts = now, [3]int{0, p.counts[0], p.counts[1]}
	}
	p.counts[0]++
	return min(p.counts[1], p.counts[2])
}

func (p *prefetcher) add(targets []target) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ready, p.isFetching = append(p.ready, targets...), false
}

// discardVolume drops the ids of a volume that has failed an upload.
func (p *prefetcher) discardVolume(volume uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ready = slices.DeleteFunc(p.ready, func(t target) bool {
		if t.id.Volume == volume && p.onDrop != nil {
			p.onDrop(t)
		}
		return t.id.Volume == volume
	})
}
