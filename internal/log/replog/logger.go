package replog

import (
	"context"
	"log/slog"
	"sync"
)

// maxPendingRecords bounds the log records that wait for a blocked output. Further ones are dropped.
const maxPendingRecords = 64

// asyncHandler keeps a blocked log output, such as a file on a stalled disk, off the goroutine that
// answers read rounds and expires requests.
type asyncHandler struct {
	slog.Handler
	pending chan struct{}
	writes  *sync.WaitGroup
}

func newAsyncLogger(logger *slog.Logger, writes *sync.WaitGroup) *slog.Logger {
	return slog.New(asyncHandler{logger.Handler(), make(chan struct{}, maxPendingRecords), writes})
}

func (h asyncHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return asyncHandler{h.Handler.WithAttrs(attributes), h.pending, h.writes}
}

func (h asyncHandler) WithGroup(name string) slog.Handler {
	return asyncHandler{h.Handler.WithGroup(name), h.pending, h.writes}
}

func (h asyncHandler) Handle(ctx context.Context, record slog.Record) error {
	select {
	case h.pending <- struct{}{}:
		record = record.Clone()
		h.writes.Go(func() {
			_ = h.Handler.Handle(ctx, record) // slog.Logger discards this error too.
			<-h.pending
		})
	default:
	}
	return nil
}
