package diskguard

import "time"

// The reference disk is a healthy one of 7,200 rpm.
const (
	seekTime                = 8 * time.Millisecond
	syncTime                = 3 * seekTime
	referenceBytesPerSecond = 150e6
)

func computeTransferTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * (float64(time.Second) / referenceBytesPerSecond))
}

// load tells a slow disk from a busy one. Both have long latencies, but a busy disk does as much
// work in its busy time as the reference disk would, however long its queue is.
type load struct {
	// busyTime and workTime cover the time since the last takeSlowness.
	busyTime, workTime time.Duration
	// accountedUntil is the end of the time that busyTime covers.
	accountedUntil time.Duration
	// callTime is the sum of the calls' durations since the last probe, without its own.
	callTime time.Duration
	// schedulingDelay is how long goroutines have recently waited for a CPU. That time is not the disk's.
	schedulingDelay time.Duration
	// slowCount rises with each slow measurement up to slowCountLimit, and falls with each other one.
	slowCount int
}

// addBusyTimeLocked must precede each change of the number of calls in flight.
func (g *Guard) addBusyTimeLocked(now time.Duration) {
	now = max(now, g.load.accountedUntil) // Callers read the clock before they take the mutex.
	if g.stats.CallsInFlight > 0 {
		g.load.busyTime += now - g.load.accountedUntil
		g.stats.BusyTime += now - g.load.accountedUntil
	}
	g.load.accountedUntil = now
}

// addCall counts a call for no more than it took, so that cached reads do not conceal slow ones.
func (l *load) addCall(c *call, endTime time.Duration, isProbe bool) {
	l.workTime += min(c.referenceTime+l.schedulingDelay, endTime-c.startTime) + computeTransferTime(c.writtenBytes)
	if !isProbe {
		l.callTime += endTime - c.startTime
	}
}

// takeSlowness returns Stats.Slowness since its last result, or false if no call has ended since.
func (l *load) takeSlowness() (slowness float64, isMeasured bool) {
	if l.workTime == 0 {
		return 0, false
	}
	slowness = max(float64(l.busyTime)/float64(l.workTime), 1)
	l.busyTime, l.workTime = 0, 0
	return slowness, true
}
