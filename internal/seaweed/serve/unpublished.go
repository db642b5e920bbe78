package serve

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// Only its importer knows the id of a file that no map names, so any recorded delete, or tombstone after the cutover, may be for its id.

// checkedFiles identifies a state in which the map names every live file. Within a log, the committed files of a part only grow.
type checkedFiles struct {
	recoveryCount, mapVersion uint64
	partCount, committedCount int
}

// deleteUnpublishedFiles returns nil once each file of response that its map lacks has a tombstone.
func (s *Service) deleteUnpublishedFiles(ctx context.Context, response *protocol.LookupImportResponse) error {
	state := response.State
	target := checkedFiles{recoveryCount: state.Revision / protocol.EpochsPerRecovery, mapVersion: state.MapVersion, partCount: len(response.Parts)}
	for _, part := range response.Parts {
		target.committedCount += bitmap.Bitmap(part.Committed).Count()
	}
	if checked, _ := s.checkedFiles.Load(state.Source); checked == target {
		return nil
	}
	volume := newMappedVolume(s.files, response)
	files, err := volume.listUnpublishedFiles(ctx, response.Parts)
	if err != nil {
		return err
	}
	if len(files) > 0 {
		if err := s.checkUnpublishable(ctx, state); err != nil {
			return fmt.Errorf("%d files are in no map, and may be deleted ones: %w", len(files), err)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeleteCount)
	for _, file := range files {
		group.Go(func() error {
			_, err := volume.deleteFile(ctx, file)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.checkedFiles.Store(state.Source, target)
	return nil
}

// checkUnpublishable returns nil if no later map, and no map that a rebuild can find, names a file that was committed
// before the call and that the map of observed lacks. It ends an abandoned lease.
func (s *Service) checkUnpublishable(ctx context.Context, observed *protocol.ImportState) error {
	errPassIsRunning := errors.New("a pass of the import has not finished")
	if observed.Session != 0 && !s.leases.IsAbandoned(observed) {
		return errPassIsRunning
	} else if observed.Session != 0 {
		release := &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_CLOSE, Source: observed.Source, Session: observed.Session}
		if err := s.changeImport(ctx, release); err != nil {
			return err
		}
	}
	// The bitmaps of a lookup are newer than its state, so only a second one shows that their importer has ended.
	response, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{Source: observed.Source, PersistsMap: true, ReadsArchives: true})
	switch state := response.GetState(); {
	case err != nil:
		return err
	case state.GetSession() != 0 || state.GetMapVersion() != observed.MapVersion || state.GetMapFile() != observed.MapFile:
		return errPassIsRunning
	case response.Settings.GetIsSuspended():
		return fmt.Errorf("the import %w", importphase.ErrSuspended)
	case observed.MapFile == 0 && observed.MapVersion > 0:
		// They may be the last copies of files that were served.
		return errors.New("the map was lost; salvage the files that you need, and import the volume again")
	case !response.IsMapPersisted:
		return errors.New("a metadata node runs release 0.4.0")
	}
	return importphase.Classify(observed.Source, response).CheckResumed()
}

// listUnpublishedFiles returns the live files of parts that are neither the map nor in it.
func (v *mappedVolume) listUnpublishedFiles(ctx context.Context, parts []*protocol.ImportPart) (files []uint64, _ error) {
	published := map[uint32]*bitmap.Bitmap{}
	for _, part := range parts {
		published[part.Volume] = new(bitmap.Bitmap)
	}
	err := v.visitPublishedFiles(ctx, func(file uint64) {
		if part, key := protocol.UnpackFile(file); published[part] != nil {
			published[part].Add(key)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("read the map: %w", err)
	}
	for _, part := range parts {
		for key := range bitmap.Bitmap(part.Committed).Subtract(part.Deleted).Subtract(*published[part.Volume]).Keys() {
			files = append(files, protocol.PackFile(part.Volume, key))
		}
	}
	return files, nil
}

func (v *mappedVolume) visitPublishedFiles(ctx context.Context, visit func(file uint64)) error {
	if v.state.MapFile == 0 {
		return nil
	}
	barrier, err := v.files.WaitForBarrier(ctx)
	if err != nil {
		return err
	}
	mapFile, err := v.openInternally(ctx, barrier, v.state.MapFile)
	if err != nil {
		return err
	}
	defer mapFile.Close()
	visit(v.state.MapFile)
	read := func(offset, length int64) ([]byte, error) {
		return blobapi.ReadContiguous(ctx, mapFile, offset, length)
	}
	return needlemap.VisitEntries(read, mapFile.GetInfo().Size, func(entry needlemap.Entry) {
		for _, file := range entry.ListFiles() {
			visit(file)
		}
	})
}
