package diskguard

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	probeFileName = "probe"
	probeInterval = 5 * time.Second
	// minProbeGap limits the probes that errors and slow measurements request.
	minProbeGap = 500 * time.Millisecond

	// A disk whose calls took less than minMeasuredTime since the last probe is
	// measured by the probe, which then repeats its write and its read.
	minMeasuredTime      = 500 * time.Millisecond
	idleProbeRepeatCount = 6
	probeLength          = 32 << 10
	// slowProbeLength shows whether a slow disk has its bandwidth back.
	slowProbeLength = 512 << 10
)

// RunProbes calls Probe periodically, and after a failed read, until ctx ends or the disk fails.
func (g *Guard) RunProbes(ctx context.Context) {
	for async.Sleep(ctx, minProbeGap) {
		select {
		case <-ctx.Done():
			return
		case <-g.failed:
			return
		case <-g.probeRequested:
		case <-time.After(probeInterval - minProbeGap):
		}
		g.Probe()
	}
}

// Probe fails the disk unless it can write, sync and read the device, and its directory still
// has every file that was opened. A lack of space or of descriptors proves nothing, and is ignored.
// The caller must hold the lock of the directory.
func (g *Guard) Probe() {
	select {
	case g.probeSlot <- struct{}{}:
		defer func() { <-g.probeSlot }()
	case <-g.failed:
		return
	}
	err := g.checkNames()
	if err == nil {
		err = g.checkDevice()
	}
	switch class := vfs.ClassifyError(err); {
	case err == nil:
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.lastProbeTick = g.tick
	case class != vfs.ClassNoSpace && class != vfs.ClassShortage:
		_ = g.Fail(err) // The result is in Err.
	}
}

func (g *Guard) checkNames() error {
	return g.names.checkListing(func() (names []string, err error) {
		err = g.run(&g.probes, call{operation: "readdir", path: g.directory, referenceTime: listTime}, func() (err error) {
			names, err = g.system.ReadDir(g.directory)
			return err
		})
		return names, err
	})
}

func (g *Guard) checkDevice() error {
	length, repeatCount := g.planProbe()
	path := filepath.Join(g.directory, probeFileName)
	file, err := g.openFile(&g.probes, &g.probes, path, os.O_CREATE|vfs.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	written, read := vfs.AllocateAligned(length), vfs.AllocateAligned(length)
	rand.Read(written)
	for range repeatCount {
		if _, err := file.WriteAt(written, 0); err != nil {
			return err
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	for range repeatCount {
		if _, err := file.ReadAt(read, 0); err != nil {
			return err
		}
	}
	if !bytes.Equal(written, read) {
		return fmt.Errorf("a read of %s differs from what was written", path)
	}
	return nil
}

func (g *Guard) planProbe() (length, repeatCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	callTime := g.load.callTime
	g.load.callTime = 0
	switch {
	case callTime >= minMeasuredTime:
		return probeLength, 1
	case g.load.slowCount > 0:
		return slowProbeLength, idleProbeRepeatCount
	default:
		return probeLength, idleProbeRepeatCount
	}
}
