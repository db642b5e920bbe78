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
			limiter := newTestController().NewDeleteLimiter(VolumeServerDeleteLimit, nil)
			var deletes outcomes
			for range purgeDuration / deleteInterval {
				deletes.startDelete(t.Context(), limiter, duration)
				time.Sleep(deleteInterval)
			}
			deletes.Wait()
			require.InEpsilon(t, int(VolumeServerDeleteLimit*purgeDuration/duration), len(deletes.admitted), 0.15)
			require.LessOrEqual(t, slices.Max(deletes.refused), requestTimeout)
		})
	}
}

func TestWaitingDeletesDelayNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController()
		limiter := c.NewDeleteLimiter(VolumeServerDeleteLimit, nil)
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
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestController().NewDeleteLimiter(VolumeServerDeleteLimit, nil)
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
		{0, 100, VolumeServerDeleteLimit}, {100, 0, VolumeServerDeleteLimit}, {100, 100, VolumeServerDeleteLimit / minDeleteLimitDivisor},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestController()
			c.handshakes.saturation.countRunnable = func() int { return test.runnableCount }
			c.beginRequests(t, test.requestCount)
			limiter := c.NewDeleteLimiter(VolumeServerDeleteLimit, nil)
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
		limiter, conns := c.NewDeleteLimiter(0, nil), c.beginRequests(t, 2)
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
