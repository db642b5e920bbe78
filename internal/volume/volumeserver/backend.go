package volumeserver

import (
	"context"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/upload"
)

func convertInfo(info *storage.FileInfo) blobapi.FileInfo {
	return blobapi.FileInfo{Attributes: blobapi.Attributes(info.Attributes), Size: info.Size, Checksum: info.Checksum}
}

// AuthorizeDelete implements blobapi.Backend.
func (s *Server) AuthorizeDelete(r *http.Request, id fileid.ID) (context.Context, error) {
	identity, err := s.auth.IdentifyDeleter(auth.GetToken(r), id)
	if err != nil {
		return nil, err
	}
	identity.Address = r.RemoteAddr
	return s.authorizeCallers(r.Context(), id, "", auth.Callers{identity.Caller})
}

// maxArchiveFileSize exceeds every file of the name index's archive.
const maxArchiveFileSize = 32 << 20

func (s *Server) getMaxFileSize(local *replica.Replica) int64 {
	if local.IsArchive() {
		return max(s.config.MaxFileSize, maxArchiveFileSize)
	}
	return s.config.MaxFileSize
}

// SaveFile implements blobapi.Backend.
func (s *Server) SaveFile(ctx context.Context, request *blobapi.Upload) (info blobapi.FileInfo, err error) {
	local, err := s.admitUpload(ctx, request.ID, request.Token)
	if err != nil {
		return info, err
	}
	if err := request.Class.CheckAssigned(local.Volume().Class); err != nil {
		return info, err
	}
	share := bufferpool.ShareRequest
	if request.Request.ContentLength > protocol.MaxInlineSize {
		share = bufferpool.ShareStream
	}
	if err := s.uploadBuffers.Reserve(upload.RequestOverhead, share); err != nil {
		return info, err
	}
	defer s.uploadBuffers.Unreserve(upload.RequestOverhead)
	local.BeginUpload()
	defer local.EndUpload()
	s.session.BeginUpload(request.ID.Volume)
	defer s.session.EndUpload(request.ID.Volume)

	request.MaxFileSize = s.getMaxFileSize(local)
	content, err := request.OpenContent()
	if err == nil {
		err = s.selectModifiedTime(ctx, &content.Attributes, content.StatedTime, protocol.ParseFirstAttempt(request.Request.Header.Get(protocol.FirstAttemptHeader)))
	}
	if err != nil {
		return info, err
	}
	saved, err := s.replicator.Upload(ctx, makeTarget(local, request.ID, content.Attributes), content, content.SizeHint)
	info = convertInfo(&saved)
	info.ID = signSeparately(local, request.ID)
	return info, s.confirmDeleted(ctx, request.ID.Volume, err)
}
