package blobapi

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Submitter saves the file of a /submit request.
type Submitter interface {
	// SubmitFile is Backend.SaveFile for an upload without an id and an upload token.
	// publicAddress is a server from which the file can be read.
	SubmitFile(ctx context.Context, upload *Upload) (info FileInfo, publicAddress string, err error)
}

type submitReply struct {
	ETag     string `json:"eTag"`
	FileID   string `json:"fid"`
	FileName string `json:"fileName"`
	FileURL  string `json:"fileUrl"`
	Size     int64  `json:"size"`
}

// ServeSubmit replies to /submit, unless it returns an error. It uses neither h.Backend nor h.Metrics.
func (h *Handler) ServeSubmit(w http.ResponseWriter, r *http.Request, submitter Submitter) (byteCount int64, err error) {
	if !httpapi.RequireMethod(w, r, http.MethodPost) {
		return 0, nil
	}
	query, class, err := httpapi.ParseUploadQuery(r)
	if err != nil {
		return 0, err
	}
	if query.Get("contentType") != "" {
		return 0, rpc.Errorf(rpc.InvalidArgument, "parameter \"contentType\" is not supported: it restricts the token of /dir/assign; send the type as Content-Type")
	}
	if err := checkWholeUpload(r.Header, query); err != nil {
		return 0, err
	}
	upload := &Upload{Request: r, Class: class, handler: h, writer: w, query: query}
	defer upload.content.memory.release()
	info, publicAddress, err := submitter.SubmitFile(r.Context(), upload)
	if err != nil {
		return 0, err
	}
	id := info.ID.String()
	httpapi.WriteJSON(w, r, http.StatusCreated, &submitReply{
		ETag: strings.Trim(formatETag(info.Checksum), `"`), FileID: id, FileName: cmp.Or(info.Name, id), FileURL: publicAddress + "/" + id, Size: info.Size,
	})
	return info.Size, nil
}
