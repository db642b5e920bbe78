//go:build linux

package main

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const prewriteLength, minPrewriteLead = 4 << 20, 128 << 20

// startPrewriting models a log whose appends overwrite zeros, and so commit no file system metadata (journal/external-journal.md).
// It writes poolBytes before it returns, and then stays minPrewriteLead ahead of the appends.
func startPrewriting(replica *storage.ReplicaStore, poolBytes int64) (stop func() error, err error) {
	file, err := os.OpenFile(filepath.Join(replica.Disk().Directory(), replica.ID().String()+".1.data"), os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	zeros, end := vfs.AllocateAligned(prewriteLength), int64(0)
	writeUntil := func(offset int64) (err error) {
		for ; end < offset && err == nil; end += prewriteLength {
			_, err = file.WriteAt(zeros, end)
		}
		return err
	}
	if err := writeUntil(max(poolBytes, minPrewriteLead)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writer errgroup.Group
	writer.Go(func() (err error) {
		defer file.Close()
		for err == nil && async.Sleep(ctx, 10*time.Millisecond) {
			err = writeUntil(replica.GetStats().SizeBytes + minPrewriteLead)
		}
		return err
	})
	return func() error {
		cancel()
		return writer.Wait()
	}, nil
}
