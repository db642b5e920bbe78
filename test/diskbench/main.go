//go:build linux

// Command diskbench measures a disk's limits, and package storage against them.
// It writes under --directory, and removes what it wrote.
package main

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/alecthomas/kong"
)

// Common are the flags of every command.
type Common struct {
	Directory string        `default:"." help:"A directory on the disk to measure."`
	Duration  time.Duration `default:"3s" help:"Length of each measurement."`
}

func main() {
	var arguments struct {
		Common
		Raw     rawCommand     `cmd:"" help:"Write and sync plain files."`
		Append  appendCommand  `cmd:"" help:"Store files in the replicas of several disks."`
		Site    siteCommand    `cmd:"" help:"Store photos on one disk beside cold reads, both at random times."`
		Read    readCommand    `cmd:"" help:"Read random files with a cold page cache."`
		Reclaim reclaimCommand `cmd:"" help:"Erase deleted files by hole punching and by compaction."`
	}
	command := kong.Parse(&arguments)
	directory, err := os.MkdirTemp(arguments.Directory, "diskbench")
	command.FatalIfErrorf(err)
	arguments.Directory = directory
	err = command.Run(&arguments.Common)
	command.FatalIfErrorf(os.RemoveAll(directory))
	command.FatalIfErrorf(err)
}

// measurement records the operations of one run.
type measurement struct {
	start         time.Time
	startCPU      time.Duration
	directory     string
	startCounters deviceCounters

	mutex     sync.Mutex
	latencies *hdrhistogram.Histogram // in microseconds
	byteCount int64
	err       error
}

func (c *Common) startMeasurement() *measurement {
	counters, _ := readDeviceCounters(c.Directory) // report omits them if there is no device
	return &measurement{
		start: time.Now(), startCPU: getCPUTime(), directory: c.Directory, startCounters: counters,
		latencies: hdrhistogram.New(1, time.Minute.Microseconds(), 2),
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (m *measurement) record(start time.Time, byteCount int, err error) {
	latency := time.Since(start)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_ = m.latencies.RecordValue(min(latency, time.Minute).Microseconds())
	m.byteCount += int64(byteCount)
	if m.err == nil {
		m.err = err
	}
}

// runClosedLoop calls operate repeatedly on workerCount goroutines.
func (c *Common) runClosedLoop(duration time.Duration, workerCount int, operate func(worker int) (byteCount int, err error)) *measurement {
	m := c.startMeasurement()
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for start := time.Now(); start.Sub(m.start) < duration; start = time.Now() {
				byteCount, err := operate(worker)
				m.record(start, byteCount, err)
				if err != nil {
					return
				}
			}
		})
	}
	workers.Wait()
	return m
}

// report prints one line, or returns the first error of an operation.
func (m *measurement) report(label string) error {
	if m.err != nil {
		return fmt.Errorf("%s: %w", label, m.err)
	}
	seconds, count := time.Since(m.start).Seconds(), float64(m.latencies.TotalCount())
	getMilliseconds := func(percentile float64) float64 { return float64(m.latencies.ValueAtPercentile(percentile)) / 1000 }
	var requests string
	if counters, err := readDeviceCounters(m.directory); err == nil {
		requests = counters.formatSince(m.startCounters, count)
	}
	_, err := fmt.Fprintf(os.Stdout, "%s: %.0f/s %.0f MB/s p50 %.2f p99 %.1f ms cpu %.1f us%s\n", label, count/seconds, float64(m.byteCount)/seconds/1e6,
		getMilliseconds(50), getMilliseconds(99), float64((getCPUTime()-m.startCPU).Microseconds())/count, requests)
	return err
}
