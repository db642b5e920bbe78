package capture

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheDurationOfFailedReadsEndsTheCopyOfAVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failures readFailures
		failConcurrently := func(readCount int, duration time.Duration) {
			startTime := time.Now()
			time.Sleep(duration)
			for range readCount {
				failures.recordRead(startTime, io.EOF)
			}
		}
		failConcurrently(16, time.Minute)
		time.Sleep(time.Hour)
		failConcurrently(16, maxReadFailureDuration/2)
		require.False(t, failures.isTimedOut(), "the volume has waited for a segment writer")
		failConcurrently(1, maxReadFailureDuration)
		require.True(t, failures.isTimedOut())
		failures.recordRead(time.Now(), nil)
		require.False(t, failures.isTimedOut())
	})
}
