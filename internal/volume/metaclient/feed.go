package metaclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

const (
	// listTimeout bounds one listing of the server's volumes.
	listTimeout = 10 * time.Second
	// maxNamedVolumeCount is the number of volumes that one ListVolumes call asks for by id.
	maxNamedVolumeCount = 256
)

// feed is the server's position in the log. Its mutex is held while changes are
// applied, so whoever reads a cursor also sees every change up to it.
type feed struct {
	mutex  sync.Mutex
	cursor uint64
	// listedIndex is the index at which the volumes were last listed. A metadata
	// node below it may not know that this server has one of them, and would omit
	// that volume's deletes.
	listedIndex uint64
	// permitsPeerReads is set once a response with protocol.SyncResponse.PermitsPeerReads is applied.
	permitsPeerReads bool
	// reloadSlot is held while the volumes are listed, and is taken before mutex.
	reloadSlot chan struct{}
	// restartCount is the highest of any response. It is written under mutex.
	restartCount atomic.Uint32
	// collections is written under mutex.
	collections atomic.Pointer[collection.Set]
}

func (f *feed) lockReload() (unlock func()) {
	f.reloadSlot <- struct{}{}
	return func() { <-f.reloadSlot }
}

func (f *feed) getCursor() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.cursor
}

// applyChanges applies the response to a request with requestCursor. It reports
// whether the response covered all of the server's replicas.
func (s *Session) applyChanges(requestCursor uint64, changes *protocol.SyncResponse) (isComplete bool, err error) {
	if err := s.checkDuplicate(changes); err != nil {
		return false, err
	}
	s.config.Version.Raise(version.DecodeCluster(changes.ClusterVersion))
	s.applyCollections(changes)
	if changes.Reset_ {
		defer s.feed.lockReload()()
		if s.feed.getCursor() > requestCursor {
			return false, nil
		}
		s.metrics.resets.Inc()
		return false, s.reloadVolumes(s.ctx, changes.Cursor)
	}
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	s.feed.restartCount.Store(max(s.feed.restartCount.Load(), changes.RestartCount))
	if requestCursor > s.feed.cursor {
		return false, nil // A listing has moved the cursor back.
	}
	if changes.Cursor > s.feed.cursor {
		s.feed.cursor = changes.Cursor
		for _, volume := range changes.Volumes {
			s.inventory.ApplyVolume(volume)
		}
	}
	s.applyTombstones(changes.Tombstones)
	s.feed.permitsPeerReads = s.feed.permitsPeerReads || changes.PermitsPeerReads
	return changes.Cursor >= s.feed.listedIndex, nil
}

// applyTombstones sorts files.
func (s *Session) applyTombstones(files []uint64) {
	slices.Sort(files)
	for len(files) > 0 {
		volume, _ := protocol.UnpackFile(files[0])
		var keys []uint32
		for ; len(files) > 0 && uint32(files[0]>>32) == volume; files = files[1:] {
			keys = append(keys, uint32(files[0]))
		}
		s.inventory.ApplyTombstones(volume, keys)
	}
}

// loadVolumes lists the volumes at or after index, for the disks that a registration has granted.
func (s *Session) loadVolumes(ctx context.Context, index uint64) error {
	defer s.feed.lockReload()()
	return s.reloadVolumes(ctx, max(index, s.feed.getCursor()))
}

// reloadVolumes moves the cursor without the changes in between: it lists the volumes instead, and
// discards the file states. Changes that were applied meanwhile may be newer than the listing, so they are repeated.
func (s *Session) reloadVolumes(ctx context.Context, cursor uint64) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	request := &protocol.ListVolumesRequest{Server: s.ServerID(), MinIndex: cursor}
	volumes := map[uint32]*protocol.Volume{}
	listPage := func() (more bool, err error) {
		page, err := s.metadata.listVolumes.call(ctx, request)
		for _, volume := range page.GetVolumes() {
			s.config.Version.Raise(volume.FormatVersion())
			volumes[volume.Id], request.AfterVolume = volume, volume.Id
		}
		request.MinIndex = max(request.MinIndex, page.GetIndex())
		return page.GetMore(), err
	}
	for more := true; more; {
		var err error
		if more, err = listPage(); err != nil {
			return err
		}
	}
	var unlisted []uint32
	for _, id := range s.inventory.ListStoredVolumes() {
		if volumes[id] == nil {
			volumes[id], unlisted = nil, append(unlisted, id)
		}
	}
	for page := range slices.Chunk(unlisted, maxNamedVolumeCount) {
		request.AfterVolume, request.Volumes = 0, page
		if _, err := listPage(); err != nil {
			return err
		}
	}

	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	s.feed.cursor = cursor
	s.feed.listedIndex = max(s.feed.listedIndex, request.MinIndex)
	s.inventory.ApplyListing(volumes, cursor)
	return nil
}
