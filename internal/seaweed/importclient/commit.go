package importclient

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

const (
	checkpointInterval = 5 * time.Second
	// minBytesPerMapByte keeps the maps of checkpoints to a small share of what a pass writes.
	minBytesPerMapByte = 16
	// A map up to maxCheapMapSize is written for any progress, and a larger one when it has grown by 1/maxUnpublishedShare.
	maxCheapMapSize, maxUnpublishedShare = 4 << 20, 16
	filesPerDelete                       = 1 << 14
)

// CommitOptions modify a commit.
type CommitOptions struct {
	// Progress, unless nil, is stored with the map.
	Progress []byte
	// Switch makes this cluster serve the volume from now on. A delete at the old cluster then has no effect
	// until a later session repeats it, so that cluster must refuse deletes first, or not be in use.
	Switch bool
}

// publication is a commit that has begun.
type publication struct {
	encoded  []byte
	switches bool
	// file is 0 until encoded is saved.
	file    uint64
	garbage []uint64
	// removedKeys are those of the entries that have a superseded file and no file.
	removedKeys []uint64
}

// Commit publishes the changes that were made before the call. Every later read reflects them, if the
// volume is switched, and so does a recovery of the metadata. After a failure it may be called again.
func (s *Session) Commit(ctx context.Context, options CommitOptions) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	err := s.finishPublication(ctx)
	// The superseded files that one publication releases take another.
	for isLast := false; err == nil && !isLast; {
		s.pending = s.startPublication(options)
		isLast = s.pending == nil || len(s.pending.removedKeys) == 0
		err = s.finishPublication(ctx)
	}
	if err != nil {
		return fmt.Errorf("commit volume %d: %w", s.lease.volume, err)
	}
	return nil
}

// startPublication returns nil if nothing has changed.
func (s *Session) startPublication(options CommitOptions) *publication {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setProgressLocked(options.Progress)
	if !s.isDirty && (s.isSwitched || !options.Switch) {
		return nil
	}
	s.isSwitched = s.isSwitched || options.Switch
	entries := s.mergeChangesLocked()
	started := &publication{
		encoded: needlemap.Encode(entries, s.progress), switches: s.isSwitched,
		garbage: s.garbage, removedKeys: s.tombstones.listSupersededRemovals(entries),
	}
	s.isDirty, s.unpublishedBytes, s.unpublishedCount, s.garbage = false, 0, 0, nil
	return started
}

// finishPublication repeats no step that has succeeded, and every step may be repeated.
func (s *Session) finishPublication(ctx context.Context) (err error) {
	p := s.pending
	if p == nil {
		return nil
	}
	if p.file == 0 {
		content := io.NewSectionReader(bytes.NewReader(p.encoded), 0, int64(len(p.encoded)))
		if p.file, _, err = s.writer.upload(ctx, content, Attributes{}, s.addGarbage); err != nil {
			return err
		}
	}
	state, err := s.publish(ctx, p, s.mapVersion+1)
	if err != nil {
		return err
	}
	lists, err := s.lease.cluster.readRecordedDeletes(ctx, state, s.tombstones.archiveCount)
	if err != nil {
		return err
	}
	// Volume servers notice the new map by the deletion of the previous one.
	garbage := slices.Concat(p.garbage, s.listRecordedFiles(lists))
	if s.mapFile != 0 {
		garbage = slices.Insert(garbage, 0, s.mapFile)
	}
	if err := s.deleteFiles(ctx, garbage); err != nil {
		return err
	}
	if err := s.releaseSupersededFiles(ctx, p.removedKeys); err != nil {
		return err
	}
	s.mapFile, s.mapVersion, s.pending = p.file, s.mapVersion+1, nil
	return nil
}

// releaseSupersededFiles drops the superseded files of keys that have no file in the published map, unless they have a tombstone.
// A delete whose tombstone comes later finds that map before it is acknowledged, and is recorded.
func (s *Session) releaseSupersededFiles(ctx context.Context, keys []uint64) error {
	if len(keys) == 0 {
		return nil
	}
	response, err := s.lease.cluster.lookUp(ctx, s.lease.volume, true)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := newTombstones(response)
	s.tombstones.parts, s.tombstones.lastPart = current.parts, current.lastPart
	s.tombstones.addRecorded(response.State)
	for _, key := range keys {
		if entry, _ := s.findLocked(key); s.tombstones.describe(entry).State == Removed {
			entry.Superseded = 0
			s.putLocked(entry)
		}
	}
	return nil
}

func (s *Session) publish(ctx context.Context, p *publication, mapVersion uint64) (*protocol.ImportState, error) {
	response, err := s.lease.change(ctx, &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_PUBLISH, MapFile: p.file, MapVersion: mapVersion, Switches: p.switches,
	})
	return response.GetState(), err
}

// listRecordedFiles returns the files of all recorded deletes, to which it adds lists. Nothing serves them, but they take space.
func (s *Session) listRecordedFiles(lists []*protocol.ImportState) (files []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tombstones.addRecorded(lists...)
	for deleted := range s.tombstones.recorded {
		if entry, _ := s.findLocked(deleted.key); entry.Cookie == deleted.cookie {
			files = append(files, entry.ListFiles()...)
		}
	}
	return files
}

func (s *Session) deleteFiles(ctx context.Context, files []uint64) error {
	for batch := range slices.Chunk(files, filesPerDelete) {
		if _, err := callMetadata(ctx, s.lease.cluster, protocol.DeletePartFiles, &protocol.DeleteRequest{Files: batch}); err != nil {
			return err
		}
	}
	return nil
}

// runCheckpoints bounds the work that a kill loses. The caller's commit repeats a checkpoint that failed.
func (s *Session) runCheckpoints(ctx context.Context) {
	for async.Sleep(ctx, checkpointInterval) {
		if s.isCheckpointDue() {
			_ = s.Commit(ctx, CommitOptions{})
		}
	}
}

func (s *Session) isCheckpointDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entryCount := len(s.entries) + len(s.changes)
	mapSize := needlemap.GetSize(entryCount)
	return s.unpublishedCount > 0 &&
		(mapSize <= maxCheapMapSize || s.unpublishedBytes >= minBytesPerMapByte*mapSize || s.unpublishedCount*maxUnpublishedShare >= entryCount)
}
