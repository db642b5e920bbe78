package read

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

const (
	// slowDiskHedgeDelay replaces replica.DiskHedgeDelay, and still lets a slow disk serve what is in the page cache.
	slowDiskHedgeDelay = 5 * time.Millisecond
	// A slow disk with this many calls in flight is read only if no other replica answers.
	slowDiskCallLimit = 8
	// maxDiskHedgeCount bounds the load that a server adds to others when all disks are busy.
	maxDiskHedgeCount = 64
)

// hedgedRead is a read that either the local disk or another replica can serve.
type hedgedRead struct {
	// readLocal runs in a goroutine of its own, because a system call cannot be interrupted.
	readLocal func()
	// discardLocal releases the resources of a readLocal that was not waited for, or never started.
	discardLocal func()
	readRemote   func(context.Context) error
}

// runHedged reports whether readLocal has returned. Otherwise readRemote has succeeded, unless there is an error.
func (r Reader) runHedged(ctx context.Context, read hedgedRead) (isLocal bool, err error) {
	guard, delay := r.Store().Disk().Guard(), replica.DiskHedgeDelay
	if guard.IsSlow() {
		if delay = slowDiskHedgeDelay; guard.GetStats().CallsInFlight >= slowDiskCallLimit {
			if err := r.service.runHedge(ctx, read.readRemote); isDefinite(err) {
				read.discardLocal()
				return false, err
			}
		}
	}
	// localCtx ends when readLocal returns.
	localCtx, endLocal := context.WithCancel(context.Background())
	readLocal, tasks := read.readLocal, r.Store().Disk().Tasks()
	tasks.Begin()
	r.service.readers.Go(func() {
		defer tasks.End()
		defer endLocal()
		readLocal()
	})
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-localCtx.Done():
		return true, nil
	case <-timer.C:
	}

	remoteCtx, cancelRemote := context.WithCancel(ctx)
	defer cancelRemote()
	context.AfterFunc(localCtx, cancelRemote)
	if err = r.service.runHedge(remoteCtx, read.readRemote); !isDefinite(err) {
		select {
		case <-localCtx.Done():
			return true, nil
		case <-guard.Failed():
			err = rpc.Errorf(rpc.Unavailable, "no other replica has answered, and the local %w", guard.Err())
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	discardLocal := read.discardLocal
	tasks.Go(func() {
		<-localCtx.Done()
		discardLocal()
	})
	return false, err
}

// isDefinite reports whether the local disk could not improve on the outcome of a remote read.
func isDefinite(err error) bool { return err == nil || rpc.CodeOf(err) == rpc.NotFound }

func (s *Service) runHedge(ctx context.Context, readRemote func(context.Context) error) error {
	if err := s.diskHedges.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.diskHedges.Release(1)
	s.metrics.hedgedReads.Inc()
	return readRemote(ctx)
}

// lookUpHedged returns the result of lookUp, unless readRemote succeeds while the disk is slow to give it.
func lookUpHedged[Value any](
	ctx context.Context, r Reader, key uint32, lookUp func(key uint32) (Value, error), readRemote func(context.Context) error,
) (value Value, isLocal bool, err error) {
	var localValue Value
	var localErr error
	if isLocal, err = r.runHedged(ctx, hedgedRead{
		readLocal: func() { localValue, localErr = lookUp(key) }, discardLocal: func() {}, readRemote: readRemote,
	}); isLocal {
		return localValue, true, localErr
	}
	return value, false, err
}
