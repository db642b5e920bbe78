package tus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/schema"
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
func (u *upload) WriteChunk(_ context.Context, _ int64, source io.Reader) (int64, error) {
	previous := &partSave{done: make(chan struct{})}
	close(previous.done)
	for isLast := false; !isLast; {
		reader := &partReader{source: source, buffers: u.store.Buffers, deadline: time.Now().Add(maxPartAge)}
		part, current := u.store.Buffers.NewContent(-1), &partSave{done: make(chan struct{})}
		readErr := part.Fill(reader, maxPartSize)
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
	return u.exchange.savedSize, u.exchange.recordError(err)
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
	file, err := u.store.files.SaveFile(u.store.ctx, io.NewSectionReader(part, 0, int64(part.Size())))
	part.Release()
	if err = cmp.Or(previous.wait(), convertClusterError(err)); err == nil {
		err = u.appendPart(&schema.Content{FileId: file.ID, Size: uint64(file.Size)})
	}
	if err != nil {
		u.store.files.ReleaseFile(file)
	}
	return err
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
