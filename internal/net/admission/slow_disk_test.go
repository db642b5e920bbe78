package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

// measureRefusedPuts returns the share of 20,000 PUTs a second that a gateway with eight idle threads refuses.
// A PUT waits for the syncs of its file and its name. The disk syncs continuously, each time for all PUTs that wait.
func measureRefusedPuts(t *testing.T, syncTime time.Duration) (refusedShare float64) {
	synctest.Test(t, func(t *testing.T) {
		c, startTime := NewController(Config{MaxConnections: 100_000, ThreadCount: 8}), time.Now()
		c.accepts.countRunnable, c.handshakes.saturation.countRunnable = func() int { return 0 }, func() int { return 0 }
		o := runOpenLoop(20_000, 2*time.Second, func() bool {
			conn := c.connect()
			defer conn.counter.Load().Add(-1) // It has no socket to close.
			if conn.BeginRequest(PriorityDefault) != nil {
				return false
			}
			defer conn.EndRequest()
			time.Sleep(3*syncTime - time.Since(startTime)%syncTime)
			return true
		})
		refusedShare = float64(len(o.refused)) / float64(len(o.refused)+len(o.admitted))
	})
	return refusedShare
}

// The disk would save every PUT within 240 ms, but the limit on requests in progress allows only 100 ms at this rate.
func TestSlowSyncsFailNoPutAtAnIdleGateway(t *testing.T) {
	require.Zero(t, measureRefusedPuts(t, 20*time.Millisecond))
	refusedShare := measureRefusedPuts(t, 80*time.Millisecond)
	knownbug.ExpectFailure(t, "Up to half of the S3 PUTs fail for 12 to 36 s", `Should be zero, but was 0\.[3-6]`, func(t require.TestingT) {
		require.Zero(t, refusedShare)
	})
}
