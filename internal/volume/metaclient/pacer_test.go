package metaclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBarriersAreDelayedOnlyAboveTheServersShare(t *testing.T) {
	for _, serverCount := range []int{600, 2000} {
		synctest.Test(t, func(t *testing.T) {
			pacer := newBarrierPacer()
			pacer.setServerCount(serverCount)
			for range 100 {
				time.Sleep(50 * time.Millisecond)
				startTime := time.Now()
				pacer.waitUntilNextBarrier(t.Context())
				require.Zero(t, time.Since(startTime))
			}
			barrierCount := 0
			for startTime := time.Now(); time.Since(startTime) < 100*time.Second; barrierCount++ {
				pacer.waitUntilNextBarrier(t.Context())
			}
			require.InEpsilon(t, clusterBarrierRate, barrierCount*serverCount/100, 0.01)
		})
	}
}
