package replication

import (
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

// Small uploads are refused while many are in progress and they are slow. Either
// alone is normal: a fast server has many, and a slow disk makes a few slow.
const (
	overloadUploadCount = 512
	overloadLatency     = 250 * time.Millisecond
)

var errOverloaded = rpc.Errorf(rpc.Unavailable,
	"overloaded: more than %d uploads are in progress, and they take over %v", overloadUploadCount, overloadLatency)

// admission bounds the queue of small uploads by time. The memory limit alone
// would admit more than a server can finish before their clients give up.
type admission struct {
	runningCount atomic.Int32
	isSlow       atomic.Bool // Of the upload that ended last.
}

func (a *admission) begin() error {
	if a.isSlow.Load() && a.runningCount.Load() >= overloadUploadCount {
		return errOverloaded
	}
	a.runningCount.Add(1)
	return nil
}

func (a *admission) end(latency time.Duration) {
	a.runningCount.Add(-1)
	a.isSlow.Store(latency > overloadLatency)
}
