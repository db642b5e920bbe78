package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// newGatewayClient returns a client without connections, with the settings of a gateway.
func newGatewayClient(t *testing.T) *Client {
	store := &Client{core: &core{config: Config{RetryTimeout: DefaultRetryTimeout, QueueTimeout: timeouts.Request}, ctx: t.Context()}}
	store.putWindow.hasFixedTimeout, store.photoWindow.hasFixedTimeout, store.failingPutWindow.hasFixedTimeout = true, true, true
	store.ServeRemoteCallers(func(context.Context) bool { return false })
	return store
}

// runMixedLoad starts callFailing every failingInterval for 30 s, and expects each callHealthy, every 2 s, to succeed.
func runMixedLoad(t *testing.T, failingInterval time.Duration, callFailing func(index uint32), callHealthy func() error) {
	var calls sync.WaitGroup
	for index := range uint32(30 * time.Second / failingInterval) {
		calls.Go(func() { callFailing(index) })
		if offset := time.Duration(index) * failingInterval; offset%(2*time.Second) == 0 {
			calls.Go(func() { assert.NoError(t, callHealthy(), "call at %v", offset) })
		}
		time.Sleep(failingInterval)
	}
	calls.Wait()
}

func newFailingAttempt(duration time.Duration) func() error {
	return func() error {
		time.Sleep(duration)
		return errNoReplica
	}
}

func runHealthyAttempt() error { return nil }

func TestFailingCallsOpenNoBreakerOfAnotherDependency(t *testing.T) {
	for name, test := range map[string]struct {
		getFailing func(index uint32) callScope
		healthy    callScope
	}{
		"rack": {func(uint32) callScope { return callScope{kind: callAssign, dependency: dependency{rack: "r1"}} }, callScope{kind: callAssign}},
		"100 volumes": {
			func(index uint32) callScope { return newFileScope(callRead, fileid.ID{Volume: index % 100}) },
			newFileScope(callRead, fileid.ID{Volume: 100}),
		},
		"files of the same volume": {
			func(index uint32) callScope { return newFileScope(callRead, fileid.ID{Volume: 1, BaseKey: index % 10}) },
			newFileScope(callRead, fileid.ID{Volume: 1, BaseKey: 10}),
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newGatewayClient(t)
				callFailing := func(index uint32) {
					_ = store.retry(t.Context(), test.getFailing(index), newFailingAttempt(timeouts.Request))
				}
				// The first answer would close a breaker for the whole kind, so it comes after the first calls are lost.
				startTime := time.Now()
				runMixedLoad(t, 20*time.Millisecond, callFailing, func() error {
					if time.Since(startTime) < 20*time.Second {
						return nil
					}
					return store.retry(t.Context(), test.healthy, runHealthyAttempt)
				})
			})
		})
	}
}

func TestFailingReadsTakeNoSlotOfOtherVolumes(t *testing.T) {
	for _, volumeCount := range []uint32{1, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			store := newGatewayClient(t)
			store.getLimiter.periodStart = time.Now() // The limit starts at minConcurrency.
			readFile := func(id fileid.ID, attempt func() error) error {
				scope := newFileScope(callRead, id)
				return store.retry(t.Context(), scope, func() error { return store.limitRead(t.Context(), scope, attempt) })
			}
			runMixedLoad(t, 5*time.Millisecond,
				func(index uint32) {
					_ = readFile(fileid.ID{Volume: 1 + index%volumeCount, BaseKey: index}, newFailingAttempt(5*time.Second))
				},
				func() error { return readFile(fileid.ID{}, runHealthyAttempt) })
			require.Zero(t, store.getLimiter.runningCount.Load())
		})
	}
}

