package cli

import (
	"errors"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	minTransferCount = 8
	// transferLatency is the time for one file at which a transferLimiter settles.
	transferLatency = 2 * time.Second
)

// transferLimiter adapts the count of concurrent downloads to the link. On a full one, TCP starves some of them until they time out.
type transferLimiter struct {
	changed             *sync.Cond
	limit, runningCount int
}

func newTransferLimiter() *transferLimiter {
	return &transferLimiter{changed: sync.NewCond(new(sync.Mutex)), limit: minTransferCount}
}

// limitIfStreamed is run for a file that needs a connection of its own. The latency
// of smaller ones does not show how many of those the link carries, so they bypass l.
func (l *transferLimiter) limitIfStreamed(size int64, transfer func() error) error {
	if size <= protocol.MaxInlineSize {
		return transfer()
	}
	return l.run(transfer)
}

func (l *transferLimiter) run(transfer func() error) error {
	l.changed.L.Lock()
	for l.runningCount >= l.limit {
		l.changed.Wait()
	}
	l.runningCount++
	l.changed.L.Unlock()

	startTime := time.Now()
	err := transfer()
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.runningCount--
	switch latency := time.Since(startTime); {
	case errors.Is(err, errFileUnavailable): // It has waited without using the link.
		l.limit = min(l.limit+minTransferCount, parallelDownloadCount)
	case latency < transferLatency/2: // The limit doubles in each round, and so may the latency.
		l.limit = min(l.limit+1, parallelDownloadCount)
	case latency > transferLatency:
		l.limit = max(l.limit-1, minTransferCount)
	}
	l.changed.Broadcast()
	return err
}
