// Package clusterfiles gives the name index the files of its reserved collections.
package clusterfiles

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	maxConcurrentStats = 32
	// statTimeout bounds the wait for one file of the archive.
	statTimeout = 3 * time.Second
)

// visitPages calls visit with each page of a listing, until that returns false.
func visitPages(ctx context.Context, cluster *client.Client, request *protocol.ListFilesRequest, visit func(*protocol.ListFilesResponse) bool) error {
	for {
		var page *protocol.ListFilesResponse
		err := cluster.RetryCall(ctx, func() (err error) {
			page, err = protocol.ListFiles.CallAny(ctx, cluster.MetadataNodes(), request)
			return err
		})
		if err != nil || !visit(page) || page.NextStart == 0 {
			return err
		}
		request.Start = page.NextStart
	}
}

func visitIDs(page *protocol.ListFilesResponse, visit func(fileid.ID)) {
	for _, files := range page.Volumes {
		for index, key := range files.Keys {
			visit(fileid.ID{Volume: files.Volume, BaseKey: key, BatchCount: 1, MAC: files.Macs[index]})
		}
	}
}

func isPageComplete(page *protocol.ListFilesResponse) bool {
	return !page.MayLackVolumes && len(page.UncertainVolumes) == 0
}

// visitCollection calls visit with each live file. isComplete is false if absent disks may have more, which can be so forever.
func visitCollection(ctx context.Context, cluster *client.Client, collection string, visit func(fileid.ID)) (isComplete bool, _ error) {
	isComplete = true
	err := visitPages(ctx, cluster, &protocol.ListFilesRequest{Collection: &collection}, func(page *protocol.ListFilesResponse) bool {
		isComplete = isComplete && isPageComplete(page)
		visitIDs(page, visit)
		return true
	})
	return isComplete && err == nil, err
}

// Content implements indexnode.Files.
type Content struct{ Cluster *client.Client }

// VisitFiles calls visit with each live file of an object or a part. It fails during the restore of a backup, which saves files ahead of their names.
func (c Content) VisitFiles(ctx context.Context, visit func(fileid.ID)) (isComplete bool, _ error) {
	isComplete = true
	for _, collection := range []string{protocol.ObjectCollection, protocol.UploadCollection} {
		var isRestoring bool
		err := visitPages(ctx, c.Cluster, &protocol.ListFilesRequest{Collection: &collection}, func(page *protocol.ListFilesResponse) bool {
			isComplete, isRestoring = isComplete && isPageComplete(page), page.IsRestoring
			visitIDs(page, visit)
			return !isRestoring
		})
		if isRestoring {
			return false, rpc.Errorf(rpc.Conflict, "the restore of a backup has not finished")
		} else if err != nil {
			return false, err
		}
	}
	return isComplete, nil
}

// CheckArchiveConfirmed fails while the metadata may itself be a copy that lacks the newest files of the archive.
func (c Content) CheckArchiveConfirmed(ctx context.Context) error {
	var awaitsConfirmation bool
	err := visitPages(ctx, c.Cluster, &protocol.ListFilesRequest{Collection: new(protocol.IndexCollection)}, func(page *protocol.ListFilesResponse) bool {
		awaitsConfirmation = page.AwaitsConfirmation
		return !awaitsConfirmation
	})
	if awaitsConfirmation {
		return rpc.Errorf(rpc.Unavailable, `the volume servers have yet to confirm the metadata's list of the archive; see "smalti status"`)
	}
	return err
}

// CheckUnused fails if the cluster has a file of an object, unless the restore of a backup has saved that ahead of its name.
func (c Content) CheckUnused(ctx context.Context) error {
	var hasFiles bool
	err := visitPages(ctx, c.Cluster, &protocol.ListFilesRequest{Collection: new(protocol.ObjectCollection)}, func(page *protocol.ListFilesResponse) bool {
		hasFiles = len(page.Volumes) > 0 && !page.IsRestoring
		return len(page.Volumes) == 0
	})
	if hasFiles {
		return errors.New(`the index is empty, but the cluster has files of S3 objects; restore the index (docs/name-index.md#restore-the-index), ` +
			`or give up their names with "smalti bootstrap --start-empty --accept-loss"`)
	}
	return err
}

// DeleteFile tries each collection, since a row has only the id. The copy that finishes a resumable upload is in a user's collection.
func (c Content) DeleteFile(ctx context.Context, id fileid.ID) (err error) {
	for _, collection := range []string{protocol.ObjectCollection, protocol.UploadCollection, ""} {
		if err = c.Cluster.WithCollection(collection).Delete(ctx, id.String()); !errors.Is(err, client.ErrUnauthorized) {
			break
		}
	}
	if errors.Is(err, client.ErrNotFound) { // Its volume is unknown, and a declaration of loss has made that final.
		return nil
	}
	return err
}

// IsArchiveComplete reports whether no absent disk can have further files of the archive.
func IsArchiveComplete(ctx context.Context, cluster *client.Client) (bool, error) {
	return visitCollection(ctx, cluster, protocol.IndexCollection, func(fileid.ID) {})
}
