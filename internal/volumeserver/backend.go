package volumeserver

import (
	"context"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/blobapi"
	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replication"
	"github.com/mosaic-lens/smalti/internal/storage"
)

func convertInfo(info *storage.FileInfo) blobapi.FileInfo {
	return blobapi.FileInfo{Attributes: blobapi.Attributes(info.Attributes), Size: info.Size, Checksum: info.Checksum}
}

// AuthorizeDelete implements blobapi.Backend.
func (s *Server) AuthorizeDelete(r *http.Request, id fileid.ID) error {
	return s.auth.VerifyDeleteToken(auth.GetToken(r), id)
}

// SaveFile implements blobapi.Backend.
func (s *Server) SaveFile(ctx context.Context, upload *blobapi.Upload) (info blobapi.FileInfo, err error) {
	local, err := s.admitUpload(ctx, upload.ID, upload.Token)
	if err != nil {
		return info, err
	}
	share := bufferpool.ShareRequest
	if upload.Request.ContentLength > protocol.MaxInlineSize {
		share = bufferpool.ShareStream
	}
	if err := s.uploadBuffers.Reserve(replication.RequestOverhead, share); err != nil {
		return info, err
	}
	defer s.uploadBuffers.Unreserve(replication.RequestOverhead)
	local.BeginUpload()
	defer local.EndUpload()
	s.session.BeginUpload(upload.ID.Volume)
	defer s.session.EndUpload(upload.ID.Volume)

	content, err := upload.OpenContent()
	if err != nil {
		return info, err
	}
	saved, err := s.replicator.Upload(ctx, makeTarget(local, upload.ID, content.Attributes), content, content.SizeHint)
	info = convertInfo(&saved)
	info.ID = signSeparately(local, upload.ID)
	return info, s.confirmDeleted(ctx, upload.ID.Volume, err)
}
