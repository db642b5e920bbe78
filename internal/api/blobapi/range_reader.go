package blobapi

import (
	"bytes"
	"context"
	"io"
)

// RangeReader is the part of a File that reads.
type RangeReader interface {
	Next(ctx context.Context, offset, length int64) ([]byte, error)
	WriteRange(ctx context.Context, writer io.Writer, offset, length int64) error
}

// ReadContiguous returns a non-empty range, whose bytes are valid until the next call on file.
func ReadContiguous(ctx context.Context, file RangeReader, offset, length int64) ([]byte, error) {
	prefix, err := file.Next(ctx, offset, length)
	if err != nil || int64(len(prefix)) == length {
		return prefix, err
	}
	content := bytes.NewBuffer(append(make([]byte, 0, length), prefix...))
	err = file.WriteRange(ctx, content, offset+int64(len(prefix)), length-int64(len(prefix)))
	return content.Bytes(), err
}

// CopyRange implements File.WriteRange with File.Next.
func CopyRange(ctx context.Context, writer io.Writer, next func(ctx context.Context, offset, length int64) ([]byte, error), offset, length int64) error {
	for end := offset + length; offset < end; {
		content, err := next(ctx, offset, end-offset)
		if err != nil {
			return err
		}
		if _, err := writer.Write(content); err != nil {
			return err
		}
		offset += int64(len(content))
	}
	return nil
}
