package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPacedCycles runs cycleCount cycles of sample on a disk that always has uploads
// waiting. It returns their delays and their durations, as shares of the time.
func runPacedCycles(p *cyclePacer, cycleCount int, sample cycleSample, sync func(start time.Time) time.Duration) (delayShare, syncShare float64) {
	start := p.lastStart
	var delays, durations time.Duration
	for range cycleCount {
		now := start.Add(delays + durations)
		sample.delay = p.getDelay(now, sample.byteCount)
		sample.start = now.Add(sample.delay)
		sample.duration = sync(sample.start)
		p.recordCycle(sample)
		delays, durations = delays+sample.delay, durations+sample.duration
	}
	total := float64(delays + durations)
	return float64(delays) / total, float64(durations) / total
}

// newThrottledSync returns a device that allows 50 instant syncs a second, and stalls for 100 ms when it has none left.
func newThrottledSync() func(time.Time) time.Duration {
	var allowedAt time.Time
	return func(start time.Time) time.Duration {
		if allowedAt = allowedAt.Add(20 * time.Millisecond); start.Before(allowedAt) {
			return 100 * time.Millisecond
		}
		return 0
	}
}

func TestPacingAvoidsTheStallsOfAThrottledDisk(t *testing.T) {
	var pacer cyclePacer
	thumbnails := cycleSample{byteCount: 256 << 10, largeBytes: 256 << 10}
	sync := newThrottledSync()
	runPacedCycles(&pacer, 200, thumbnails, sync) // The interval starts at 0.
	_, stallShare := runPacedCycles(&pacer, 800, thumbnails, sync)
	require.Less(t, stallShare, 0.1)
	require.WithinDuration(t, time.Time{}.Add(20*time.Second), pacer.lastStart, time.Second, "syncs were left unused")

	runPacedCycles(&pacer, 1500, thumbnails, func(time.Time) time.Duration { return time.Millisecond })
	require.False(t, pacer.isPacing, "after the limit has ended")
}

func TestPacingDelaysNoOtherDisk(t *testing.T) {
	thumbnails, syncCount := cycleSample{byteCount: 256 << 10, largeBytes: 256 << 10}, 0
	for name, test := range map[string]struct {
		sample cycleSample
		sync   func(time.Time) time.Duration
	}{
		"steady hard disk": {thumbnails, func(time.Time) time.Duration { return 15 * time.Millisecond }},
		"small files":      {cycleSample{byteCount: 256 << 10}, newThrottledSync()},
		"flash with stalls": {thumbnails, func(time.Time) time.Duration {
			syncCount++
			if syncCount%100 == 0 {
				return time.Second
			}
			return time.Millisecond
		}},
	} {
		delayShare, _ := runPacedCycles(&cyclePacer{}, 1000, test.sample, test.sync)
		require.Zero(t, delayShare, name)
	}
}
