package stripe_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image/imagetest"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
)

func TestImagesOfEveryShape(t *testing.T) {
	const headerLength = 69
	for _, code := range []codec.Code{siteCode, {DataCount: 9, ParityCount: 6}, {DataCount: 2, ParityCount: 2}} {
		rowLength := code.DataCount * shard.PayloadSize
		for _, sizes := range [][]int{nil, {0}, {rowLength - headerLength}, {rowLength - headerLength + 1}, smallSizes, {9 << 20, 100, 9 << 20}} {
			f := newFixture(t, 1, code, imagetest.NewFiles(1, sizes...))
			if err := f.Verify(t.Context(), f, f.getExpectation(), batchRowCount); err != nil {
				t.Errorf("%s of %v: %v", code, sizes, err)
			}
			for _, source := range []fixture{f, f.withShard(0, loseShard)} {
				if content, err := source.readImage(t.Context()); err != nil || !bytes.Equal(content, f.image) {
					t.Errorf("%s of %v: the image differs; error %v", code, sizes, err)
				}
				var rebuilt bytes.Buffer
				if err := f.RebuildShard(t.Context(), stripe.Access{Shards: source}, 0, &rebuilt, batchRowCount); err != nil || !bytes.Equal(rebuilt.Bytes(), f.shards[0]) {
					t.Errorf("%s of %v: the rebuilt shard differs; error %v", code, sizes, err)
				}
			}
		}
	}
}

func TestShardsHaveTheStoredFormat(t *testing.T) {
	digests := newFixture(t, 1, siteCode, imagetest.NewFiles(1, smallSizes...)).ToDescriptor().ShardDigests
	if actual := fmt.Sprintf("%x %x", digests[0], digests[13]); actual != "0d4e519572b952082c4d4a5ce039d753 ca921cd09e09313b65447b9ea0167616" {
		t.Errorf("the first and the last shard have the digests %s", actual)
	}
}

func TestHealthyReadTakesOneCallForEachPiece(t *testing.T) {
	f := newFixture(t, 1, codec.Code{DataCount: 2, ParityCount: 2}, imagetest.NewFiles(1, 3000, 8_000_000, 500_000, 8_000_000))
	var readCounts []int64
	for record := range f.Manifest.Records() {
		content, err := f.readRange(t.Context(), stripe.Access{}, record.Offset, record.Length)
		if err != nil || !bytes.Equal(content, f.image[record.Offset:][:record.Length]) {
			t.Fatalf("key %d differs; error %v", record.Key, err)
		}
		readCounts = append(readCounts, f.readCount.Swap(0))
	}
	if fmt.Sprint(readCounts) != "[1 1 2 1]" {
		t.Errorf("the files took %v reads", readCounts)
	}
	if _, err := f.readRange(t.Context(), stripe.Access{}, 1, f.Manifest.Length()); err == nil {
		t.Error("a range past the end of the image was read")
	}
}

