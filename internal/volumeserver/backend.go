package volumeserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/blobapi"
	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replica"
	"github.com/mosaic-lens/smalti/internal/replication"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// firstBufferSize is all that an uploader holds until it has sent that much.
const firstBufferSize = 16 << 10

// OpenFile implements blobapi.Backend.
func (s *Server) OpenFile(ctx context.Context, id fileid.ID, _ blobapi.Range) (blobapi.File, error) {
	if err := s.buffers.Reserve(readMemory, bufferpool.ShareRequest); err != nil {
		return nil, err
	}
	opened, err := s.openFile(ctx, id)
	if err != nil {
		s.buffers.Unreserve(readMemory)
		return nil, err
	}
	file := &servedFile{File: opened, buffers: s.buffers, reservedBytes: readMemory}
	if opened.Info.Size > readMemory {
		bufferSize := int(min(opened.Info.Size, protocol.MaxInlineSize))
		if err := s.buffers.Reserve(bufferSize, bufferpool.ShareStream); err != nil {
			file.Close()
			return nil, err
		}
		file.reservedBytes += bufferSize
	}
	return file, nil
}

// servedFile is an open file and the memory that is reserved for reading it.
type servedFile struct {
	*replica.File
	buffers       *bufferpool.Pool
	reservedBytes int
}

func (f *servedFile) GetInfo() blobapi.FileInfo { return convertInfo(&f.Info) }

func (f *servedFile) Close() {
	f.File.Close()
	f.buffers.Unreserve(f.reservedBytes)
}

func convertInfo(info *storage.FileInfo) blobapi.FileInfo {
	return blobapi.FileInfo{Attributes: blobapi.Attributes(info.Attributes), Size: info.Size, Checksum: info.Checksum}
}

// AuthorizeDelete implements blobapi.Backend.
func (s *Server) AuthorizeDelete(r *http.Request, id fileid.ID) error {
	return s.auth.VerifyDeleteToken(auth.GetToken(r), id.Volume, id.Key())
}

// SaveFile implements blobapi.Backend.
func (s *Server) SaveFile(ctx context.Context, upload *blobapi.Upload) (info blobapi.FileInfo, err error) {
	local, err := s.admitUpload(ctx, upload.ID, upload.Token)
	if err != nil {
		return info, err
	}
	if err := s.buffers.Reserve(replication.RequestOverhead, bufferpool.ShareRequest); err != nil {
		return info, err
	}
	defer s.buffers.Unreserve(replication.RequestOverhead)
	local.BeginUpload()
	defer local.EndUpload()

	content, err := upload.OpenContent()
	if err != nil {
		return info, err
	}
	saved, err := s.saveContent(ctx, makeTarget(local, upload.ID, content.Attributes), content)
	info = convertInfo(&saved)
	info.ID = signSeparately(local, upload.ID)
	return info, err
}

// saveContent replicates small content in one frame, and streams the rest.
func (s *Server) saveContent(ctx context.Context, target replication.Target, content *blobapi.Content) (storage.FileInfo, error) {
	if content.Size > protocol.MaxInlineSize {
		return s.replicator.Upload(ctx, target, content)
	}
	buffer, isComplete, err := s.bufferContent(content, content.SizeHint)
	if err != nil || !isComplete {
		defer buffer.Release()
		if err != nil {
			return storage.FileInfo{}, err
		}
		return s.replicator.Upload(ctx, target, io.MultiReader(bytes.NewReader(buffer.Bytes), content))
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
