package admission

import (
	"runtime/metrics"
	"time"
)

const (
	saturationSampleInterval = time.Millisecond
	// saturationSampleCount is the length of the moving average.
	saturationSampleCount = 32
)

// saturationMeter estimates the fraction of time in which goroutines wait for a thread. Unlike CPU
// time, that also rises when other processes take the cores.
type saturationMeter struct {
	threadCount   int
	countRunnable func() int
	sampleTime    time.Time
	fraction      float64
}

func countRunnableGoroutines() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// measure returns the fraction.
func (m *saturationMeter) measure(now time.Time) float64 {
	if now.Sub(m.sampleTime) >= saturationSampleInterval {
		m.sampleTime = now
		m.fraction -= m.fraction / saturationSampleCount
		if m.countRunnable() > m.threadCount {
			m.fraction += 1.0 / saturationSampleCount
		}
	}
	return m.fraction
}
