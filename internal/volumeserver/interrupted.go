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

// interruptedUploadInterval is the time between attempts, which end with the volume's seal.
const interruptedUploadInterval = time.Second

// runInterruptedUploads repeats the uploads that an outage of all nodes left on two replicas without a commit, until ctx ends.
// Each either failed with an open outcome, or got 201 for a commit that the metadata disks have lost.
func (s *Server) runInterruptedUploads(ctx context.Context) error {
	isStarted := map[*replica.Replica]*atomic.Bool{}
	for async.SleepUntilTick(ctx, interruptedUploadInterval) {
		maps.DeleteFunc(isStarted, func(local *replica.Replica, _ *atomic.Bool) bool { return s.manager.Get(local.Volume().Id) != local })
		for _, local := range s.manager.ListReplicas() {
			if !local.MayHaveLostCommits() {
				continue
			}
			started := cmp.Or(isStarted[local], new(atomic.Bool))
			if isStarted[local] = started; !started.Swap(true) {
				local.Store().Disk().Tasks().Go(func() { started.Store(s.repeatInterruptedUploads(ctx, local) == nil) })
			}
		}
	}
	return nil
}

func (s *Server) repeatInterruptedUploads(ctx context.Context, local *replica.Replica) error {
	keys, err := local.ListInterruptedUploads(ctx)
	for key := range keys.Keys() {
		err = cmp.Or(err, s.repeatUpload(ctx, local, key))
	}
	return err
}

func (s *Server) repeatUpload(ctx context.Context, local *replica.Replica, key uint32) error {
	stored, err := local.Store().Open(key)
	if err != nil {
		return err
	}
	defer stored.Close()
	local.BeginUpload()
	defer local.EndUpload()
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
