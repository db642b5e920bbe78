package metaclient

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// GetCollections returns the settings of the collections. After a barrier, they include every change that was acknowledged before it.
func (s *Session) GetCollections() *collection.Set { return s.feed.collections.Load() }

func (s *Session) applyCollections(changes *protocol.SyncResponse) {
	if len(changes.Collections) > 0 {
		s.feed.mutex.Lock()
		defer s.feed.mutex.Unlock()
		s.feed.collections.Store(s.GetCollections().Merge(changes.Collections...))
	} else if changes.CollectionRevision > s.GetCollections().Revision() {
		s.startBarrier() // The response to a heartbeat has only the revision.
	}
}

// ExpireFile returns once the file is deleted, if the clocks of the metadata nodes have reached its expiry. It tries each metadata node once.
func (s *Session) ExpireFile(ctx context.Context, volume, key uint32) error {
	_, err := protocol.ExpireFile.CallAny(ctx, s.metadata.group, &protocol.ExpireFileRequest{File: protocol.PackFile(volume, key)})
	return err
}
