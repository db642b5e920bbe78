package metadataload

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"
)

const failedLatency = time.Duration(math.MaxInt64)

// Latencies records the calls of one kind. A failed call has infinite latency.
type Latencies struct {
	mutex      sync.Mutex
	samples    []sample
	firstError error
}

// sample has no pointer, so that millions of them add nothing to a collection.
type sample struct {
	scheduled, latency time.Duration
}

var processStart = time.Now()

// Grow makes room for callCount more calls. Growing while calls wait for the lock would show as latency.
func (l *Latencies) Grow(callCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = slices.Grow(l.samples, callCount)
}

// GetFirstError returns the error of the first failed call, or nil.
func (l *Latencies) GetFirstError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.firstError
}

// Record adds a call that ends now.
func (l *Latencies) Record(scheduled time.Time, err error) {
	latency := time.Since(scheduled)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		if latency = failedLatency; l.firstError == nil {
			l.firstError = err
		}
	}
	l.samples = append(l.samples, sample{scheduled.Sub(processStart), latency})
}

// Distribution is a sorted list of latencies.
type Distribution []time.Duration

// GetDistribution returns the calls that were scheduled from start to end.
func (l *Latencies) GetDistribution(start, end time.Time) (sorted Distribution) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	startOffset, endOffset := start.Sub(processStart), end.Sub(processStart)
	for _, sample := range l.samples {
		if sample.scheduled >= startOffset && sample.scheduled < endOffset {
			sorted = append(sorted, sample.latency)
		}
	}
	slices.Sort(sorted)
	return sorted
}

// ListBySecond returns a quantile of each whole second, in milliseconds.
func (l *Latencies) ListBySecond(start, end time.Time, quantile float64) (milliseconds []float64) {
	for ; end.Sub(start) >= time.Second; start = start.Add(time.Second) {
		milliseconds = append(milliseconds, l.GetDistribution(start, start.Add(time.Second)).GetMilliseconds(quantile))
	}
	return milliseconds
}

// CountFailures returns the number of failed calls.
func (d Distribution) CountFailures() int {
	position, _ := slices.BinarySearch(d, failedLatency)
	return len(d) - position
}

// GetMilliseconds returns a quantile, or NaN without calls.
func (d Distribution) GetMilliseconds(quantile float64) float64 {
	if len(d) == 0 {
		return math.NaN()
	}
	latency := d[int(quantile*float64(len(d)-1))]
	if latency == failedLatency {
		return math.Inf(1)
	}
	return latency.Seconds() * 1000
}

func (d Distribution) String() string {
	return fmt.Sprintf("%d calls, %d failed, p50 %.1f p99 %.1f p99.9 %.1f max %.0f ms", len(d), d.CountFailures(),
		d.GetMilliseconds(0.5), d.GetMilliseconds(0.99), d.GetMilliseconds(0.999), d.GetMilliseconds(1))
}
