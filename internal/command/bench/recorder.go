package bench

import (
	"errors"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxIntervalCount = 10000
	maxErrorCount    = 10
	// maxMicroseconds is the top of the histograms: about 70 minutes.
	maxMicroseconds = 1 << 32
)

type sample struct {
	operation Operation
	// offset is the send time from the start of the measurement; negative in the warmup.
	offset, latency time.Duration
	size            int64
	err             error
}

// tally accumulates samples. Only successes are in the histogram.
type tally struct {
	latencies   *hdrhistogram.Histogram
	failedCount int64
	byteCount   int64
}

func (t *tally) add(s sample, significantDigits int) {
	if t.latencies == nil {
		t.latencies = hdrhistogram.New(1, maxMicroseconds, significantDigits)
	}
	if s.err != nil {
		t.failedCount++
		return
	}
	t.byteCount += s.size
	_ = t.latencies.RecordValue(min(s.latency.Microseconds(), maxMicroseconds)) // The value is in range.
}

// getPercentile ranks the failures after every success.
func (t *tally) getPercentile(percent float64) Milliseconds {
	successCount := float64(t.latencies.TotalCount())
	rank := math.Ceil(percent * (successCount + float64(t.failedCount)) / 100)
	if rank > successCount {
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(t.latencies.ValueAtPercentile(100*rank/successCount)) / 1000
}

func (t *tally) summarize(duration time.Duration) Summary {
	if t.latencies == nil {
		return Summary{}
	}
	count := t.latencies.TotalCount()
	return Summary{
		Succeeded: count, Failed: t.failedCount,
		PerSecond: float64(count) / duration.Seconds(), MegabytesPerSecond: float64(t.byteCount) / 1e6 / duration.Seconds(),
		P50: t.getPercentile(50), P99: t.getPercentile(99), P999: t.getPercentile(99.9), Max: t.getPercentile(100),
	}
}

func (t *tally) countByMillisecond() map[int64]int64 {
	counts := map[int64]int64{}
	if t.latencies != nil {
		for _, bar := range t.latencies.Distribution() {
			if bar.Count > 0 {
				counts[(bar.To+999)/1000] += bar.Count
			}
		}
	}
	return counts
}

// series is the record of one operation.
type series struct {
	total     tally
	intervals []tally // By send time.
	// completions[i] is true if an operation succeeded in millisecond i.
	completions []bool
}

// extend returns a pointer to element index, after growing the slice to hold it.
func extend[T any](elements *[]T, index int) *T {
	if missing := index + 1 - len(*elements); missing > 0 {
		*elements = append(*elements, make([]T, missing)...)
	}
	return &(*elements)[index]
}

func (s *series) findLongestGap(duration time.Duration) Milliseconds {
	longest, current := 0, 0
	for index := range int(duration.Milliseconds()) {
		current++
		if index < len(s.completions) && s.completions[index] {
			current = 0
		}
		longest = max(longest, current)
	}
	return Milliseconds(longest)
}

type recorder struct {
	start    time.Time
	interval time.Duration

	mutex      sync.Mutex
	series     [operationCount]series
	wrongCount int64
	errors     []string
}

func newRecorder(start time.Time, interval time.Duration) *recorder {
	return &recorder{start: start, interval: interval}
}

func (r *recorder) add(samples []sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range samples {
		// A wrong answer counts in the warmup too, and is always among the errors shown.
		isWrong := errors.Is(s.err, errWrongAnswer)
		if isWrong {
			r.wrongCount++
		}
		if isWrong && r.wrongCount <= maxErrorCount || s.err != nil && s.offset >= 0 && len(r.errors) < maxErrorCount {
			r.errors = append(r.errors, s.operation.String()+": "+s.err.Error())
		}
		record := &r.series[s.operation]
		if end := s.offset + s.latency; s.err == nil && end >= 0 {
			*extend(&record.completions, int(end.Milliseconds())) = true
		}
		if s.offset >= 0 {
			record.total.add(s, 3)
			extend(&record.intervals, int(s.offset/r.interval)).add(s, 2)
		}
	}
}

func (r *recorder) buildReport(seed uint64, duration time.Duration) *Report {
	report := &Report{Seed: seed, StartedAt: r.start, Seconds: duration.Seconds(), WrongAnswers: r.wrongCount, Errors: r.errors}
	for operation := range operationCount {
		record := &r.series[operation]
		if record.total.latencies == nil {
			continue
		}
		result := Result{
			Operation: operation.String(), Summary: record.total.summarize(duration), LongestGap: record.findLongestGap(duration),
		}
		for index := range min(len(record.intervals), int((duration+r.interval-1)/r.interval)) {
			result.Timeline = append(result.Timeline, Interval{
				Second: (time.Duration(index) * r.interval).Seconds(), Summary: record.intervals[index].summarize(r.interval),
				Histogram: record.intervals[index].countByMillisecond(),
			})
		}
		report.Results = append(report.Results, result)
	}
	return report
}
