package volumeserver

import (
	"cmp"
	"context"
	"io"
	"maps"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/upload"
)

const (
	// interruptedUploadInterval is the time between attempts, which end with the volume's seal.
	interruptedUploadInterval = time.Second
	// maxSealDelay is how long the attempts delay the seal while all of them fail. An upload may never get a second vote.
	maxSealDelay = 30 * time.Second
)

// repetition is the state of a replica's attempts. The other fields belong to the goroutine that has set isRunning.
type repetition struct {
	isRunning  atomic.Bool
	isComplete bool
	// firstFailureTime is that of the first attempt since the last success. hasTimedOut is set maxSealDelay later.
	firstFailureTime time.Time
	hasTimedOut      bool
}

// runInterruptedUploads repeats the uploads that an outage of all nodes left without a commit, until ctx ends.
// Each either failed with an open outcome, or got 201 for a commit that the metadata disks have lost.
func (s *Server) runInterruptedUploads(ctx context.Context) error {
	repetitions := map[*replica.Replica]*repetition{}
	for async.SleepUntilTick(ctx, interruptedUploadInterval) {
		maps.DeleteFunc(repetitions, func(local *replica.Replica, _ *repetition) bool { return s.manager.Get(local.Volume().Id) != local })
		for _, local := range s.manager.ListReplicas() {
			if !local.MayHaveLostCommits() {
				continue
			}
			state := cmp.Or(repetitions[local], new(repetition))
			if repetitions[local] = state; state.isRunning.Load() || state.isComplete && local.HasListedInterruptedUploads() {
				continue
			}
			state.isRunning.Store(true)
			local.Store().Disk().Tasks().Go(func() { s.repeatInterruptedUploads(ctx, local, state) })
		}
	}
	return nil
}

func (s *Server) repeatInterruptedUploads(ctx context.Context, local *replica.Replica, state *repetition) {
	defer state.isRunning.Store(false)
	keys, listErr := local.ListInterruptedUploads(ctx)
	state.isComplete = listErr == nil
	for key := range keys.Keys() {
		delaysSeal := !state.hasTimedOut
		if delaysSeal {
			local.BeginUpload()
		}
		err := s.repeatUpload(ctx, local, key)
		if delaysSeal {
			local.EndUpload()
		}
		state.recordResult(ctx, local, err)
	}
}

func (r *repetition) recordResult(ctx context.Context, local *replica.Replica, err error) {
	r.isComplete = r.isComplete && err == nil
	switch {
	// No seal precedes the confirmation, and no upload succeeds with one replica.
	case err == nil || local.WaitUntilConfirmed(ctx, time.Now().Add(metaclient.RequestTimeout)) != nil:
		r.firstFailureTime, r.hasTimedOut = time.Time{}, false
	case r.firstFailureTime.IsZero():
		r.firstFailureTime = time.Now()
	case !r.hasTimedOut && time.Since(r.firstFailureTime) >= maxSealDelay:
		r.hasTimedOut = true
		local.LogRepeatFailure(err)
	}
}

func (s *Server) repeatUpload(ctx context.Context, local *replica.Replica, key uint32) error {
	stored, err := local.Store().Open(key)
	if err != nil {
		return err
	}
	defer stored.Close()
	info := stored.Info()
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		_, err := s.replicator.Upload(ctx, upload.Target{Replica: local, Key: key, Attributes: info.Attributes}, reader, info.Size)
		reader.CloseWithError(err)
		result <- err
	}()
	_, err = stored.WriteRange(writer, 0, info.Size)
	writer.CloseWithError(err)
	return <-result
}
