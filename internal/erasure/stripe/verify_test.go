package stripe_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/image/imagetest"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
)

func TestVerifyReportsEachFileOnce(t *testing.T) {
	f := newFixture(t, 1, siteCode, imagetest.NewFiles(1, smallSizes...))
	var mutex sync.Mutex
	var headers []image.Header
	expected := f.getExpectation()
	expected.CheckFile = func(header image.Header, sum digest.Sum) error {
		mutex.Lock()
		defer mutex.Unlock()
		if headers = append(headers, header); sum != f.files.Scheme.ComputeSum(f.files.Contents[header.Key]) {
			t.Errorf("key %d has the sum %v", header.Key, sum)
		}
		return nil
	}
	err := f.Verify(t.Context(), f, expected, batchRowCount)
	slices.SortFunc(headers, func(left, right image.Header) int { return int(left.Key) - int(right.Key) })
	if err != nil || !slices.Equal(headers, f.files.Headers) {
		t.Errorf("headers %v, error %v", headers, err)
	}
}

func TestVerifyNeedsEveryShard(t *testing.T) {
	intact := newFixture(t, 1, siteCode, imagetest.NewFiles(1, smallSizes...))
	for index := range intact.shards {
		for name, change := range map[string]func([]byte) []byte{"lost": loseShard, "corrupt": flipBit(2*shard.BlockSize - 1)} {
			if f := intact.withShard(index, change); f.Verify(t.Context(), f, f.getExpectation(), batchRowCount) == nil {
				t.Errorf("Verify passed with shard %d %s", index, name)
			}
		}
	}
}

// The encoder's memory changed before it computed the block's checksum and the shard's digest, so both match.
func TestWrongParityWithValidChecksums(t *testing.T) {
	intact := newFixture(t, 1, siteCode, imagetest.NewFiles(1, smallSizes...))
	for index := siteCode.DataCount; index < siteCode.ShardCount(); index++ {
		f := intact.withShard(index, flipBit(100))
		f.GetShardID(index).SealParityBlock(0, f.shards[index])
		descriptor, shardDigest := f.ToDescriptor(), xxh3.Hash128(f.shards[index]).Bytes()
		descriptor.ShardDigests[index] = shardDigest[:]
		f.Stripe, _ = stripe.FromDescriptor(descriptor)
		if err := f.Verify(t.Context(), f, f.getExpectation(), batchRowCount); !errors.Is(err, stripe.ErrInconsistent) {
			t.Errorf("Verify with wrong shard %d: error %v", index, err)
		}
		for _, lostIndex := range []int{0, 1, 2, 3} {
			f = f.withShard(lostIndex, loseShard)
		}
		if content, err := f.readImage(t.Context()); !errors.Is(err, stripe.ErrInconsistent) || len(content) != 0 {
			t.Errorf("a read through wrong shard %d returned %d bytes and the error %v", index, len(content), err)
		}
	}
}

func TestRebuiltParityMustMatchItsDigest(t *testing.T) {
	f := newFixture(t, 1, siteCode, imagetest.NewFiles(1, smallSizes...)).withShard(10, flipBit(100))
	f.GetShardID(10).SealParityBlock(0, f.shards[10])
	for _, lostIndex := range []int{0, 1, 2, 13} {
		f = f.withShard(lostIndex, loseShard)
	}
	if err := f.RebuildShard(t.Context(), stripe.Access{Shards: f}, 13, io.Discard, batchRowCount); !errors.Is(err, stripe.ErrInconsistent) {
		t.Errorf("error %v", err)
	}
}

func TestVerifyRefusesOtherFiles(t *testing.T) {
	f := newFixture(t, 1, siteCode, imagetest.NewFiles(1, smallSizes...))
	expected := f.getExpectation()
	expected.LiveKeys = bitmap.New([]uint32{0, 1})
	if err := f.Verify(t.Context(), f, expected, batchRowCount); !errors.Is(err, stripe.ErrInconsistent) {
		t.Errorf("omitted key: error %v", err)
	}

	errDifferent := errors.New("the verifier has other content")
	for index, changed := range f.files.Headers {
		expected = f.getExpectation()
		expected.CheckFile = func(header image.Header, _ digest.Sum) error {
			return map[uint32]error{changed.Key: errDifferent}[header.Key]
		}
		if err := f.Verify(t.Context(), f, expected, batchRowCount); !errors.Is(err, errDifferent) {
			t.Errorf("other content of key %d: error %v", changed.Key, err)
		}

		files := imagetest.NewFiles(1, smallSizes...)
		files.Headers[index].Digest[0]++
		other := newFixture(t, 1, siteCode, files)
		if err := other.Verify(t.Context(), other, other.getExpectation(), batchRowCount); !errors.Is(err, stripe.ErrInconsistent) {
			t.Errorf("other digest of key %d: error %v", changed.Key, err)
		}
	}
}

func TestEncodeFailsWithItsInputsAndOutputs(t *testing.T) {
	encode := func(ctx context.Context, files *imagetest.Files, lastOutput io.Writer) error {
		_, err := stripe.Encode(ctx, shard.StripeID{}, siteCode, files.NewImage(t), append(slices.Repeat([]io.Writer{io.Discard}, 13), lastOutput), batchRowCount)
		return err
	}
	files := imagetest.NewFiles(1, smallSizes...)
	reader, fullDisk := io.Pipe()
	reader.CloseWithError(syscall.ENOSPC)
	if err := encode(t.Context(), files, fullDisk); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("full disk: error %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := encode(ctx, files, io.Discard); !errors.Is(err, context.Canceled) {
		t.Errorf("canceled context: error %v", err)
	}
	files.Contents[0] = bytes.Repeat([]byte{1}, smallSizes[0])
	if err := encode(t.Context(), files, io.Discard); !errors.Is(err, image.ErrCorrupt) {
		t.Errorf("changed file: error %v", err)
	}
}
