package tus

import (
	"context"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/payload"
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
func (u *upload) WriteChunk(_ context.Context, _ int64, source io.Reader) (int64, error) {
	for {
		part := &partReader{source: source, buffers: u.store.Buffers, deadline: time.Now().Add(maxPartAge)}
		if err := u.savePart(part); err != nil || part.isLast {
			return u.exchange.savedSize, u.exchange.recordError(err)
		}
	}
}

func (u *upload) savePart(part *partReader) error {
	body, err := payload.NewReader(part, payload.Expectation{Size: -1, MaxSize: maxPartSize})
	if err != nil {
		return err
	}
	var appendErr error
	err = u.store.parts.SaveContent(u.store.ctx, body, func(saved *schema.Content) error {
		if saved.Size > 0 {
			appendErr = u.appendPart(saved)
		}
		return appendErr
	})
	if appendErr != nil {
		return appendErr
	}
	return convertClusterError(err)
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
