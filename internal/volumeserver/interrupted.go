package volumeserver

import (
	"cmp"
	"context"
	"io"
	"maps"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/replica"
	"github.com/mosaic-lens/smalti/internal/replication"
)

const (
	// interruptedUploadInterval is the time between attempts, which end with the volume's seal.
	interruptedUploadInterval = time.Second
	// maxSealDelayCount is the number of failed attempts that delay the seal. An upload may never get a second vote.
	maxSealDelayCount = 10
)

// repetition is the state of a replica's attempts. The other fields belong to the goroutine that has set isRunning.
type repetition struct {
	isRunning    atomic.Bool
	isComplete   bool
	failureCount int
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
	if keys.Count() > 0 && state.failureCount < maxSealDelayCount {
		local.BeginUpload()
		defer local.EndUpload()
	}
	var err error
	for key := range keys.Keys() {
		err = cmp.Or(err, s.repeatUpload(ctx, local, key))
	}
	// No seal precedes the confirmation, and no upload succeeds with one replica.
	if state.isComplete = listErr == nil && err == nil; err != nil && local.IsConfirmed() {
		if state.failureCount++; state.failureCount == maxSealDelayCount {
			local.LogRepeatFailure(err)
		}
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
		_, err := s.replicator.Upload(ctx, replication.Target{Replica: local, Key: key, Attributes: info.Attributes}, reader, info.Size)
		reader.CloseWithError(err)
		result <- err
	}()
	_, err = stored.WriteRange(writer, 0, info.Size)
	writer.CloseWithError(err)
	return <-result
}
