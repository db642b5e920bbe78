package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

const outageCallInterval = 2 * time.Millisecond

// outageLoad is an open loop of reads, with an outage from its start.
type outageLoad struct {
	duration, outageDuration, callerTimeout time.Duration
	// healthyVolumePeriod, unless 0, sends one in that many calls to a volume that has no outage.
	healthyVolumePeriod int
}

type outageCall struct {
	startOffset, latency time.Duration
	isHealthy            bool
	runningCount         int32
	err                  error
}

type disconnectTimeKey struct{}

func (l outageLoad) run(t *testing.T) []outageCall {
	calls := make([]outageCall, l.duration/outageCallInterval)
	synctest.Test(t, func(t *testing.T) {
		store := &Client{core: &core{config: Config{RetryTimeout: DefaultRetryTimeout}, ctx: t.Context()}}
		store.ServeRemoteCallers(func(ctx context.Context) bool { return time.Now().After(ctx.Value(disconnectTimeKey{}).(time.Time)) })
		var callers sync.WaitGroup
		var runningCount atomic.Int32
		startTime := time.Now()
		for index := range calls {
			call, scope := &calls[index], callScope{kind: callRead, dependency: dependency{volume: 1}}
			if call.isHealthy = l.healthyVolumePeriod > 0 && index%l.healthyVolumePeriod == 0; call.isHealthy {
				scope.volume = 2
			}
			callers.Go(func() {
				call.startOffset, call.runningCount = time.Since(startTime), runningCount.Add(1)
				defer runningCount.Add(-1)
				ctx := context.WithValue(t.Context(), disconnectTimeKey{}, time.Now().Add(l.callerTimeout))
				call.err = store.retryTransfer(ctx, scope, &sendHistory{}, isTransient, func() error {
					if call.isHealthy || time.Since(startTime) >= l.outageDuration {
						return nil
					}
					time.Sleep(timeouts.Request)
					return errNoReplica
				})
				call.latency = time.Since(startTime) - call.startOffset
			})
			time.Sleep(outageCallInterval)
		}
		callers.Wait()
	})
	return calls
}

func TestRetriesHideAnOutageWhileCallersWait(t *testing.T) {
	for _, call := range (outageLoad{duration: 9 * time.Second, outageDuration: 8 * time.Second, callerTimeout: time.Minute}).run(t) {
		require.NoError(t, call.err)
	}
}

func TestOutageHoldsFewCallsOnceOthersAreLost(t *testing.T) {
	for callerTimeout, detectionDelay := range map[time.Duration]time.Duration{2 * time.Second: 7 * time.Second, time.Minute: 24 * time.Second} {
		load := outageLoad{duration: detectionDelay + 4*time.Second, outageDuration: detectionDelay + 2*time.Second, callerTimeout: callerTimeout}
		for _, call := range load.run(t) {
			if call.startOffset > load.outageDuration+timeouts.Promised {
				require.NoError(t, call.err, "call at %v", call.startOffset)
			} else if call.startOffset > detectionDelay {
				require.LessOrEqual(t, call.runningCount, int32(maxProbeCount+1), "call at %v", call.startOffset)
			}
			require.Less(t, call.latency, callerTimeout+timeouts.Request+maxRetryDelay)
		}
	}
}

func TestUnavailableVolumeCausesNoRefusalForAnother(t *testing.T) {
	refusalCount := 0
	for _, call := range (outageLoad{duration: 13 * time.Second, outageDuration: time.Hour, callerTimeout: time.Second, healthyVolumePeriod: 2000}).run(t) {
		require.Equal(t, call.isHealthy, call.err == nil)
		if call.err != nil && call.latency == 0 {
			refusalCount++
		}
	}
	require.Positive(t, refusalCount)
}

func TestCallerThatClosesItsSideOutlastsAShortFault(t *testing.T) {
	for _, call := range (outageLoad{duration: time.Second, outageDuration: timeouts.Request}).run(t) {
		require.NoError(t, call.err)
	}
}
