package indexnode

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// auditFiles compares the rows with the cluster's live files, while both change.
//
// A file is claimed before it is saved, and deleted before its row is removed. So one without an owner
// is an orphan if it is live both before and after the scan. Garbage is final, so one that is not
// live is lost if it is required both before and after the listing.
func (r *replica) auditFiles(ctx context.Context, request *indexrpc.AuditRequest) (*indexrpc.AuditResponse, error) {
	files := r.node.config.Files
	if files == nil || !r.auditMutex.TryLock() {
		return nil, rpc.Errorf(rpc.Unavailable, "this index node is running another audit")
	}
	defer r.auditMutex.Unlock()
	liveBefore, liveAfter := names.FileSet{}, names.FileSet{}
	if _, err := files.VisitFiles(ctx, liveBefore.AddFile); err != nil {
		return nil, err
	}
	report, err := r.scanRows(ctx, nil)
	if err != nil {
		return nil, err
	}
	var orphans []fileid.ID
	response := &indexrpc.AuditResponse{RowCount: report.RowCount, GarbageFileCount: report.GarbageFileCount, OwnedFileCount: report.OwnedFiles.CountFiles()}
	response.IsListingComplete, err = files.VisitFiles(ctx, func(id fileid.ID) {
		if liveAfter.AddFile(id); liveBefore.HasFile(id) && !report.OwnedFiles.HasFile(id) {
			if response.OrphanCount++; response.OrphanCount <= request.DeletedOrphanCount {
				orphans = append(orphans, id)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if missing := report.RequiredFiles.Subtract(liveAfter); missing.CountFiles() > 0 {
		if report, err = r.scanRows(ctx, missing); err != nil {
			return nil, err
		}
		response.LostFileCount, response.DamagedObjects = report.LostFileCount, report.DamagedObjects
	}
	if request.DeletedOrphanCount == 0 {
		return response, nil
	}
	if request.DeletedOrphanCount != response.OrphanCount {
		return nil, rpc.Errorf(rpc.Conflict, "the audit found %d orphaned files, expected %d; nothing was deleted", response.OrphanCount, request.DeletedOrphanCount)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletes)
	for _, id := range orphans {
		group.Go(func() error { return files.DeleteFile(ctx, id) })
	}
	response.OrphanCount = 0
	return response, group.Wait()
}

func (r *replica) scanRows(ctx context.Context, missingFiles names.FileSet) (names.AuditReport, error) {
	if err := r.waitForWrites(ctx, nil); err != nil {
		return names.AuditReport{}, err
	}
	return pebblestore.Read(r.store, func(reader names.Reader) (names.AuditReport, error) {
		return names.AuditWithMissingFiles(reader, missingFiles, ctx.Err)
	})
}
