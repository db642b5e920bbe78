package async

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTasksThatStartAtDifferentTimesWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.True(t, SleepUntilTick(t.Context(), 5*TickInterval))
		firstTick := time.Now()
		for tickCount := range 5 {
			time.Sleep(TickInterval / time.Duration(tickCount+2))
			require.Equal(t, 5*TickInterval, GetNextTick(5*TickInterval).Sub(firstTick))
			require.True(t, SleepUntilTick(t.Context(), TickInterval))
			require.Equal(t, time.Duration(tickCount+1)*TickInterval, time.Since(firstTick))
		}
	})
}
