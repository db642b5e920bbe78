package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// serverUsage is a sum over the processes of a cluster.
type serverUsage struct {
	cpuSeconds float64
	readBytes  uint64 // From the device.
}

// measureUsage returns the usage from now until end.
func (c *cluster) measureUsage(end <-chan time.Time) (serverUsage, error) {
	before, beforeErr := c.getUsage()
	<-end
	after, afterErr := c.getUsage()
	return serverUsage{after.cpuSeconds - before.cpuSeconds, after.readBytes - before.readBytes}, cmp.Or(beforeErr, afterErr)
}

// getUsage fails if a server has ended, because the sum would be too low.
func (c *cluster) getUsage() (usage serverUsage, err error) {
	for _, id := range c.serverIDs {
		if err := usage.addProcess(id); err != nil {
			return serverUsage{}, fmt.Errorf("read the usage of server process %d: %w", id, err)
		}
	}
	return usage, nil
}

func (u *serverUsage) addProcess(id int) error {
	process, err := procfs.NewProc(id)
	if err != nil {
		return err
	}
	stat, statErr := process.Stat()
	if stat.State == "Z" {
		return errors.New("it has exited")
	}
	counters, countersErr := process.IO()
	u.cpuSeconds += stat.CPUTime()
	u.readBytes += counters.ReadBytes
	return cmp.Or(statErr, countersErr)
}
