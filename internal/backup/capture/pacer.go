package capture

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	// bytesPerDiskSecond is under a tenth of a hard disk's rate.
	bytesPerDiskSecond = 16 << 20
	// minFileCost is what a smaller file counts as, since its read costs a request.
	minFileCost = 32 << 10
	burstBytes  = 1 << 20
	// The default limit applies until the cluster's file count has been the same for idlePollCount polls.
	loadPollInterval = 100 * time.Millisecond
	idlePollCount    = 3
)

// pacer limits the reads from the cluster.
type pacer struct{ limiter *rate.Limiter }

func newPacer(maxBytesPerSecond int64) pacer {
	if maxBytesPerSecond == 0 {
		maxBytesPerSecond = bytesPerDiskSecond
	}
	return pacer{rate.NewLimiter(rate.Limit(maxBytesPerSecond), burstBytes)}
}

// waitFor charges byteCount in short steps, so that a new limit applies soon.
func (p pacer) waitFor(ctx context.Context, byteCount int64) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= burstBytes {
		err = p.limiter.WaitN(ctx, int(min(byteCount, burstBytes)))
	}
	return err
}

// followLoad adjusts the default limit until ctx ends.
func (p pacer) followLoad(ctx context.Context, cluster *client.Client) error {
	var lastFileCount int64
	for unchangedCount := 0; ; {
		if load, err := protocol.GetClusterLoad.CallAny(ctx, cluster.MetadataNodes(), new(protocol.Empty)); err == nil {
			if unchangedCount++; load.LiveFileCount != lastFileCount {
				lastFileCount, unchangedCount = load.LiveFileCount, 0
			}
			if unchangedCount >= idlePollCount {
				p.limiter.SetLimit(rate.Inf)
			} else {
				p.limiter.SetLimit(rate.Limit(max(load.DiskCount, 1)) * bytesPerDiskSecond)
			}
		}
		if !async.Sleep(ctx, loadPollInterval) {
			return nil
		}
	}
}
