package admission

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testCapacity = 3000 // Uploads per second.

var testCoordinators = []string{"a", "b", "c"}

// testCluster is one FIFO queue of uploads, whose delay is reported when they end.
type testCluster struct {
	t          *testing.T
	controller *Controller
	limiter    *AssignLimiter

	mutex               sync.Mutex
	busyUntil, reportAt time.Time
	delays              []time.Duration
}

func newTestCluster(t *testing.T) *testCluster {
	return &testCluster{t: t, controller: newTestController(), limiter: NewAssignLimiter(AssignConfig{
		ListCoordinators: func() []string { return slices.Clone(testCoordinators) },
		GetUploadRate:    func() float64 { return testCapacity },
	})}
}

func (c *testCluster) assign() bool {
	return c.limiter.Admit(c.controller.connect().NewContext(c.t.Context())) == nil
}

func (c *testCluster) upload() bool {
	if !c.assign() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delay := max(time.Until(c.busyUntil), 0) + time.Second/testCapacity
	c.busyUntil, c.delays = time.Now().Add(delay), append(c.delays, delay)
	if c.busyUntil.After(c.reportAt) {
		c.reportAt = c.busyUntil.Add(delayWindow)
		time.AfterFunc(delay, func() { c.reportDelay(delay, testCoordinators...) })
	}
	return true
}

func (c *testCluster) reportDelay(delay time.Duration, addresses ...string) {
	for _, address := range addresses {
		c.limiter.RecordDelay(address, delay)
	}
}

func TestTwiceTheCapacityKeepsTheClusterBusyAndItsQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		o := runOpenLoop(2*testCapacity, 5*time.Second, c.upload)
		require.InEpsilon(t, 5*testCapacity, len(o.admitted), 0.07)
		require.Less(t, slices.Max(c.delays), 300*time.Millisecond)
		require.Less(t, slices.Max(c.delays[2*testCapacity:]), 2*targetDelay)
	})
}

func TestStallOfTheVolumeServersRefusesNoAssign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		runOpenLoop(2000, 2*time.Second, c.upload)
		c.busyUntil = time.Now().Add(250 * time.Millisecond)
		require.Empty(t, runOpenLoop(2000, 3*time.Second, c.upload).refused)
		require.Zero(t, slices.Max(runOpenLoop(10*testCapacity, 100*time.Millisecond, c.assign).admitted), "the limit has ended")
	})
}

func TestOneSlowServerLimitsNoAssign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.reportDelay(time.Minute, "a", "not a coordinator")
		require.Zero(t, slices.Max(runOpenLoop(testCapacity, time.Second, c.assign).admitted))
	})
}

func TestHTTPCallersKeepAShareOfASaturatedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.reportDelay(time.Minute, testCoordinators...)
		o := runOpenLoop(testCapacity, 3*time.Second, c.assign)
		require.InEpsilon(t, 3*minUploadShare*testCapacity, len(o.admitted), 0.1)
	})
}
