package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// rawProtocol measures the disk alone. A virtual disk's bandwidth depends on what it
// wrote in the last seconds, so only a run of the same length in the same series is a roofline.
const rawProtocol = "raw"

func (c *command) measureRaw(ctx context.Context, name string) error {
	if err := c.stopCluster(); err != nil {
		return err
	}
	defer syscall.Sync()
	getRates := sampleWriteRates(os.TempDir(), c.Duration)
	output, err := exec.CommandContext(ctx, c.Diskbench, "raw", "--directory", os.TempDir(), "--duration", c.Duration.String(),
		"--modes", "buffered-append", "--sizes", "1048576").CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", c.Diskbench, err, output)
	}
	fmt.Println(name + formatWriteRates("device", getRates()))
	return nil
}

// diskUsage is in bytes per second.
type diskUsage struct {
	readRate   float64   // Of the servers.
	writeRates []float64 // Of the device, in each second.
}

// getWriteRates returns the rates of the sampled seconds that overlap [start, start+length).
func (u diskUsage) getWriteRates(start, length time.Duration) []float64 {
	end := min(int((start+length+time.Second-1)/time.Second), len(u.writeRates))
	return u.writeRates[min(int(start/time.Second), end):end]
}

// sampleWriteRates returns a function that waits for the rates, which are nil if directory is not on a block device.
func sampleWriteRates(directory string, duration time.Duration) func() []float64 {
	result := make(chan []float64, 1)
	go func() {
		var rates []float64
		start := time.Now()
		previous, err := getWrittenBytes(directory)
		for elapsed := time.Second; elapsed <= duration && err == nil; elapsed += time.Second {
			time.Sleep(time.Until(start.Add(elapsed)))
			var current uint64
			if current, err = getWrittenBytes(directory); err == nil {
				rates, previous = append(rates, float64(current-previous)), current
			}
		}
		result <- rates
	}()
	return func() []float64 { return <-result }
}

// getWrittenBytes returns the counter of the device that holds directory.
func getWrittenBytes(directory string) (uint64, error) {
	const sectorSize, writtenSectorsField = 512, 6
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return 0, err
	}
	device := uint64(status.Dev) //nolint:unconvert // 32 bits on some systems
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	if err != nil {
		return 0, err
	}
	var sectorCount uint64
	_, err = fmt.Sscan(strings.Fields(string(text))[writtenSectorsField], &sectorCount)
	return sectorCount * sectorSize, err
}

// formatWriteRates gives the mean, and the slowest and the fastest second.
func formatWriteRates(label string, rates []float64) string {
	if len(rates) == 0 {
		return ""
	}
	sum := 0.0
	for _, rate := range rates {
		sum += rate
	}
	return fmt.Sprintf(" %s=%.0fMB/s(%.0f-%.0f)", label, sum/float64(len(rates))/1e6, slices.Min(rates)/1e6, slices.Max(rates)/1e6)
}
