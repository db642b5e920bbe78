package repair

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/read"
)

// errStoredMeanwhile makes the repair of a file start again, with a comparison of the new local copy.
var errStoredMeanwhile = errors.New("an upload or another repair has stored the file during its repair")

// fetchID identifies the fetch of one key for one store.
type fetchID struct {
	store *storage.ReplicaStore
	key   uint32
}

// fetchAbsentFile copies source, of which the store had no copy. Content above storage.MaxAppendSize is written
// before its key is claimed, so concurrent fetches of it would each leave a copy. They run one at a time.
func (r Repairer) fetchAbsentFile(ctx context.Context, source *read.File, throttle storage.Throttle) error {
	if source.Info.Size > storage.MaxAppendSize {
		unlock, err := r.service.lockFetch(ctx, fetchID{r.Store(), source.Key()})
		if err != nil {
			return err
		}
		defer unlock()
		if _, err := r.Store().Stat(source.Key()); err == nil {
			return errStoredMeanwhile
		}
	}
	return r.copyFile(ctx, source, r.GetClaimMode(), throttle)
}

// lockFetch waits until no other caller has locked id, or ctx ends.
func (s *Service) lockFetch(ctx context.Context, id fetchID) (unlock func(), err error) {
	done := make(chan struct{})
	for {
		otherDone, isLocked := s.fetches.LoadOrStore(id, done)
		if !isLocked {
			return func() {
				s.fetches.Delete(id)
				close(done)
			}, nil
		}
		select {
		case <-otherDone.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
