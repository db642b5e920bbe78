package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadRateIsThatOfTheLeastBusyPeriodOfAnHour(t *testing.T) {
	var rate readRate
	now := time.Now()
	rate.getReadsPerHour(now)
	addPeriods := func(readCounts ...uint32) (readsPerHour uint32) {
		for _, count := range readCounts {
			rate.currentCount.Add(count)
			now = now.Add(readPeriod)
			readsPerHour = rate.getReadsPerHour(now)
		}
		return readsPerHour
	}
	require.Zero(t, addPeriods(1e6, 1e6, 1e6, 1e6, 1e6), "a scan of under an hour")
	require.EqualValues(t, 512, addPeriods(100))
	require.EqualValues(t, 64, addPeriods(11))
	require.Zero(t, addPeriods(10))
	require.EqualValues(t, 4096, addPeriods(1000, 1000, 1000, 1000, 1000, 1000))
}
