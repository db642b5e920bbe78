package node

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
)

const (
	hostSampleInterval = time.Second
	maxHostSampleCount = 32
)

// hostSample has cumulative counters of the host. Those that its kernel lacks are 0.
type hostSample struct {
	time time.Time
	// These are sums over all cores.
	totalSeconds, idleSeconds, stealSeconds float64
	// stallTimes is the time in which some task waited for each of pressureResources.
	stallTimes [len(pressureResources)]time.Duration
}

var pressureResources = [...]string{"cpu", "io", "memory"}

func readHostSample() hostSample {
	sample := hostSample{time: time.Now()}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return sample
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		sample.idleSeconds, sample.stealSeconds = cpu.Idle+cpu.Iowait, cpu.Steal
		sample.totalSeconds = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + sample.idleSeconds + cpu.Steal
	}
	for index, resource := range pressureResources {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			sample.stallTimes[index] = time.Duration(pressure.Some.Total) * time.Microsecond
		}
	}
	return sample
}

// logSlowRequests logs the slowest request of each operation in each hostSampleInterval, until ctx ends.
func logSlowRequests(ctx context.Context, logger *slog.Logger, recorder *stagetrace.Recorder, readSample func() hostSample) {
	for samples := []hostSample{readSample()}; async.SleepUntilTick(ctx, hostSampleInterval); {
		samples = append(samples[max(0, len(samples)+1-maxHostSampleCount):], readSample())
		for _, request := range recorder.TakeSlowest() {
			logSlowRequest(logger, request, samples)
		}
	}
}

func logSlowRequest(logger *slog.Logger, request stagetrace.SlowRequest, samples []hostSample) {
	var stages []any
	for stage, duration := range request.Durations {
		if duration >= time.Millisecond {
			stages = append(stages, stagetrace.Stage(stage).String(), duration.Round(time.Millisecond))
		}
	}
	nextIndex := slices.IndexFunc(samples, func(sample hostSample) bool { return sample.time.After(request.StartTime) })
	logger.Warn("slow request", "operation", request.Operation, "start_time", request.StartTime, "delay", request.Delay.Round(time.Millisecond),
		"slow_count", request.SlowCount, slog.Group("stage", stages...), describeHost(samples[max(0, nextIndex-1):]))
}

// describeHost returns the state of the host between the first and the last of samples.
func describeHost(samples []hostSample) slog.Attr {
	first, last := samples[0], samples[len(samples)-1]
	var pause time.Duration
	for index, sample := range samples[1:] {
		pause = max(pause, sample.time.Sub(samples[index].time)-hostSampleInterval)
	}
	attributes := []any{"process_pause", pause.Round(time.Millisecond)}
	if total := last.totalSeconds - first.totalSeconds; total > 0 {
		attributes = append(attributes,
			"steal_percent", math.Round(100*(last.stealSeconds-first.stealSeconds)/total), "idle_percent", math.Round(100*(last.idleSeconds-first.idleSeconds)/total))
	}
	for index, resource := range pressureResources {
		if stallTime := last.stallTimes[index] - first.stallTimes[index]; stallTime > 0 {
			attributes = append(attributes, resource+"_pressure_percent", int(100*stallTime/last.time.Sub(first.time)))
		}
	}
	return slog.Group("host", attributes...)
}
