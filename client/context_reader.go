package client

import (
	"context"
	"io"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

// boundedStream is a reader whose reads end by themselves, and must not outlive the call.
type boundedStream interface{ HasReadTimeout() bool }

// bindToContext returns stream in a form whose reads end with ctx.
func bindToContext(ctx context.Context, stream io.Reader) io.Reader {
	if bounded, ok := stream.(boundedStream); ctx.Done() == nil || ok && bounded.HasReadTimeout() {
		return stream
	}
	return contextReader{ctx, stream}
}

// contextReader leaves a blocked Read of its stream behind when ctx ends, and starts no other.
type contextReader struct {
	ctx    context.Context
	stream io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	private := bufferpool.Get(min(len(buffer), bufferpool.SegmentSize))
	isCopied := make(chan struct{})
	defer close(isCopied)
	count, err := async.Await(r.ctx, func(done func(int, error)) {
		go func() {
			defer private.Release()
			done(r.stream.Read(private.Bytes))
			<-isCopied
		}()
	})
	return copy(buffer, private.Bytes[:count]), err
}
