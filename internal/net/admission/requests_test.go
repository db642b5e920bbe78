package admission

import (
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const testThreadCount = 4

func newTestController() *Controller {
	c := NewController(Config{MaxConnections: 100_000, ThreadCount: testThreadCount})
	c.handshakes.saturation.countRunnable = func() int { return 0 }
	return c
}

// connect returns a connection without a socket, which never looks disconnected.
func (c *Controller) connect() *Conn {
	conn := c.Accept(new(net.TCPConn), false, OriginCaller)
	conn.phase = phaseEstablished
	return conn
}

// connectSocket returns both sides of a loopback connection.
func (c *Controller) connectSocket(t *testing.T) (conn *Conn, client net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), socket.Close() })
	return c.Accept(socket, false, OriginCaller), client
}

func (c *Controller) beginRequests(t *testing.T, count int) (conns []*Conn) {
	for range count {
		conn := c.connect()
		require.NoError(t, conn.BeginRequest(PriorityDefault))
		conns = append(conns, conn)
	}
	return conns
}

// outcomes records calls in virtual time.
type outcomes struct {
	sync.WaitGroup
	mutex             sync.Mutex
	admitted, refused []time.Duration // How long each call waited.
}

func (o *outcomes) start(admit func() bool) {
	o.Go(func() {
		startTime := time.Now()
		isAdmitted := admit()
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if isAdmitted {
			o.admitted = append(o.admitted, time.Since(startTime))
		} else {
			o.refused = append(o.refused, time.Since(startTime))
		}
	})
}

// runOpenLoop calls admit at a fixed rate, and waits for all calls.
func runOpenLoop(callsPerSecond int, duration time.Duration, admit func() bool) *outcomes {
	o := new(outcomes)
	for range duration / time.Millisecond {
		for range callsPerSecond / 1000 {
			o.start(admit)
		}
		time.Sleep(time.Millisecond)
	}
	o.Wait()
	return o
}

func (c *Controller) serveRequest(serviceTime time.Duration) bool {
	conn := c.connect()
	if conn.BeginRequest(PriorityDefault) != nil {
		return false
	}
	time.AfterFunc(serviceTime, conn.EndRequest)
	return true
}

func TestStallRefusesNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, stallEnd := newTestController(), time.Now().Add(timeouts.Request)
		o := runOpenLoop(8000, time.Second, func() bool { return c.serveRequest(max(time.Until(stallEnd), 10*time.Millisecond)) })
		require.Empty(t, o.refused)
		require.Contains(t, o.admitted, requestTimeout)
	})
}

func TestHungRequestsDoNotBlockOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController()
		hung := c.beginRequests(t, minRequestLimit)
		time.Sleep(timeouts.Promised)
		synctest.Wait()
		hung[0].EndRequest()
		require.Zero(t, c.requests.runningCount.Load())
	})
}

func TestOverloadIsNotTakenForAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController()
		o := runOpenLoop(20_000, 800*time.Millisecond, func() bool { return c.serveRequest(128 * time.Millisecond) })
		require.Greater(t, len(o.refused), 5000, "the capacity is 8,000 requests a second")
	})
}

func TestLastingOverloadServesTheNewestRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, o := newTestController(), new(outcomes)
		c.requests.runningCount.Store(minRequestLimit)
		for range 2500 {
			o.start(func() bool { return c.connect().BeginRequest(PriorityDefault) == nil })
			time.Sleep(time.Millisecond)
		}
		synctest.Wait()
		require.Len(t, o.admitted, int((timeouts.Promised-requestTimeout)/time.Millisecond), "as in a stall")
		require.Equal(t, requestTimeout, slices.Max(o.refused))

		o.admitted = nil
		c.requests.runningCount.Store(minRequestLimit)
		c.requests.release()
		o.Wait()
		require.Equal(t, []time.Duration{time.Millisecond}, o.admitted)
	})
}

func TestCongestedQueueLeavesAQuarterOfTheConnectionsFree(t *testing.T) {
	for freeCount, expected := range map[int]int{1000: 750, 4000: maxHeldRequestCount} {
		synctest.Test(t, func(t *testing.T) {
			c, o := newTestController(), new(outcomes)
			c.beginRequests(t, minRequestLimit)
			for index := range freeCount {
				conn := c.connect()
				o.start(func() bool { return conn.BeginRequest(PriorityDefault) == nil })
				synctest.Wait()
				if index < congestionLossCount {
					c.requests.queue.recordLoss()
				}
			}
			require.EqualValues(t, expected, c.requests.queue.length.Load())
			o.Wait()
		})
	}
}

func TestRequestThatWaitsForItsClientDoesNotCount(t *testing.T) {
	c := newTestController()
	conn, client := c.connectSocket(t)
	require.NoError(t, conn.BeginRequest(PriorityDefault))
	var reader sync.WaitGroup
	reader.Go(func() { _, _ = conn.Read(make([]byte, 1)) })
	require.Eventually(t, func() bool { return c.requests.runningCount.Load() == 0 }, time.Minute, time.Millisecond)
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
	reader.Wait()
	require.EqualValues(t, 1, c.requests.runningCount.Load())
	conn.EndRequest()
	conn.EndRequest()
	require.Zero(t, c.requests.runningCount.Load())
}

func TestConnectionsBeyondTheLimit(t *testing.T) {
	const limit, idleTimeout = 100, 30 * time.Second
	c := NewController(Config{MaxConnections: limit, ThreadCount: 1})
	c.beginRequests(t, limit/2)
	require.Equal(t, idleTimeout, c.LimitIdleTimeout(idleTimeout))
	open := c.beginRequests(t, limit/2)
	require.Equal(t, minIdleTimeout, c.LimitIdleTimeout(idleTimeout))

	reserve := c.connect()
	require.Equal(t, rpc.Overloaded, rpc.CodeOf(reserve.BeginRequest(PriorityDefault)))
	_ = open[0].Close()
	require.NoError(t, reserve.BeginRequest(PriorityDefault))

	for range reserveConnectionCount {
		require.True(t, c.connect().IsReserve())
	}
	require.Nil(t, c.Accept(new(net.TCPConn), false, OriginCaller))
	for range reserveConnectionCount {
		require.NotNil(t, c.Accept(new(net.TCPConn), false, OriginPeer))
	}
	require.Nil(t, c.Accept(new(net.TCPConn), false, OriginPeer))
}

func TestReserveConnectionsFitTheDescriptors(t *testing.T) {
	const limit, reserveCount = 10, 3
	c := NewController(Config{MaxConnections: limit, MaxReserveCount: reserveCount, ThreadCount: 1})
	for range limit + 2*reserveCount {
		require.NotNil(t, c.Accept(new(net.TCPConn), false, OriginPeer))
	}
	require.Nil(t, c.Accept(new(net.TCPConn), false, OriginPeer))
}
