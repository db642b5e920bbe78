package admission

import (
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// testClient starts handshakes. Its hello identifies it.
type testClient struct {
	hello                string
	helloAge, replyDelay time.Duration
	// cancels makes it close each connection in place of its reply.
	cancels bool
	origin  Origin
}

func (c *Controller) newHandshake(client testClient) func() bool {
	return func() bool {
		finish := c.handshakes.admit(c.Accept(new(net.TCPConn), true, client.origin), []byte(client.hello), client.helloAge)
		if finish != nil {
			time.AfterFunc(client.replyDelay, func() { finish(!client.cancels) })
		}
		return finish != nil
	}
}

func newBusyController() *Controller {
	c := newTestController()
	c.handshakes.saturation.fraction, c.handshakes.saturation.countRunnable = 1, func() int { return 100 }
	return c
}

func TestHandshakesStayWithinTheirShareOfTheThreads(t *testing.T) {
	for _, computationTime := range []time.Duration{300 * time.Microsecond, 3 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c, startTime := newBusyController(), time.Now()
			for range 500 {
				c.handshakes.recordComputation(computationTime)
			}
			o := runOpenLoop(5000, 2*time.Second, c.newHandshake(testClient{hello: "pool", cancels: true}))
			usedTime := time.Duration(len(o.admitted)) * connectionCostRatio * computationTime
			require.InEpsilon(t, defaultBudget.busyShare, usedTime.Seconds()/time.Since(startTime).Seconds()/testThreadCount, 0.05)
			require.LessOrEqual(t, slices.Max(o.refused), poolHandshakeTimeout)
			synctest.Wait()
			require.Empty(t, c.handshakes.sources)
		})
	}
}

func TestPauseDuringAHandshakeBarelyChangesItsCost(t *testing.T) {
	l := newTestController().handshakes
	l.recordComputation(2 * time.Second)
	require.InEpsilon(t, initialComputationTime, l.computationTime.Load(), 0.05)
}

func TestBusyNodeRefusesNoBurstOfAClientThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyController()
		o := runOpenLoop(6_000_000, time.Millisecond, c.newHandshake(testClient{hello: "pool"}))
		require.Empty(t, o.refused)
		lateCount := len(slices.DeleteFunc(o.admitted, func(wait time.Duration) bool { return wait < timeouts.Promised }))
		require.InEpsilon(t, lateCount, c.handshakes.lateCount.Load(), 0.01)
	})
}

func TestPeersAndProbesOvertakeGrowingPools(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyController()
		var pools sync.WaitGroup
		for _, hello := range []string{"a", "b", "c", "d"} {
			pools.Go(func() { runOpenLoop(2000, time.Second, c.newHandshake(testClient{hello: hello})) })
		}
		time.Sleep(800 * time.Millisecond)
		o := new(outcomes)
		o.start(c.newHandshake(testClient{hello: "probe"}))
		for range 2 * maxHandshakesPerSource {
			o.start(c.newHandshake(testClient{hello: "a\x00\x00\x00\x00" + rpc.ALPNProtocol}))
		}
		o.Wait()
		require.Empty(t, o.refused)
		require.Less(t, slices.Max(o.admitted), 20*time.Millisecond)
		pools.Wait()
	})
}

func TestManyPoolsDoNotDelayTheNewestHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyController()
		c.handshakes.computationTime.Store(int64(2 * time.Millisecond)) // 300 handshakes a second.
		c.handshakes.maxHeldCount = 1000
		poolIndex := atomic.Int32{}
		o := runOpenLoop(2000, 3*time.Second, func() bool {
			return c.newHandshake(testClient{hello: strconv.Itoa(int(poolIndex.Add(1) % 16))})()
		})
		slices.Sort(o.admitted)
		require.Less(t, o.admitted[700], 150*time.Millisecond)
		require.LessOrEqual(t, slices.Max(o.refused), 2*poolHandshakeTimeout)
	})
}

func TestIdleNodeServesABurstOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := runOpenLoop(1_000_000, 10*time.Millisecond, newTestController().newHandshake(testClient{hello: "pool"}))
		require.Empty(t, o.refused)
		require.Greater(t, slices.Max(o.admitted), poolHandshakeTimeout)
	})
}

func TestSlowClientGetsFewerHandshakes(t *testing.T) {
	for replyDelay, expectedRate := range map[time.Duration]float64{50 * time.Millisecond: 320, time.Hour: 160} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			o := runOpenLoop(1000, 2*time.Second, newBusyController().newHandshake(testClient{hello: "pool", replyDelay: replyDelay}))
			require.InEpsilon(t, expectedRate, float64(len(o.admitted))/time.Since(startTime).Seconds(), 0.1)
		})
	}
}

func TestResumedNodeServesFewHandshakesAndRefusesManyGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := func(count int) *outcomes {
			c, o := newTestController(), new(outcomes)
			for index := range count {
				o.start(c.newHandshake(testClient{hello: "pool", helloAge: 2*time.Second - time.Duration(index)*time.Millisecond, replyDelay: time.Millisecond}))
				synctest.Wait()
			}
			o.Wait()
			return o
		}
		require.Empty(t, resume(maxOverdueCount).refused)
		o := resume(500)
		require.Empty(t, o.admitted)
		slices.Sort(o.refused)
		for index, wait := range o.refused {
			require.Equal(t, max(0, time.Duration(index)*time.Millisecond-overdueLead), wait)
		}
	})
}

func TestOnlyABusyNodeRefusesEarlyAndOnlyAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyController()
		c.ExpectFailover()
		connect := func(count int) *outcomes {
			return runOpenLoop(1000*count, time.Millisecond, c.newHandshake(testClient{hello: "pool"}))
		}
		require.Empty(t, connect(1000).refused, "no request is in progress")
		c.beginRequests(t, busyRequestCount)
		require.Empty(t, connect(busyHandshakeCount-1).refused)
		o := connect(busyHandshakeCount + 300)
		require.Len(t, o.refused, 4, "the node is busy for 220 ms")
		require.InDelta(t, earlyRefusalDelay, slices.Min(o.refused), float64(time.Millisecond))
	})
}

func TestHandshakesAreHeldAfterAStartAndAfterAnExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyController()
		c.ExpectFailover()
		countRefusals := func() int { // Of a burst that takes 2.3 s.
			return len(runOpenLoop(3_000_000, time.Millisecond, c.newHandshake(testClient{hello: "pool", cancels: true})).refused)
		}
		for range 2 {
			require.Zero(t, countRefusals())
			time.Sleep(holdDuration)
			require.Greater(t, countRefusals(), 1000)
		}
	})
}
