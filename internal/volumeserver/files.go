package volumeserver

import (
	"context"
	"errors"
	"mime"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/replica"
	"github.com/mosaic-lens/smalti/internal/replication"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// This file has the rules that the HTTP and RPC forms of the API share.

const (
	maxNameLength        = 1024
	maxContentTypeLength = 255
)

// openFile does not distinguish an id that was never issued from a file that was never saved.
func (s *Server) openFile(ctx context.Context, id fileid.ID) (*replica.File, error) {
	local, err := s.manager.Resolve(ctx, id.Volume)
	if err != nil {
		return nil, err
	}
	if !local.IsIssued(id) {
		return nil, newNotIssuedError(rpc.NotFound, id)
	}
	return local.Open(ctx, id.Key())
}

func newNotIssuedError(code rpc.Code, id fileid.ID) error {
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
	if err := s.auth.VerifyUploadToken(token, id.Volume, id.BaseKey); err != nil {
		return nil, err
	}
	local, err := s.resolveForWrite(ctx, id)
	if errors.Is(err, replica.ErrDropped) {
		return nil, rpc.Errorf(rpc.Gone, "%v", err)
	}
	return local, err
}

func (s *Server) checkSize(size int64) error {
	if size > s.config.MaxFileSize {
		return rpc.Errorf(rpc.TooLarge, "the content exceeds the limit of %d bytes", s.config.MaxFileSize)
	}
	return nil
}

// makeTarget refuses a name or a content type that would not be safe in a header.
func makeTarget(local *replica.Replica, id fileid.ID, name, contentType string) (replication.Target, error) {
	target := replication.Target{Replica: local, Key: id.Key(), Attributes: storage.Attributes{
		Name: name, ContentType: contentType, ModifiedAt: time.Now().Unix(),
	}}
	switch {
	case len(name) > maxNameLength:
		return target, rpc.Errorf(rpc.InvalidArgument, "the file name has %d bytes, more than the limit of %d", len(name), maxNameLength)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return target, rpc.Errorf(rpc.InvalidArgument, "the file name %q is not UTF-8 text without control characters", name)
	case len(contentType) > maxContentTypeLength:
		return target, rpc.Errorf(rpc.InvalidArgument, "the content type has %d bytes, more than the limit of %d", len(contentType), maxContentTypeLength)
	case contentType != "" && !isValidContentType(contentType):
		return target, rpc.Errorf(rpc.InvalidArgument, "the content type %q is not a media type such as image/jpeg", contentType)
	}
	return target, nil
}

func isValidContentType(contentType string) bool {
	if passiveContentTypes[contentType] {
		return true
	}
	mediaType, _, err := mime.ParseMediaType(contentType)
	return err == nil && strings.Contains(mediaType, "/") &&
		!strings.ContainsFunc(contentType, func(character rune) bool { return character < ' ' || character > '~' })
}

// deleteFile returns the size of the file, or 0 if no copy is left.
func (s *Server) deleteFile(ctx context.Context, id fileid.ID) (size int64, err error) {
	local, err := s.resolveForWrite(ctx, id)
	if errors.Is(err, replica.ErrDropped) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return local.Delete(ctx, id.Key())
}