func TestEverySetOfFourOrFiveDamagedShards(t *testing.T) {
	intact := newFixture(t, 1, siteCode, imagetest.NewFiles(1, smallSizes...))
	otherAttempt := newFixture(t, 2, siteCode, imagetest.NewFiles(2, smallSizes...))
	for damaged := uint(1); damaged < 1<<siteCode.ShardCount(); damaged++ {
		damagedCount, targetIndex := bits.OnesCount(damaged), bits.Len(damaged)-1
		if damagedCount != 4 && damagedCount != 5 {
			continue
		}
		f := intact
		for index := range f.shards {
			changes := []func([]byte) []byte{
				loseShard,
				flipBit(int(damaged)),
				func(blocks []byte) []byte { return blocks[:shard.BlockSize-1] },
				func(blocks []byte) []byte { return make([]byte, len(blocks)) },
				func(blocks []byte) []byte { return append(blocks[shard.BlockSize:], blocks[:shard.BlockSize]...) },
				func([]byte) []byte { return intact.shards[(index+1)%len(intact.shards)] },
				func([]byte) []byte { return otherAttempt.shards[index] },
			}
			if damaged&(1<<index) != 0 {
				f = f.withShard(index, changes[(int(damaged)+index)%len(changes)])
			}
		}
		var rebuilt bytes.Buffer
		rebuildErr := f.RebuildShard(t.Context(), stripe.Access{Shards: f}, targetIndex, &rebuilt, batchRowCount)
		content, readErr := f.readImage(t.Context())
		if damagedCount == 4 {
			if err := errors.Join(readErr, rebuildErr); err != nil || !bytes.Equal(content, f.image) || !bytes.Equal(rebuilt.Bytes(), intact.shards[targetIndex]) {
				t.Fatalf("damaged shards %b: the image or shard %d differs; error %v", damaged, targetIndex, err)
			}
			continue
		}
		for _, err := range []error{readErr, rebuildErr} {
			if !errors.Is(err, stripe.ErrTooFewBlocks) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || !bytes.HasPrefix(f.image, content) {
				t.Fatalf("damaged shards %b: wrong content or error %v", damaged, err)
			}
		}
	}
}

func TestCorruptBlocksInDifferentRowsOfAllShards(t *testing.T) {
	f := newFixture(t, 1, siteCode, imagetest.NewFiles(1, 600_000))
	for index := range f.shards {
		f = f.withShard(index, flipBit(index%4*shard.BlockSize))
	}
	if content, err := f.readImage(t.Context()); err != nil || !bytes.Equal(content, f.image) {
		t.Errorf("the image differs; error %v", err)
	}
}

func TestHedging(t *testing.T) {
	const delay = 250 * time.Millisecond
	for _, test := range []struct {
		name                              string
		isHung                            map[int]bool
		budget, expectedDelays, readCount int
		expectedErr                       error
	}{
		{"healthy", nil, 5, 0, 1, nil},
		{"hung shard", map[int]bool{0: true}, 5, 1, 11, nil},
		{"hung shard and source", map[int]bool{0: true, 5: true}, 5, 2, 12, nil},
		{"four hung shards", map[int]bool{0: true, 3: true, 5: true, 7: true}, 5, 2, 14, nil},
		{"no budget", map[int]bool{0: true}, 0, 10, 1, context.DeadlineExceeded},
	} {
		f := newFixture(t, 1, siteCode, imagetest.NewFiles(1, smallSizes...))
		f.isHung = test.isHung
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*delay)
			defer cancel()
			start := time.Now()
			content, err := f.readRange(ctx, stripe.Access{HedgeDelay: delay, TryHedge: func() bool { test.budget--; return test.budget >= 0 }}, 10, 20_000)
			if !errors.Is(err, test.expectedErr) || err == nil && !bytes.Equal(content, f.image[10:20_010]) {
				t.Errorf("%s: wrong content or error %v", test.name, err)
			}
			if elapsed := time.Since(start); elapsed != time.Duration(test.expectedDelays)*delay || f.readCount.Load() != int64(test.readCount) {
				t.Errorf("%s: %d reads in %v", test.name, f.readCount.Load(), elapsed)
			}
		})
	}
}

func FuzzDescriptor(f *testing.F) {
	seed := newFixture(f, 1, siteCode, imagetest.NewFiles(1, smallSizes...))
	encoded, _ := seed.ToDescriptor().MarshalVT()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var descriptor stripe.Descriptor
		if descriptor.UnmarshalVT(encoded) != nil {
			return
		}
		decoded, err := stripe.FromDescriptor(&descriptor)
		if err == nil && decoded.BlockCount()*shard.PayloadSize*int64(decoded.Code.DataCount) < decoded.Manifest.Length() {
			t.Fatalf("%d blocks of %s cannot hold %d bytes", decoded.BlockCount(), decoded.Code, decoded.Manifest.Length())
		}
	})
}
