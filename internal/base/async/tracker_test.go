package async

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopWaitsForARunningTimerAndCancelsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker Tracker
		start := time.Now()
		tracker.AfterFunc(time.Second, func() { time.Sleep(10 * time.Second) })
		tracker.AfterFunc(3*time.Second, func() { t.Error("a timer ran after Stop") })
		time.Sleep(2 * time.Second)
		tracker.Stop()
		require.Equal(t, 11*time.Second, time.Since(start))
		tracker.Stop()
	})
}
