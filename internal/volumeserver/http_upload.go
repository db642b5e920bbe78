package volumeserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replication"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// firstBufferSize is all that an uploader holds until it has sent that much.
const firstBufferSize = 16 << 10

type uploadReply struct {
	Name        string `json:"name"`
	Size        int64  `json:"size"`
	ETag        string `json:"eTag"`
	ContentType string `json:"mime,omitempty"`
}

func (s *Server) serveUpload(w http.ResponseWriter, r *fileRequest) (int64, error) {
	var token string
	if s.auth.Enabled() {
		token = auth.GetToken(r.Request)
	}
	local, err := s.admitUpload(r.Context(), r.id, token)
	if err != nil {
		return 0, err
	}
	if err := s.buffers.Reserve(replication.RequestOverhead, bufferpool.ShareRequest); err != nil {
		return 0, err
	}
	defer s.buffers.Unreserve(replication.RequestOverhead)
	local.BeginUpload()
	defer local.EndUpload()

	content, err := s.openContent(w, r)
	if err != nil {
		return 0, err
	}
	target, err := makeTarget(local, r.id, content.name, content.contentType)
	if err != nil {
		return 0, err
	}
	info, err := s.saveContent(r, target, content)
	if err != nil {
		return 0, err
	}
	etag := formatETag(info.Checksum)
	w.Header()["Etag"], w.Header()["Last-Modified"] = []string{etag}, []string{formatTime(info.ModifiedAt)}
	reply := uploadReply{Name: info.Name, Size: info.Size, ETag: etag[1 : len(etag)-1], ContentType: info.ContentType}
	if reply.Name == "" {
		reply.Name = r.id.String()
	}
	httpapi.WriteJSON(w, r.Request, http.StatusCreated, reply)
	return info.Size, nil
}

// saveContent replicates small content in one frame, and streams the rest.
func (s *Server) saveContent(r *fileRequest, target replication.Target, content *contentReader) (storage.FileInfo, error) {
	if content.knownSize > protocol.MaxInlineSize {
		return s.replicator.Upload(r.Context(), target, content)
	}
	buffer, isComplete, err := s.bufferContent(content, r.ContentLength)
	if err != nil || !isComplete {
		defer buffer.Release()
		if err != nil {
			return storage.FileInfo{}, err
		}
		return s.replicator.Upload(r.Context(), target, io.MultiReader(bytes.NewReader(buffer.Bytes), content))
	}

	return async.Await(context.Background(), func(done func(storage.FileInfo, error)) {
		s.replicator.StartUpload(target, buffer.Bytes, buffer.Release, done)
	})
}

// bufferContent reads the content, or more than MaxInlineSize bytes of it. It
// returns a buffer even with an error. sizeHint is negative if there is none.
func (s *Server) bufferContent(content io.Reader, sizeHint int64) (buffer *bufferpool.Buffer, isComplete bool, err error) {
	// Each size has one more byte than the content that it is for, in order to see the end.
	const largestSize = protocol.MaxInlineSize + 1
	nextSize := largestSize
	if sizeHint >= 0 && sizeHint < largestSize {
		nextSize = int(sizeHint) + 1
	}
	buffer = s.buffers.Get(min(nextSize, firstBufferSize+1))
	for length := 0; ; {
		count, err := replication.ReadUntilFull(content, buffer.Bytes[length:])
		length += count
		if err != nil || length == largestSize {
			if buffer.Bytes = buffer.Bytes[:length]; errors.Is(err, io.EOF) {
				return buffer, length < largestSize, nil
			}
			return buffer, false, err
		}
		if length >= nextSize {
			nextSize = largestSize
		}
		larger := s.buffers.Get(nextSize)
		copy(larger.Bytes, buffer.Bytes)
		buffer.Release()
		buffer = larger
	}
}
