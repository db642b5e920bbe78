package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startUploads returns a limiter with runningCount uploads in progress, and its reports.
func startUploads(t *testing.T, c *Controller, runningCount int) (*UploadLimiter, *[]time.Duration) {
	reports := new([]time.Duration)
	l := c.NewUploadLimiter(nil, func(delay time.Duration) { *reports = append(*reports, delay) })
	for range runningCount {
		require.NoError(t, l.Begin())
	}
	return l, reports
}

// runUploads ends uploads of the given latencies in turn, and returns how many were refused.
func (l *UploadLimiter) runUploads(duration time.Duration, latencies ...time.Duration) (refusedCount int) {
	for index := range int(duration / time.Millisecond) {
		if l.Begin() != nil {
			refusedCount++
			l.runningCount.Add(1)
		}
		l.End(latencies[index%len(latencies)])
		time.Sleep(time.Millisecond)
	}
	return refusedCount
}

func TestOnlyAStandingQueueIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, reports := startUploads(t, newTestController(), minQueuedUploadCount-1)
		l.runUploads(time.Second, time.Second)
		require.Empty(t, *reports, "few slow uploads")
		l.runningCount.Add(minQueuedUploadCount)
		l.runUploads(time.Second, 2*time.Second)
		require.Empty(t, *reports, "many uploads that share slow fsyncs")

		l, reports = startUploads(t, newTestController(), minQueuedUploadCount)
		l.runUploads(time.Second, time.Millisecond, time.Second)
		require.Empty(t, *reports, "some fast uploads")
		l.runUploads(3*delayWindow, storeAllowance+100*time.Millisecond)
		l.runUploads(time.Second, time.Millisecond)
		require.Equal(t, []time.Duration{100 * time.Millisecond, 100 * time.Millisecond, 0}, *reports)
	})
}

func TestOnlyALastingQueueRefusesUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := startUploads(t, newTestController(), overloadUploadCount)
		require.Zero(t, l.runUploads(2*overloadDuration, overloadDelay))
		require.Zero(t, l.runUploads(overloadDuration, 2*overloadDelay))
		require.Equal(t, 99, l.runUploads(100*time.Millisecond, 2*overloadDelay))
		require.Equal(t, 1, l.runUploads(time.Second, time.Millisecond))
	})
}

func TestWaitBeforeRequestsCountsByTheShareOfUploads(t *testing.T) {
	for readsPerUpload, expected := range map[int32]time.Duration{0: time.Second, 19: 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestController()
			l, reports := startUploads(t, c, 0)
			for range 1000 {
				c.requests.startedCount.Add(1 + readsPerUpload)
				l.runUploads(time.Millisecond, 0)
			}
			time.Sleep(delayWindow)
			c.acceptDelay.Store(int64(time.Second))
			c.connect()
			require.Len(t, *reports, 1)
			require.InEpsilon(t, expected, (*reports)[0], 0.01)
		})
	}
}
