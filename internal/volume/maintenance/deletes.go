package maintenance

import (
	"context"
	"errors"
	"fmt"
)

// ApplyDeletes returns nil once each file of replica that was deleted before the call is garbage.
func (s *Service) ApplyDeletes(ctx context.Context, replica Replica) error {
	s.mutex.Lock()
	t := s.tasks[replica]
	s.mutex.Unlock()
	if t == nil {
		return errors.New("the replica is being opened or closed")
	}
	d, err := s.compare(ctx, t)
	if err == nil && d.isDropped {
		return errors.New("the volume is dropped, and the replica is not erased yet")
	}
	if err != nil || d.deletedCopies.Count() == 0 {
		return err
	}
	stored, _, err := replica.Store().ListKeys()
	if fileCount := stored.Intersect(d.deletedCopies).Count(); fileCount > 0 {
		return fmt.Errorf("downloads that began before the delete are still reading %d files", fileCount)
	}
	return err
}
