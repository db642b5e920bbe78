package admission

import (
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

// testClient starts handshakes. Its hello identifies it.
type testClient struct {
	hello                string
	helloAge, replyDelay time.Duration
}

func (c *Controller) newHandshake(client testClient) func() bool {
	return func() bool {
		finish := c.handshakes.admit(c.Accept(new(net.TCPConn), true), []byte(client.hello), client.helloAge)
		if finish != nil {
			time.AfterFunc(client.replyDelay, func() { finish(true) })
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
			o := runOpenLoop(5000, 2*time.Second, c.newHandshake(testClient{hello: "pool"}))
			usedTime := time.Duration(len(o.admitted)) * connectionCostRatio * computationTime
			require.InEpsilon(t, busyHandshakeShare, usedTime.Seconds()/time.Since(startTime).Seconds()/testThreadCount, 0.05)
			require.LessOrEqual(t, slices.Max(o.refused), poolHandshakeTimeout)
			synctest.Wait()
			require.Empty(t, c.handshakes.sources)
		})
	}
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
		require.Len(t, o.admitted, 1)
		require.InDelta(t, 250*time.Millisecond, slices.Max(o.refused)-slices.Min(o.refused), float64(5*time.Millisecond))
	})
}

func TestEarlyRefusalsAreFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyController()
		c.EnableEarlyRefusals()
		o := runOpenLoop(1_100_000, time.Millisecond, c.newHandshake(testClient{hello: "pool"}))
		require.Len(t, o.refused, 5, "the burst takes 530 ms")
		require.InDelta(t, earlyRefusalInterval, slices.Min(o.refused), float64(time.Millisecond))
	})
}
