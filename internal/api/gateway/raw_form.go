package gateway

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// rawForm is a multipart body that the replica parses.
type rawForm struct {
	stream
	contentType, contentMD5 string
}

func (f rawForm) RawFormType() string       { return f.contentType }
func (f rawForm) GetFormContentMD5() string { return f.contentMD5 }
func (f rawForm) GetFormPathName() string   { return f.content.Attributes.Name }

// forwardRawForm opens the replica's request at once, because a token that cannot be renewed may end before the form's file starts.
func (s *Server) forwardRawForm(ctx context.Context, upload *blobapi.Upload, token uploadToken) (info blobapi.FileInfo, err error) {
	if err := s.uploader.buffers.Reserve(requestMemory+streamMemory, bufferpool.ShareStream); err != nil {
		return info, err
	}
	defer s.uploader.buffers.Unreserve(requestMemory + streamMemory)
	content, err := upload.OpenRawForm()
	if err != nil {
		return info, err
	}
	attributes := client.Attributes{Name: upload.ID.String()} // The client replaces it with the name in the reply.
	if content.StatedTime > 0 {
		attributes.Timestamp = time.Unix(content.StatedTime, 0)
	}
	form := rawForm{stream{content, content}, upload.Request.Header.Get("Content-Type"), upload.Request.Header.Get("Content-MD5")}
	saved, err := s.client.Put(ctx, client.Assignment{ID: upload.ID.String(), Token: token.text}, form, attributes)
	if err != nil {
		return info, err
	}
	info = convertInfo(&saved)
	info.ID, err = fileid.Parse(saved.ID)
	return info, err
}
