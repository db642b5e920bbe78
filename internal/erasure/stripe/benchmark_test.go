package stripe_test

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/mosaic-lens/smalti/internal/erasure/image/imagetest"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
)

func BenchmarkStripe(b *testing.B) {
	f := newFixture(b, 1, siteCode, imagetest.NewFiles(1, slices.Repeat([]int{40_000, 150_000, 900_000, 7_900_000}, 40)...))
	degraded := f.withShard(0, loseShard)
	run := func(name string, byteCount int64, operation func() error) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(byteCount)
			for b.Loop() {
				if err := operation(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	run("encode", f.Manifest.Length(), func() error {
		_, err := stripe.Encode(b.Context(), f.ID, siteCode, f.files.NewImage(b), slices.Repeat([]io.Writer{io.Discard}, 14), stripe.MaxBatchRowCount)
		return err
	})
	run("verify", f.Manifest.Length(), func() error { return f.Verify(b.Context(), f, f.getExpectation(), stripe.MaxBatchRowCount) })
	run("rebuild", int64(len(f.shards[0])), func() error {
		return f.RebuildShard(b.Context(), stripe.Access{Shards: degraded}, 0, io.Discard, stripe.MaxBatchRowCount)
	})
	for name, shards := range map[string]fixture{"healthy": f, "degraded": degraded} {
		for _, length := range []int64{40_000, 2_250_000} {
			var offset int64
			run(fmt.Sprintf("read-%s-%d", name, length), length, func() error {
				offset = (offset + length) % 30_000_000
				reader, err := f.OpenRange(b.Context(), stripe.Access{Shards: shards}, offset, length)
				if err == nil {
					_, err = io.Copy(io.Discard, reader)
				}
				return err
			})
		}
	}
}
