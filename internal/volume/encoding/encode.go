package encoding

import (
	"cmp"
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// headerConcurrency is the number of headers that are read at once.
const headerConcurrency = 8

// encodeStripe returns nil once every shard is durable. The verifier notices that by itself.
func (t *task) encodeStripe(ctx context.Context) error {
	if err := t.service.encoderSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.service.encoderSlot.Release(1)
	t.Disk().Tasks().Begin()
	defer t.Disk().Tasks().End()
	var listingTime timebounds.Bounds
	if err := retryStep(ctx, func() (err error) {
		listingTime, err = t.service.config.Session.ReadClock(ctx)
		return err
	}); err != nil {
		return err
	}
	live, release, err := t.listLiveKeys(ctx, t.Store().GetStats().FileCount > 0)
	defer release()
	if err != nil {
		return err
	}
	source, err := t.buildImage(ctx, slices.Collect(live.Keys()))
	if err != nil {
		return err
	}
	pending := t.volume.PendingStripe
	code := codec.Code{DataCount: int(pending.DataCount), ParityCount: int(pending.ParityCount)}
	if err := code.Check(); err != nil {
		return err
	}
	batchRowCount, releaseMemory, err := t.service.config.Stripes.ReservePass(ctx, stripeclient.EncodePass, code)
	if err != nil {
		return err
	}
	defer releaseMemory()
	writers, err := t.service.config.Stripes.NewWriters(ctx, t.volume, (&stripe.Stripe{Code: code, Manifest: source.Manifest()}).BlockCount(), listingTime.Earliest)
	if err != nil {
		return err
	}
	outputs := make([]io.Writer, len(writers))
	for index, writer := range writers {
		outputs[index] = writer
	}
	layout, err := stripe.Encode(ctx, stripeclient.GetID(pending), code, source, outputs, batchRowCount)
	if err != nil {
		return err
	}
	descriptor, err := stripeclient.EncodeDescriptor(t.volume, t.service.config.Witness.GetRecoveryCount(), layout)
	if err != nil {
		return err
	}
	var commits errgroup.Group
	for _, writer := range writers {
		commits.Go(func() error { return writer.Commit(descriptor) })
	}
	if err := commits.Wait(); err != nil {
		return err
	}
	t.service.encodedBytes.Add(float64(layout.Manifest.Length()))
	return nil
}

// buildImage reads the headers of keys. The image fails a read of content that does not match its header.
func (t *task) buildImage(ctx context.Context, keys []uint32) (*image.Image, error) {
	headers := make([]image.Header, len(keys))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(headerConcurrency)
	for index := 0; index < len(keys) && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			opened, err := t.openCopy(groupCtx, keys[index])
			if err == nil {
				headers[index] = stripeclient.NewHeader(keys[index], opened.info)
				opened.close()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || ctx.Err() != nil {
		return nil, cmp.Or(err, ctx.Err())
	}
	return image.New(headers, func(header image.Header, offset int64) (io.ReadCloser, error) {
		opened, err := t.openCopy(ctx, header.Key)
		if err != nil {
			return nil, err
		}
		return &copyReader{source: opened, offset: offset}, nil
	})
}
