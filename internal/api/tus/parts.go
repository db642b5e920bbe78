package tus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A part in memory is what the death of a gateway makes its client send again. See journal/tus.md.
const (
	maxPartSize = 2 << 20
	// A part of minPartSize ends early after maxPartAge, or when memory is short.
	minPartSize = bufferpool.SegmentSize
	maxPartAge  = 5 * time.Second
)

// WriteChunk saves source as parts. tusd ends source with io.EOF after any error, so a disconnect saves the rest too.
// While memory permits, a part is received and saved during the save of the previous one.
func (u *upload) WriteChunk(ctx context.Context, offset int64, source io.Reader) (int64, error) {
	maxSize := int64(u.row.Resumable.Length) - offset
	unreadSize := maxSize
	if bodySize := u.exchange.request.ContentLength; bodySize >= 0 {
		unreadSize = min(unreadSize, bodySize)
	}
	previous := &partSave{done: make(chan struct{})}
	close(previous.done)
	var lengthErr error
	for isLast := false; !isLast; {
		reader := &partReader{source: source, buffers: u.store.Buffers, deadline: time.Now().Add(maxPartAge)}
		part, current := u.store.Buffers.NewContent(-1), &partSave{done: make(chan struct{})}
		readErr := fillPart(part, reader, unreadSize)
		// The last part makes any later request finish the upload, so a body of unknown length must end before that is saved.
		if unreadSize -= int64(reader.size); unreadSize == 0 && u.exchange.request.ContentLength < 0 {
			if skipBytes(source, 1) || u.exchange.readSize > maxSize {
				part.Release()
				lengthErr = errLengthExceeded
				break
			}
		}
		go func(previous *partSave) {
			defer close(current.done)
			if current.err = u.savePart(part, previous); current.err == nil && !errors.Is(readErr, io.EOF) {
				current.err = convertClusterError(readErr)
			}
		}(previous)
		awaited := previous
		// A slow client gains nothing from an overlap, and would learn of a failure only after its next part.
		if reader.size < maxPartSize || !u.store.Buffers.HasRoom(bufferpool.ShareOptional) {
			awaited = current
		}
		previous, isLast = current, awaited.wait() != nil || reader.isLast
	}
	err := previous.wait()
	if len(u.refusal.files) > 0 {
		err = cmp.Or(u.checkRefusedParts(ctx, source), err)
	}
	return u.exchange.savedSize, u.exchange.recordError(cmp.Or(lengthErr, err))
}

// fillPart starts a long part outside the Go heap. The smaller buffers from which it would otherwise
// grow stay in the heap when they no longer count, and let as much garbage accumulate.
func fillPart(part *bufferpool.Content, reader io.Reader, unreadSize int64) error {
	if unreadSize >= minPartSize {
		if err := part.PreallocateStream(); err != nil {
			return err
		}
	}
	return part.Fill(reader, maxPartSize)
}

// partSave is the outcome of one part. It ends after those of all earlier parts, and repeats their error.
type partSave struct {
	done chan struct{}
	err  error
}

func (s *partSave) wait() error {
	<-s.done
	return s.err
}

// savePart releases part, and appends its file once previous has succeeded.
func (u *upload) savePart(part *bufferpool.Content, previous *partSave) error {
	if part.Size() == 0 {
		part.Release()
		return previous.wait()
	}
	file, saveErr := u.store.saveContent(part)
	part.Release()
	err := cmp.Or(previous.wait(), convertClusterError(saveErr))
	if err == nil {
		err = u.appendPart(&schema.Content{FileId: file.ID, Size: uint64(file.Size)})
	}
	u.refusal.hasGap = u.refusal.hasGap || saveErr != nil
	if rpc.CodeOf(err) == rpc.Conflict && !u.refusal.hasGap {
		u.refusal.files = append(u.refusal.files, file)
	} else if err != nil {
		u.store.files.ReleaseFile(file)
	}
	return err
}

// saveContent counts the Go client's two copies of a part in a frame, or its buffers for two attempts over HTTP.
// When memory is short, all requests end their parts at once, and those copies would be twice the limit.
func (s *store) saveContent(part *bufferpool.Content) (content.File, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.IndexTimeout)
	defer cancel()
	unreserve, err := s.Buffers.ReserveCopy(ctx, min(2*part.Size(), bufferpool.MaxCopySize))
	if err != nil {
		return content.File{}, err
	}
	defer unreserve()
	return s.files.SaveFile(s.ctx, io.NewSectionReader(part, 0, int64(part.Size())))
}

func (u *upload) appendPart(saved *schema.Content) error {
	appended := &schema.AppendPart{UploadId: u.row.Id, Offset: u.row.Offset, Content: saved}
	result, err := u.store.applyOperation(u.store.ctx, &schema.Operation{Kind: &schema.Operation_AppendPart{AppendPart: appended}})
	if err != nil {
		return err
	} else if err := convertStatus(result); err != nil {
		return err
	}
	u.row.Offset, u.row.ExpireTimeMs = result.Offset, result.ExpireTimeMs
	u.exchange.savedSize += int64(saved.Size)
	return nil
}

// partReader reads one part from source.
type partReader struct {
	source   io.Reader
	buffers  *bufferpool.Budget
	deadline time.Time
	size     int
	// isLast is set once source has ended.
	isLast bool
}

func (r *partReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer[:min(len(buffer), maxPartSize-r.size)])
	r.size += count
	if r.isLast = err != nil; r.isLast {
		return count, err
	}
	if r.size == maxPartSize || r.size >= minPartSize && (time.Now().After(r.deadline) || !r.buffers.HasRoom(bufferpool.ShareOptional)) {
		return count, io.EOF
	}
	return count, nil
}
