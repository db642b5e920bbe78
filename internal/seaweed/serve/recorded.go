package serve

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// appliedDeletes identifies the recorded deletes whose files in one map have tombstones. Within a log, lists only grow or become archives.
type appliedDeletes struct {
	recoveryCount, mapVersion uint64
	archiveCount              uint32
	keyCount                  int
}

// DeleteRecordedFiles returns nil once each file of source has a tombstone if its delete was recorded before the call.
// Nothing serves such a file, but only a tombstone makes its bytes garbage. That includes the unpublished overwrite of a deleted file.
func (s *Service) DeleteRecordedFiles(ctx context.Context, source uint32) error {
	response, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{Source: source, IncludesBitmaps: true, ReadsArchives: true})
	if err != nil {
		return err
	}
	if state := response.GetState(); len(state.GetDeletedKeys()) > 0 || state.GetArchiveCount() > 0 {
		if err := s.deleteRecordedMappedFiles(ctx, response); err != nil {
			return err
		}
	} else if !state.GetIsSwitched() {
		return nil // Before the cutover, every delete is recorded.
	}
	return s.deleteUnpublishedFiles(ctx, response)
}

// deleteRecordedMappedFiles is DeleteRecordedFiles for the files in the map of response.
func (s *Service) deleteRecordedMappedFiles(ctx context.Context, response *protocol.LookupImportResponse) error {
	state, source := response.State, response.State.Source
	if state.MapFile == 0 {
		return nil
	}
	target := appliedDeletes{state.Revision / protocol.EpochsPerRecovery, state.MapVersion, state.ArchiveCount, len(state.DeletedKeys)}
	applied := appliedDeletes{recoveryCount: target.recoveryCount, mapVersion: target.mapVersion}
	if value, _ := s.appliedDeletes.Load(source); value != nil {
		if known := value.(appliedDeletes); known.recoveryCount == target.recoveryCount && known.mapVersion == target.mapVersion {
			applied = known
		}
	}
	if applied == target {
		return nil
	}
	volume := newMappedVolume(s.files, response)
	for index := applied.archiveCount; index < state.ArchiveCount; index++ {
		archived, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{Source: source, ArchiveIndex: new(index), ReadsArchives: true})
		if err == nil {
			err = volume.deleteListedFiles(ctx, archived.Archive, response.Parts)
		}
		if err != nil {
			return fmt.Errorf("archive %d: %w", index, err)
		}
		s.appliedDeletes.Store(source, appliedDeletes{target.recoveryCount, target.mapVersion, index + 1, 0})
	}
	if err := volume.deleteListedFiles(ctx, state, response.Parts); err != nil {
		return err
	}
	s.appliedDeletes.Store(source, target)
	return nil
}

// deleteListedFiles deletes the files of the recorded deletes in list, apart from those that have a tombstone in parts.
// It keeps their chunk lists, which a repeated delete needs.
func (v *mappedVolume) deleteListedFiles(ctx context.Context, list *protocol.ImportState, parts []*protocol.ImportPart) error {
	if len(list.GetDeletedKeys()) == 0 {
		return nil
	}
	barrier, err := v.files.WaitForBarrier(ctx)
	if err != nil {
		return err
	}
	for index, key := range list.DeletedKeys {
		entry, err := v.find(ctx, barrier, key)
		if errors.Is(err, errNotInMap) || err == nil && entry.Cookie != list.DeletedCookies[index] {
			continue
		} else if err != nil {
			return err
		}
		for _, file := range []uint64{entry.Superseded, entry.File} {
			if hasTombstone(parts, file) {
				continue
			}
			if _, err := v.deleteFile(ctx, file); err != nil {
				return err
			}
		}
	}
	return nil
}

func hasTombstone(parts []*protocol.ImportPart, file uint64) bool {
	volume, key := protocol.UnpackFile(file)
	return slices.ContainsFunc(parts, func(part *protocol.ImportPart) bool {
		return part.Volume == volume && bitmap.Bitmap(part.Deleted).Contains(key)
	})
}
