package blobapi

import (
	"cmp"
	"net/http"
	"net/url"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

// Upload is a request to save a file. It is valid until Backend.SaveFile returns.
type Upload struct {
	// Class has the parameters of the URL. With an id, they must repeat those of its assign.
	Class   httpapi.ClassParameters
	Request *http.Request
	ID      fileid.ID
	// Token is the request's token, which is not verified yet.
	Token string
	// FileDeadline, unless zero, makes OpenContent return ErrFileDeadline in place of a later read before the file of a form.
	FileDeadline time.Time
	// MaxFileSize, unless 0, replaces that of the handler.
	MaxFileSize int64

	handler  *Handler
	writer   http.ResponseWriter
	pathName string
	query    url.Values
	content  Content
	// formPrefix is what OpenContent has read before ErrFileDeadline.
	formPrefix []byte
}

type uploadReply struct {
	Name        string `json:"name"`
	Size        int64  `json:"size"`
	ETag        string `json:"eTag"`
	ContentType string `json:"mime,omitempty"`
	FileID      string `json:"fid"`
}

func (h *Handler) serveUpload(w http.ResponseWriter, r fileRequest) (int64, error) {
	if err := checkWholeUpload(r.Header, r.query); err != nil {
		return 0, err
	}
	upload := &Upload{Request: r.Request, ID: r.id, Class: r.class, Token: auth.GetToken(r.Request), handler: h, writer: w, pathName: r.pathName, query: r.query}
	defer upload.content.memory.release()
	info, err := h.Backend.SaveFile(r.Context(), upload)
	if err != nil {
		return 0, err
	}
	id, etag := info.ID.String(), formatETag(info.Checksum)
	w.Header()["Etag"], w.Header()["Last-Modified"] = []string{etag}, []string{formatTime(info.ModifiedAt)}
	httpapi.WriteJSON(w, r.Request, http.StatusCreated, &uploadReply{
		Name: cmp.Or(info.Name, id), Size: info.Size, ETag: etag[1 : len(etag)-1], ContentType: info.ContentType, FileID: id,
	})
	return info.Size, nil
}
