//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

type reclaimCommand struct {
	Size       int    `default:"220000" help:"Smallest file."`
	MaxSize    int    `default:"8000000" help:"Largest file."`
	TotalBytes int    `default:"500000000" help:"Size of the replica."`
	Direct     bool   `help:"Write large files with direct I/O, which pads them."`
	SeekDisk   string `required:"" help:"File of experiments/seek-disk whose counters to report."`
}

// Run deletes a quarter of the files of a sealed replica in steps, punches holes after each batch, and then compacts.
func (c *reclaimCommand) Run(common *Common) error {
	s, err := (&Layout{Disks: 1, Replicas: 1, Size: c.Size, MaxSize: c.MaxSize, Direct: c.Direct}).openStore(common.Directory)
	if err != nil {
		return err
	}
	replica := s.replicas[0]
	for replica.GetStats().SizeBytes < int64(c.TotalBytes) && err == nil {
		var group errgroup.Group
		for range 32 {
			group.Go(func() error {
				_, err := s.storeNextFile(0)
				return err
			})
		}
		err = group.Wait()
	}
	replica.ReleaseTombstones()
	fileCount, deletedCount := int(s.fileCount.Load()), 0
	keys := make([]uint32, fileCount)
	for index, key := range rand.Perm(fileCount) {
		keys[index] = uint32(key)
	}
	fmt.Printf("%d files, %+v\n", fileCount, replica.GetStats())
	for _, step := range []struct{ percent, batchLength int }{{1, fileCount}, {2, 1}, {7, fileCount}, {15, fileCount}} {
		deleted := keys[deletedCount:][:fileCount*step.percent/100]
		deletedCount += len(deleted)
		err = errors.Join(err, c.measureStep(replica, fmt.Sprintf("punch %d%% in batches of %d", step.percent, min(step.batchLength, len(deleted))), len(deleted), func() (err error) {
			for batch := range slices.Chunk(deleted, step.batchLength) {
				err = errors.Join(err, replica.Delete(batch), replica.PunchGarbage(context.Background(), skipThrottle)) //nolint:forbidigo // The files are the benchmark's own.
			}
			return err
		}))
	}
	err = errors.Join(err, c.measureStep(replica, "compact at 25%", deletedCount, func() error { return replica.Compact(context.Background(), nil) }))
	return errors.Join(err, s.close())
}

func skipThrottle(context.Context, int) error { return nil }

func (c *reclaimCommand) measureStep(replica *storage.ReplicaStore, name string, deleteCount int, run func() error) error {
	directory, err := os.Open(replica.Disk().Directory())
	if err != nil {
		return err
	}
	defer directory.Close()
	paths, _ := filepath.Glob(filepath.Join(directory.Name(), "*-*"))
	err = unix.Syncfs(int(directory.Fd()))
	for _, path := range paths {
		if file, openErr := os.Open(path); openErr == nil {
			err = errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
	}
	counters := siteCommand{SeekDisk: c.SeekDisk}
	startSeekCount, startTime, startErr := counters.readSeekDiskCounters()
	runErr := run()
	if errors.Is(runErr, storage.ErrNeedsCompaction) {
		fmt.Printf("%-28s %v\n", name, storage.ErrNeedsCompaction)
		return errors.Join(err, startErr)
	}
	err = errors.Join(err, startErr, runErr, unix.Syncfs(int(directory.Fd())))
	seekCount, busyTime, endErr := counters.readSeekDiskCounters()
	fmt.Printf("%-28s %v busy; for each of %d deletes %.1f seeks, %v; then %+v\n", name, busyTime-startTime, deleteCount,
		float64(seekCount-startSeekCount)/float64(deleteCount), ((busyTime - startTime) / time.Duration(deleteCount)).Round(100*time.Microsecond), replica.GetStats())
	return errors.Join(err, endErr)
}
