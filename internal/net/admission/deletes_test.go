package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

const testDeleteLimit = 128

func (o *outcomes) startDelete(ctx context.Context, limiter *DeleteLimiter, duration time.Duration) {
	o.start(func() bool {
		release, err := limiter.Admit(ctx)
		if err == nil {
			time.Sleep(duration)
			release()
		}
		return err == nil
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
		knownbug.ExpectFailure(t, "Deletes are late after an outage at a high rate", `but was \[250ms`, func(t require.TestingT) {
			require.Empty(t, deletes.refused)
		})
	})
}
