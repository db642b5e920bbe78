package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/history"
)

// goClientDriver records calls to the Go client. One call is one operation,
// however many requests it hedges and retries.
type goClientDriver struct {
	recorder        *history.Recorder
	client          *client.Client
	orphanedDigests *digestSet
}

func newGoClientDriver(config Config, recorder *history.Recorder, orphanedDigests *digestSet) (*goClientDriver, error) {
	store, err := client.New(client.Config{Addresses: config.MetadataAddresses, TLS: config.TLS, Token: config.Token})
	if err != nil {
		return nil, err
	}
	return &goClientDriver{recorder: recorder, client: store, orphanedDigests: orphanedDigests}, nil
}

func (d *goClientDriver) close() error { return d.client.Close() }

// recordCall records call, which completes the operation from its result and
// may set its End.
func (d *goClientDriver) recordCall(operation history.Operation, transferSize int, call func(context.Context, *history.Operation) error) history.Outcome {
	ctx, cancel := newRequestContext(&operation, transferSize, false)
	defer cancel()
	operation.Start = d.recorder.Now()
	err := call(ctx, &operation)
	operation.End = cmp.Or(operation.End, d.recorder.Now())
	var detail string
	if operation.Outcome = classifyError(err); !operation.Outcome.IsDefinite() {
		detail = "client " + err.Error()
	}
	d.recorder.Record(operation, detail)
	return operation.Outcome
}

func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrNoSpace), errors.Is(err, client.ErrUnauthorized),
		errors.Is(err, context.DeadlineExceeded):
		return history.Failed
	default:
		return history.Unexpected
	}
}

// timedReader measures the transfer of an upload, since the client reads a photo while it sends it.
type timedReader struct {
	*bytes.Reader
	getFirstReadTime func() time.Time
	// readDuration is the time from the first ReadAt to the last.
	readDuration atomic.Int64
}

func newTimedReader(data []byte) *timedReader {
	return &timedReader{Reader: bytes.NewReader(data), getFirstReadTime: sync.OnceValue(time.Now)}
}

func (r *timedReader) ReadAt(output []byte, offset int64) (int, error) {
	r.readDuration.Store(int64(time.Since(r.getFirstReadTime())))
	return r.Reader.ReadAt(output, offset)
}

// upload returns nil on failure.
func (d *goClientDriver) upload(c content) (f *file) {
	data := c.generateBytes()
	d.recordCall(history.Operation{Kind: history.Upload, Content: computeDigest(data)}, c.size, func(ctx context.Context, operation *history.Operation) error {
		reader := newTimedReader(data)
		info, err := d.client.Upload(ctx, reader, client.Attributes{})
		limitTransferTime(operation, time.Duration(reader.readDuration.Load()))
		if err != nil {
			return err
		}
		operation.End = d.recorder.Now()
		f, err = recordImplicitAssign(d.recorder, operation, info.ID, c)
		return err
	})
	if f == nil {
		d.orphanedDigests.add(computeDigest(data))
	}
	return f
}

func (d *goClientDriver) read(f *file, part byteRange) history.Outcome {
	return d.recordCall(f.newOperation(history.Read), f.getReadSize(part), func(ctx context.Context, operation *history.Operation) (err error) {
		var body *client.File
		if part.length == 0 {
			body, err = d.client.Get(ctx, f.id)
		} else {
			body, err = d.client.GetRange(ctx, f.id, int64(part.offset), int64(part.length))
		}
		answerTime := time.Now()
		defer func() { limitTransferTime(operation, time.Since(answerTime)) }()
		if err != nil {
			return err
		}
		defer body.Close()
		data, err := readBody(body, f.getReadSize(part))
		operation.End = d.recorder.Now()
		if err == nil {
			operation.Content = f.identifyContent(data, part)
		} else {
			f.excuseDownload(operation)
		}
		return err
	})
}

func (d *goClientDriver) stat(f *file) history.Outcome {
	return d.recordCall(f.newOperation(history.Read), 0, func(ctx context.Context, operation *history.Operation) error {
		info, err := d.client.Stat(ctx, f.id)
		if err == nil {
			operation.Content = f.identifySize(info.Size)
		}
		return err
	})
}

func (d *goClientDriver) delete(f *file) history.Outcome {
	f.isDeleting.Store(true)
	return f.recordDelete(d.recordCall(f.newOperation(history.Delete), 0, func(ctx context.Context, _ *history.Operation) error {
		return d.client.Delete(ctx, f.id)
	}))
}
