package indexnode

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// auditFiles compares the rows with the cluster's live files, while both change.
//
// A file is claimed before it is saved, and deleted before its row is removed. So one without an owner
// is an orphan if it is live both before and after the scan. Garbage is final, so one that is not
// readable is lost if it is required both before and after the listing.
func (r *replica) auditFiles(ctx context.Context, request *indexrpc.AuditRequest) (*indexrpc.AuditResponse, error) {
	files := r.node.config.Files
	if files == nil || !r.auditMutex.TryLock() {
		return nil, rpc.Errorf(rpc.Unavailable, "this index node is running another audit")
	}
	defer r.auditMutex.Unlock()
	liveBefore, readable, unreadable := names.FileSet{}, names.FileSet{}, names.FileSet{}
	wasComplete, err := files.VisitFiles(ctx, liveBefore.AddFile)
	if err != nil {
		return nil, err
	}
	report, err := r.scanRows(ctx, nil)
	if err != nil {
		return nil, err
	}
	isLossFinal, err := files.VisitUnreadableFiles(ctx, unreadable.AddFile)
	if err != nil {
		return nil, err
	}
	orphans := orphanSet{keepsIDs: request.OrphanConfirmation != ""}
	isComplete, err := files.VisitFiles(ctx, func(id fileid.ID) {
		if !unreadable.HasFile(id) {
			readable.AddFile(id)
		}
		if liveBefore.HasFile(id) && !report.OwnedFiles.HasFile(id) {
			orphans.addFile(id)
		}
	})
	if err != nil {
		return nil, err
	}
	response := &indexrpc.AuditResponse{
		RowCount: report.RowCount, GarbageFileCount: report.GarbageFileCount, OwnedFileCount: report.OwnedFiles.CountFiles(),
		OrphanCount: orphans.count, IsListingComplete: wasComplete && isComplete && isLossFinal,
	}
	if missing := report.RequiredFiles.Subtract(readable); missing.CountFiles() > 0 {
		if report, err = r.scanRows(ctx, missing); err != nil {
			return nil, err
		}
		response.LostFileCount, response.DamagedObjects = report.LostFileCount, report.DamagedObjects
	}
	if orphans.count > 0 && response.IsListingComplete {
		response.OrphanConfirmation = orphans.formatConfirmation()
	}
	switch {
	case request.OrphanConfirmation == "":
		return response, nil
	case !response.IsListingComplete:
		return nil, rpc.Errorf(rpc.Conflict, `absent volume disks may have a restore point that owns the files; nothing was deleted, see "smalti status"`)
	case request.OrphanConfirmation != response.OrphanConfirmation:
		return nil, rpc.Errorf(rpc.Conflict, "the confirmation %q is not that of the present %d orphaned files; nothing was deleted, run the audit without it",
			request.OrphanConfirmation, orphans.count)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletes)
	for _, id := range orphans.ids {
		group.Go(func() error { return files.DeleteFile(ctx, id) })
	}
	response.OrphanCount, response.OrphanConfirmation = 0, ""
	return response, group.Wait()
}

// orphanSet identifies a set of files, whatever their order.
type orphanSet struct {
	count, hashSum uint64
	keepsIDs       bool
	ids            []fileid.ID
}

func (s *orphanSet) addFile(id fileid.ID) {
	s.count++
	s.hashSum += xxh3.Hash(schema.EncodeFileID(id))
	if s.keepsIDs {
		s.ids = append(s.ids, id)
	}
}

func (s *orphanSet) formatConfirmation() string { return fmt.Sprintf("%d-%016x", s.count, s.hashSum) }

func (r *replica) scanRows(ctx context.Context, missingFiles names.FileSet) (names.AuditReport, error) {
	if err := r.waitForWrites(ctx, nil); err != nil {
		return names.AuditReport{}, err
	}
	return pebblestore.Read(r.store, func(reader names.Reader) (names.AuditReport, error) {
		if state, err := names.ReadState(reader); err != nil {
			return names.AuditReport{}, err
		} else if state.IsLoading {
			return names.AuditReport{}, rpc.Errorf(rpc.Conflict, "the restore of a backup has not loaded all names yet")
		}
		return names.AuditWithMissingFiles(reader, missingFiles, ctx.Err)
	})
}
