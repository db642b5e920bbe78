package blobapi

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// minClientRate is in bytes per second; see Handler.ClientTimeout.
	minClientRate = 1 << 10

	// maxFormOverhead bounds the bytes of a multipart body other than the file's.
	maxFormOverhead = 1 << 20
)

// bodyReader reads a request body within the limits for slow clients.
type bodyReader struct {
	body       io.Reader
	controller *http.ResponseController
	timeout    time.Duration
	// allowance is how long the next read may wait. It decreases by the time waited, and increases with the bytes read, up to timeout.
	allowance time.Duration
	readBytes int64
	// limitBytes bounds readBytes.
	limitBytes int64
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	startTime := time.Now()
	_ = b.controller.SetReadDeadline(startTime.Add(b.allowance)) // Fails only on a closed connection.
	count, err := b.body.Read(buffer)
	earned := time.Duration(count) * time.Second / minClientRate
	b.allowance = min(b.allowance-time.Since(startTime)+earned, b.timeout)
	b.readBytes += int64(count)
	switch {
	case b.readBytes > b.limitBytes:
		return count, rpc.Errorf(rpc.TooLarge, "the body has more than %d bytes besides the file", maxFormOverhead)
	case err == nil:
		return count, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return count, rpc.Errorf(rpc.InvalidArgument, "truncated body: after %d bytes it stalled, or fell %v behind %d bytes per second", b.readBytes, b.timeout, minClientRate)
	case err != io.EOF:
		return count, rpc.Errorf(rpc.InvalidArgument, "truncated body: %v after %d bytes", err, b.readBytes)
	}
	_ = b.controller.SetReadDeadline(time.Time{}) // The deadline applies only to the body.
	return count, io.EOF
}

func describeBodyError(err error) error {
	if coded, found := errors.AsType[*rpc.Error](err); found {
		return coded
	}
	if errors.Is(err, bufferpool.ErrExhausted) {
		return err
	}
	return rpc.Errorf(rpc.InvalidArgument, "malformed or truncated body: %v", err)
}
