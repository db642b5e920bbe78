//go:build linux

package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// deviceCounters are the completed requests of a block device, as in /proc/diskstats.
type deviceCounters struct{ readCount, writeCount, flushCount int64 }

// readDeviceCounters fails if directory is not on a block device.
func readDeviceCounters(directory string) (deviceCounters, error) {
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return deviceCounters{}, err
	}
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if err != nil {
		return deviceCounters{}, err
	}
	var fields [16]int64
	targets := make([]any, len(fields))
	for i := range fields {
		targets[i] = &fields[i]
	}
	_, err = fmt.Sscan(string(text), targets...)
	return deviceCounters{readCount: fields[0], writeCount: fields[4], flushCount: fields[15]}, err
}

// formatSince returns the requests for each operation. Linux also counts an empty request for a flush as a write.
func (c deviceCounters) formatSince(start deviceCounters, operationCount float64) string {
	return fmt.Sprintf(" reads %.2f writes %.2f flushes %.2f", float64(c.readCount-start.readCount)/operationCount,
		float64(c.writeCount-start.writeCount)/operationCount, float64(c.flushCount-start.flushCount)/operationCount)
}
