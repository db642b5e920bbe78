package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayMonitorReportsTheLowestLatencyOfEachWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reported []time.Duration
		m := delayMonitor{reportDelay: func(delay time.Duration) { reported = append(reported, delay) }}
		m.recordUpload(time.Second, minQueueLength)
		m.recordUpload(100*time.Millisecond, minQueueLength)
		for _, runningCount := range []int32{minQueueLength, minQueueLength, minQueueLength - 1} {
			time.Sleep(delayWindow)
			m.recordUpload(time.Second, runningCount)
		}
		require.Equal(t, []time.Duration{0, 100 * time.Millisecond, time.Second, 0}, reported)
	})
}