func TestFailingPutsTakeNoSlotOfOtherVolumes(t *testing.T) {
	for _, size := range []int64{2000, 200_000} {
		synctest.Test(t, func(t *testing.T) {
			store := newGatewayClient(t)
			store.putLimiter.periodStart = time.Now() // The limit starts at minConcurrency.
			putFile := func(volume uint32, attempt func() error) error {
				scope := newFileScope(callUpload, fileid.ID{Volume: volume})
				return store.retry(t.Context(), scope, func() error { return store.limitPut(t.Context(), scope, &source{size: size}, attempt) })
			}
			runMixedLoad(t, 5*time.Millisecond,
				func(uint32) { _ = putFile(1, newFailingAttempt(timeouts.Request)) },
				func() error { return putFile(2, runHealthyAttempt) })
		})
	}
}

func TestFailingCallsLeaveMemoryForOtherDependencies(t *testing.T) {
	const limitBytes, callBytes = 1000 << 10, 1 << 10
	for _, volumeCount := range []uint32{1, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			store, budget := newGatewayClient(t), bufferpool.NewBudget(limitBytes)
			store.WatchMemory(budget, budget)
			var refusalCount atomic.Int32
			readFile := func(volume uint32, attempt func() error) error {
				if err := budget.Reserve(callBytes, bufferpool.ShareStream); err != nil {
					refusalCount.Add(1)
					return err
				}
				defer budget.Unreserve(callBytes)
				return store.retry(t.Context(), newFileScope(callRead, fileid.ID{Volume: volume}), attempt)
			}
			runMixedLoad(t, 5*time.Millisecond,
				func(index uint32) { _ = readFile(1+index%volumeCount, newFailingAttempt(timeouts.Request)) },
				func() error { return readFile(0, runHealthyAttempt) })
			require.Zero(t, refusalCount.Load())
		})
	}
}

func TestOutageBelowRetryTimeoutFailsNoCallWhenFailingLimitersAreFull(t *testing.T) {
	for name, test := range map[string]struct {
		kind      callKind
		size      int64
		callCount uint32
	}{
		"reads":       {callRead, 0, 1000},
		"small puts":  {callUpload, 1000, 1000},
		"inline puts": {callUpload, 20_000, 500},
		"photo puts":  {callUpload, 200_000, 100},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newGatewayClient(t)
				store.failingGetLimiter.periodStart, store.failingPutLimiter.periodStart = time.Now(), time.Now() // As in New.
				store.putWindow.extraBytes, store.photoWindow.extraBytes = 1<<30, 1<<30                           // As after a load.
				recoveryTime := time.Now().Add(DefaultRetryTimeout - 2*time.Second)
				attempt := func() error {
					if time.Now().After(recoveryTime) {
						return nil
					}
					return newFailingAttempt(3 * timeouts.Request)()
				}
				var calls sync.WaitGroup
				var failureCount atomic.Int32
				for index := range test.callCount {
					scope := newFileScope(test.kind, fileid.ID{Volume: index % 4, BaseKey: index})
					calls.Go(func() {
						time.Sleep(time.Duration(index%5) * time.Second)
						err := store.retry(t.Context(), scope, func() error {
							if test.kind == callRead {
								return store.limitRead(t.Context(), scope, attempt)
							}
							return store.limitPut(t.Context(), scope, &source{size: test.size}, attempt)
						})
						if err != nil {
							failureCount.Add(1)
						}
					})
				}
				calls.Wait()
				require.Zero(t, failureCount.Load())
			})
		})
	}
}

func TestDeferredCallEndsAtRetryTimeoutOrLowMemory(t *testing.T) {
	for usedBytes, expectedDuration := range map[int]time.Duration{0: DefaultRetryTimeout, 90: timeouts.Promised} {
		synctest.Test(t, func(t *testing.T) {
			store, budget := newGatewayClient(t), bufferpool.NewBudget(100)
			store.WatchMemory(budget, budget)
			require.NoError(t, budget.Reserve(usedBytes, bufferpool.ShareStream))
			startTime := time.Now()
			err := store.retry(t.Context(), callScope{kind: callRead}, func() error { return deferIfRefused(errRefused) })
			require.ErrorIs(t, err, errDeferred)
			require.WithinRange(t, time.Now(), startTime.Add(expectedDuration), startTime.Add(expectedDuration+maxRetryDelay))
			require.False(t, store.breakers[callRead].isFailing.Load())
		})
	}
}
