package blobapi

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/httpapi"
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

// ServeSubmit replies to /submit, unless it returns an error. It does not use h.Backend.
func (h *Handler) ServeSubmit(w http.ResponseWriter, r *http.Request, submitter Submitter) error {
	if !httpapi.RequireMethod(w, r, http.MethodPost) {
		return nil
	}
	query, err := httpapi.ParseQuery(r)
	if err != nil {
		return err
	}
	upload, startTime := &Upload{Request: r, handler: h, writer: w, query: query}, time.Now()
	defer upload.content.memory.release()
	info, publicAddress, err := submitter.SubmitFile(r.Context(), upload)
	h.Metrics.submits.Observe(startTime, info.Size, err)
	if err != nil {
		return err
	}
	id := info.ID.String()
	httpapi.WriteJSON(w, r, http.StatusCreated, &submitReply{
		ETag: strings.Trim(formatETag(info.Checksum), `"`), FileID: id, FileName: cmp.Or(info.Name, id), FileURL: publicAddress + "/" + id, Size: info.Size,
	})
	return nil
}
