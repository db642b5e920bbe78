package simulation

import (
	"bytes"
	"context"
	"net/http"

	"github.com/mosaic-lens/smalti/client"
)

var _ = register(&operations, operation{name: "upload with the Go client", weight: 2, run: func(s *simulation) bool {
	return s.uploadNewFile().isSuccess()
}})

func (s *simulation) uploadNewFile() *answer {
	a := newAnswer(uploadRequest, goClientRoute, nil)
	a.content = s.newContent()
	a.content.openUploadCount++
	var info client.FileInfo
	store := s.drawUploader()
	s.callGoClient(a, http.StatusCreated, func(ctx context.Context) (err error) {
		info, err = store.Upload(ctx, bytes.NewReader(a.content.getBytes()), client.Attributes{})
		return err
	})
	if a.isSuccess() {
		a.file = s.addFile(info.ID)
		a.file.contents = []*content{a.content}
	}
	return s.recordAnswer(a)
}
