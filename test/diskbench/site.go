//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const coldFileSize, coldReadSize = 128 << 20, 100 << 10

type siteCommand struct {
	PhotoRate  float64       `default:"17" help:"Photos per second, of 2.2 MB on average."`
	ReadRate   float64       `default:"80" help:"Cold reads of 100 KiB per second."`
	Warmup     time.Duration `default:"3s" help:"Load before the measurement."`
	JournalDir string        `type:"existingdir" help:"Directory for an external journal."`
	Direct     bool          `help:"Write photos with direct I/O."`
	Prewrite   int64         `help:"Append over zeros, of which this many bytes are written before the load, and the others during it."`
	SeekDisk   string        `help:"File of experiments/seek-disk whose counters to report."`
}

func (c *siteCommand) Run(common *Common) (err error) {
	coldPath := filepath.Join(common.Directory, "cold")
	if err := vfs.WriteFileAtomic(vfs.OS{}, coldPath, make([]byte, coldFileSize)); err != nil {
		return err
	}
	coldFile, err := os.OpenFile(coldPath, unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer coldFile.Close()
	s, err := (&Layout{Disks: 1, Replicas: 1, Size: 220_000, MaxSize: 8_000_000, JournalDir: c.JournalDir, Direct: c.Direct}).openStore(common.Directory)
	if err != nil {
		return err
	}
	if c.Prewrite > 0 {
		stop, startErr := startPrewriting(s.replicas[0], c.Prewrite)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	runLoad := func(duration time.Duration) (photos, reads *measurement) {
		var loads sync.WaitGroup
		loads.Go(func() { photos = common.runPoissonLoop(duration, c.PhotoRate, s.storeNextFile) })
		reads = common.runPoissonLoop(duration, c.ReadRate, func(int) (int, error) {
			return coldFile.ReadAt(vfs.AllocateAligned(coldReadSize), rand.Int64N(coldFileSize/coldReadSize)*coldReadSize)
		})
		loads.Wait()
		return photos, reads
	}
	runLoad(c.Warmup)
	startSeekCount, startBusyTime, startErr := c.readSeekDiskCounters()
	photos, reads := runLoad(common.Duration)
	seekCount, busyTime, endErr := c.readSeekDiskCounters()
	if c.SeekDisk != "" {
		photoSeekCount := seekCount - startSeekCount - reads.latencies.TotalCount()
		fmt.Printf("disk: %.2f seeks for each photo besides one for each read, %.0f%% busy\n",
			float64(photoSeekCount)/float64(photos.latencies.TotalCount()), 100*float64(busyTime-startBusyTime)/float64(time.Since(photos.start)))
	}
	return errors.Join(startErr, endErr, photos.report("photos"), reads.report("reads"), s.close())
}

func (c *siteCommand) readSeekDiskCounters() (seekCount int64, busyTime time.Duration, err error) {
	if c.SeekDisk == "" {
		return 0, 0, nil
	}
	text := make([]byte, 256)
	length, err := unix.Getxattr(c.SeekDisk, "user.positionings", text)
	if err != nil {
		return 0, 0, fmt.Errorf("read the counters of %s: %w", c.SeekDisk, err)
	}
	var requestCount, busyMilliseconds int64
	_, err = fmt.Sscan(string(text[:length]), &seekCount, &requestCount, &requestCount, &requestCount, &busyMilliseconds)
	return seekCount, time.Duration(busyMilliseconds) * time.Millisecond, err
}

// runPoissonLoop calls operate at random times, and measures each call from the time at which it was due.
func (c *Common) runPoissonLoop(duration time.Duration, rate float64, operate func(worker int) (byteCount int, err error)) *measurement {
	m := c.startMeasurement()
	var pending sync.WaitGroup
	for range int(rate * duration.Seconds()) {
		due := m.start.Add(rand.N(duration))
		pending.Go(func() {
			time.Sleep(time.Until(due))
			byteCount, err := operate(0)
			m.record(due, byteCount, err)
		})
	}
	pending.Wait()
	return m
}
