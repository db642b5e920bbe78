package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartOfAStalledMoveIsNoProgress(t *testing.T) {
	for activeSeconds, isTimeoutExpected := range map[int64]bool{30: true, 90: false} {
		var timer idleTimer
		var idleTime time.Duration
		for second := range int64(240) {
			idleTime = timer.measureIdleTime(progress{remainingCount: 1, isIdle: second%120 >= activeSeconds}, time.Unix(second, 0))
		}
		require.Equal(t, isTimeoutExpected, idleTime > idleTimeout, "activeSeconds=%d", activeSeconds)
	}
}
