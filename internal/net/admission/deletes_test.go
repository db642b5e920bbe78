package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

const testDeleteLimit = 128

func (o *outcomes) startDelete(ctx context.Context, limiter *DeleteLimiter, duration time.Duration) {
	o.startDeleteInOutage(ctx, limiter, duration, time.Time{})
}

// startDeleteInOutage starts a delete that first waits for outageEnd, and fails if that takes timeouts.Request.
func (o *outcomes) startDeleteInOutage(ctx context.Context, limiter *DeleteLimiter, duration time.Duration, outageEnd time.Time) {
	o.start(func() bool {
		release, err := limiter.Admit(ctx)
		if err != nil {
			return false
		}
		if delay := max(0, time.Until(outageEnd)); delay < timeouts.Request {
			time.Sleep(delay + duration)
		} else {
			time.Sleep(timeouts.Request)
			err = context.DeadlineExceeded
		}
		release(err)
		return true
	})
}

func TestPurgeSlowsDownWithTheDurationOfADelete(t *testing.T) {
	for _, duration := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const purgeDuration, deleteInterval = 3 * time.Second, 100 * time.Microsecond
			limiter := newTestController().NewGatewayDeleteLimiter(testDeleteLimit, nil)
			var deletes outcomes
			for range purgeDuration / deleteInterval {
				deletes.startDelete(t.Context(), limiter, duration)
				time.Sleep(deleteInterval)
			}
			deletes.Wait()
			require.InEpsilon(t, int(testDeleteLimit*purgeDuration/duration), len(deletes.admitted), 0.15)
			require.LessOrEqual(t, slices.Max(deletes.refused), requestTimeout)
		})
	}
}

func runWithEachDeleteLimiter(t *testing.T, test func(*testing.T, *Controller, *DeleteLimiter)) {
	for name, newLimiter := range map[string]func(*Controller) *DeleteLimiter{
		"gateway":       func(c *Controller) *DeleteLimiter { return c.NewGatewayDeleteLimiter(testDeleteLimit, nil) },
		"volume server": func(c *Controller) *DeleteLimiter { return c.NewVolumeDeleteLimiter(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestController()
				test(t, c, newLimiter(c))
			})
		})
	}
}

func TestWaitingDeletesDelayNoOtherRequest(t *testing.T) {
	runWithEachDeleteLimiter(t, func(t *testing.T, c *Controller, limiter *DeleteLimiter) {
		var deletes outcomes
		for _, conn := range c.beginRequests(t, minRequestLimit) {
			deletes.startDelete(conn.NewContext(t.Context()), limiter, 10*time.Millisecond)
		}
		synctest.Wait()
		startTime := time.Now()
		c.beginRequests(t, minRequestLimit)
		require.Zero(t, time.Since(startTime))
		deletes.Wait()
		require.Empty(t, deletes.refused)
	})
}

func TestDeletesThatHangBlockNoOthers(t *testing.T) {
	runWithEachDeleteLimiter(t, func(t *testing.T, _ *Controller, limiter *DeleteLimiter) {
		var deletes outcomes
		for range 1000 {
			deletes.startDelete(t.Context(), limiter, time.Minute)
			time.Sleep(5 * time.Millisecond)
		}
		deletes.Wait()
		require.Empty(t, deletes.refused)
		require.Zero(t, limiter.runningCount.Load())
	})
}

func TestDeletesYieldOnlyToOtherRequestsOfASaturatedNode(t *testing.T) {
	for _, test := range []struct{ runnableCount, requestCount, expectedLimit int }{
		{0, 100, testDeleteLimit}, {100, 0, testDeleteLimit}, {100, 100, testDeleteLimit / minDeleteLimitDivisor},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestController()
			c.handshakes.saturation.countRunnable = func() int { return test.runnableCount }
			c.beginRequests(t, test.requestCount)
			limiter := c.NewGatewayDeleteLimiter(testDeleteLimit, nil)
			var deletes outcomes
			for range 2000 {
				deletes.startDelete(t.Context(), limiter, 20*time.Millisecond)
				time.Sleep(100 * time.Microsecond)
			}
			synctest.Wait()
			require.EqualValues(t, test.expectedLimit, limiter.runningCount.Load(), "%+v", test)
			deletes.Wait()
		})
	}
}

