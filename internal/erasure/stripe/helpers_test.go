package stripe_test

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/image/imagetest"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
)

// batchRowCount is small, so that most stripes of the tests have several batches.
const batchRowCount = 4

var (
	siteCode = codec.Code{DataCount: 10, ParityCount: 4}
	// These files fill two blocks in every data shard of siteCode, and two of them cover several shards.
	smallSizes = []int{5000, 0, 120_000, 1, 16_376, 40_000, 9000, 130_000, 0}
)

// fixture is an encoded image whose shards are in memory. A nil shard is lost.
type fixture struct {
	*stripe.Stripe
	files     *imagetest.Files
	image     []byte
	shards    [][]byte
	isHung    map[int]bool
	readCount *atomic.Int64
}

func newFixture(t testing.TB, id byte, code codec.Code, files *imagetest.Files) fixture {
	t.Helper()
	source := files.NewImage(t)
	outputs := make([]io.Writer, code.ShardCount())
	for index := range outputs {
		outputs[index] = &bytes.Buffer{}
	}
	encoded, err := stripe.Encode(t.Context(), shard.StripeID{id}, code, source, outputs, batchRowCount)
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{files: files, readCount: &atomic.Int64{}}
	if f.Stripe, err = stripe.FromDescriptor(encoded.ToDescriptor()); err != nil {
		t.Fatal(err)
	}
	if f.image, err = io.ReadAll(source.NewReader(0)); err != nil {
		t.Fatal(err)
	}
	for _, output := range outputs {
		f.shards = append(f.shards, output.(*bytes.Buffer).Bytes())
	}
	return f
}

func (f fixture) ReadBlocks(ctx context.Context, id shard.ID, firstIndex int64, blocks []byte) error {
	f.readCount.Add(1)
	if f.isHung[id.Index] {
		<-ctx.Done()
		clear(blocks)
		return ctx.Err()
	}
	if f.shards[id.Index] == nil {
		return fs.ErrNotExist
	}
	_, err := bytes.NewReader(f.shards[id.Index]).ReadAt(blocks, firstIndex*shard.BlockSize)
	return err
}

// withShard returns a fixture in which change has replaced a copy of one shard.
func (f fixture) withShard(index int, change func(blocks []byte) []byte) fixture {
	f.shards = slices.Clone(f.shards)
	f.shards[index] = change(slices.Clone(f.shards[index]))
	return f
}

func loseShard([]byte) []byte { return nil }

func flipBit(offset int) func([]byte) []byte {
	return func(blocks []byte) []byte {
		blocks[offset] ^= 1
		return blocks
	}
}

func (f fixture) readRange(ctx context.Context, access stripe.Access, offset, length int64) ([]byte, error) {
	access.Shards = f
	reader, err := f.OpenRange(ctx, access, offset, length)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func (f fixture) readImage(ctx context.Context) ([]byte, error) {
	return f.readRange(ctx, stripe.Access{}, 0, f.Manifest.Length())
}

func (f fixture) getExpectation() stripe.Expectation {
	return stripe.Expectation{LiveKeys: f.Manifest.Keys(), Scheme: f.files.Scheme, CheckFile: func(image.Header, digest.Sum) error { return nil }}
}
