package volumeserver

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/upload"
)

// This file has the rules that the HTTP and RPC forms of the API share.

func newNotIssuedError(code rpc.Code, id fileid.ID) error {
	if id.IsNeedle {
		return rpc.Errorf(rpc.InvalidArgument, "%w", id.NewNeedleError())
	}
	return rpc.Errorf(code, "file id %v was never assigned: its signature is invalid", id)
}

func (s *Server) resolveForWrite(ctx context.Context, id fileid.ID) (*replica.Replica, error) {
	local, err := s.manager.Resolve(ctx, id.Volume)
	if err == nil && !local.IsIssued(id) {
		return nil, newNotIssuedError(rpc.InvalidArgument, id)
	}
	return local, err
}

// admitUpload checks all that does not depend on the content. It does not block if the manager has the volume.
func (s *Server) admitUpload(ctx context.Context, id fileid.ID, token string) (*replica.Replica, error) {
	token, isRestore := strings.CutPrefix(token, protocol.RestoreTokenPrefix)
	if err := s.auth.VerifyUploadToken(token, id.Volume, id.BaseKey); err != nil {
		return nil, err
	}
	local, err := s.resolveForWrite(ctx, id)
	if errors.Is(err, replica.ErrDropped) {
		// A drop keeps no tombstones, so the id is not known to be deleted.
		return nil, rpc.Errorf(rpc.Sealed, "%v: %s", err, rpc.SealedMarker)
	}
	if err == nil && !isRestore && local.AdmitsOnlyRestore() {
		return nil, rpc.Errorf(rpc.Unavailable, "volume %d: %s", id.Volume, protocol.RestoreMarker)
	}
	return local, err
}

// confirmDeleted replaces the Gone of an upload whose volume was dropped before this server learned of it.
// The metadata nodes report every id of such a volume as deleted.
func (s *Server) confirmDeleted(ctx context.Context, volume uint32, uploadErr error) error {
	if rpc.CodeOf(uploadErr) != rpc.Gone {
		return uploadErr
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	response, err := s.session.LookupVolume(ctx, volume)
	switch {
	case err != nil:
		return err
	case response.Dropped:
		return rpc.Errorf(rpc.Sealed, "volume %d was dropped: %s", volume, rpc.SealedMarker)
	}
	return uploadErr
}

// makeTarget takes normalized attributes.
func makeTarget(local *replica.Replica, id fileid.ID, attributes blobapi.Attributes) upload.Target {
	return upload.Target{Replica: local, Key: id.Key(), Attributes: storage.Attributes(attributes)}
}

// signSeparately returns the id of the same file that gives access to no other file of its batch.
func signSeparately(local *replica.Replica, id fileid.ID) fileid.ID {
	if id.BatchCount == 1 {
		return id
	}
	return fileid.NewSigner(id.Volume, local.Volume().Secret).Sign(id.Key(), 1)
}

// DeleteFile implements blobapi.Backend.
func (s *Server) DeleteFile(ctx context.Context, id fileid.ID) (size int64, err error) {
	return s.deleteMatchingFile(ctx, id, nil)
}

// deleteMatchingFile applies protocol.FileID.ExpectedContent. A nil expected matches any content.
func (s *Server) deleteMatchingFile(ctx context.Context, id fileid.ID, expected *protocol.ContentSummary) (size int64, err error) {
	release, err := s.deleteLimiter.Admit(ctx)
	if err != nil {
		return 0, err
	}
	defer func() { release(err) }()
	// A refusal ends within a heartbeat or two: the replica set settles, or this server learns that its replica is gone.
	for deadline := time.Now().Add(timeouts.Request); ; {
		size, err = s.deleteOnce(ctx, id, expected)
		if !errors.Is(err, metaclient.ErrCoordinatorRefused) || time.Until(deadline) < 2*deleteRetryDelay || !async.Sleep(ctx, deleteRetryDelay) {
			return size, err
		}
	}
}

const deleteRetryDelay = 50 * time.Millisecond

func (s *Server) deleteOnce(ctx context.Context, id fileid.ID, expected *protocol.ContentSummary) (size int64, err error) {
	local, err := s.resolveForWrite(ctx, id)
	if errors.Is(err, replica.ErrDropped) {
		return 0, nil
	}
	isImported := errors.Is(err, replica.ErrReserved) && expected == nil // Nobody abandons an imported id.
	if err == nil && expected != nil {
		err = s.checkSavedContent(ctx, local, id, expected)
	}
	if err == nil || isImported {
		err = s.recordDelete(ctx, id, local)
	}
	if err != nil {
		return 0, err
	} else if isImported {
		return s.imported.Delete(ctx, id.Needle())
	}
	return s.deletes.Delete(ctx, local, id.Key())
}