func TestRefusalIsDelayedOnlyOnAConnectionWithoutOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController()
		limiter, conns := c.NewGatewayDeleteLimiter(0, nil), c.beginRequests(t, 2)
		conns[0].EndRequest()
		require.NoError(t, conns[0].BeginRequest(PriorityDefault))
		var deletes outcomes
		for _, conn := range conns {
			deletes.startDelete(conn.NewContext(t.Context()), limiter, 0)
		}
		deletes.Wait()
		require.Equal(t, []time.Duration{requestTimeout, timeouts.Request}, deletes.refused)
	})
}

func TestVolumeServerAdmitsTheDeletesThatItEndsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestController().NewVolumeDeleteLimiter(nil)
		sendDeletes := func(purgeDuration, deleteDuration time.Duration) (deletes *outcomes) {
			const deleteInterval = 125 * time.Microsecond
			deletes = new(outcomes)
			for range purgeDuration / deleteInterval {
				deletes.startDelete(t.Context(), limiter, deleteDuration)
				time.Sleep(deleteInterval)
			}
			deletes.Wait()
			return deletes
		}
		require.Empty(t, sendDeletes(2*time.Second, 40*time.Millisecond).refused, "320 deletes in progress")
		require.Empty(t, sendDeletes(500*time.Millisecond, 110*time.Millisecond).refused, "the backlog of a fault")
		require.NotEmpty(t, sendDeletes(4*time.Second, 200*time.Millisecond).refused, "an overload")
		require.EqualValues(t, minVolumeDeleteLimit, limiter.limit)
	})
}

func TestServerThatHasJustStartedAdmitsItsBacklogOfDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestController().NewVolumeDeleteLimiter(nil)
		var deletes outcomes
		for range 2500 {
			deletes.startDelete(t.Context(), limiter, 200*time.Millisecond)
		}
		deletes.Wait()
		require.GreaterOrEqual(t, len(deletes.admitted), initialVolumeDeleteLimit)
		require.Empty(t, deletes.refused)
	})
}

// A Go client repeats a refused delete after a backoff, so a few refusals in a row take over a second.
func TestBacklogOfDeleteCallsDrainsOldestFirst(t *testing.T) {
	for name, test := range map[string]struct {
		backlogCount   int
		outageDuration time.Duration
	}{"after a start": {3000, 0}, "after refusals in an outage": {0, 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const deleteInterval, deleteDuration = 250 * time.Microsecond, 80 * time.Millisecond
				limiter := newTestController().NewVolumeDeleteLimiter(nil)
				var earlier, later outcomes
				for range test.backlogCount {
					earlier.startDelete(t.Context(), limiter, deleteDuration)
				}
				for outageEnd := time.Now().Add(test.outageDuration); time.Now().Before(outageEnd); time.Sleep(deleteInterval) {
					earlier.startDeleteInOutage(t.Context(), limiter, deleteDuration, outageEnd)
				}
				for range 2 * time.Second / deleteInterval {
					later.startDelete(t.Context(), limiter, deleteDuration)
					time.Sleep(deleteInterval)
				}
				earlier.Wait()
				later.Wait()
				require.Zero(t, len(later.refused))
				require.Less(t, slices.Max(later.admitted), timeouts.Promised)
			})
		})
	}
}

func TestOverloadOfDeleteCallsIsRefusedInTimeAndEndsWithItsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deleteDuration = 100 * time.Millisecond
		c := newTestController()
		limiter := c.NewVolumeDeleteLimiter(nil)
		var calls, requests outcomes
		for _, conn := range c.beginRequests(t, 200) {
			for range 200 {
				calls.startDelete(t.Context(), limiter, deleteDuration)
			}
			requests.startDelete(conn.NewContext(t.Context()), limiter, deleteDuration)
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
			require.LessOrEqual(t, limiter.runningCount.Load(), int32(2*initialVolumeDeleteLimit))
		}
		calls.Wait()
		requests.Wait()
		require.NotEmpty(t, calls.refused)
		require.LessOrEqual(t, slices.Max(calls.refused), timeouts.Request)
		require.Empty(t, requests.refused, "the deletes over HTTP get their turn")

		var later outcomes
		later.startDelete(t.Context(), limiter, 0)
		later.Wait()
		require.Equal(t, []time.Duration{0}, later.admitted)
	})
}

func TestWaitingDeleteCallsLeaveRoomOnTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestController().NewVolumeDeleteLimiter(nil)
		var deletes outcomes
		for range initialVolumeDeleteLimit + maxWaitingDeleteCallCount {
			deletes.startDelete(t.Context(), limiter, time.Millisecond)
		}
		synctest.Wait()
		deletes.startDelete(t.Context(), limiter, time.Millisecond)
		deletes.Wait()
		require.Equal(t, []time.Duration{0}, deletes.refused)
	})
}
