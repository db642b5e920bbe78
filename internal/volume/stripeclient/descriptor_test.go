package stripeclient

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
)

// encodeTestDescriptor describes two empty files in the stripe with layoutID, for a volume whose pending stripe has the id 1.
func encodeTestDescriptor(t testing.TB, layoutID shard.StripeID) []byte {
	source, err := image.New([]image.Header{{Key: 3}, {Key: 70, Name: "name"}}, func(image.Header, int64) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader("")), nil
	})
	require.NoError(t, err)
	layout, err := stripe.Encode(t.Context(), layoutID, codec.Code{DataCount: 2, ParityCount: 1}, source, slices.Repeat([]io.Writer{io.Discard}, 3), stripe.MaxBatchRowCount)
	require.NoError(t, err)
	pendingID := shard.StripeID{1}
	encoded, err := EncodeDescriptor(&protocol.Volume{Id: 9, PendingStripe: &protocol.Stripe{Id: pendingID[:]}}, 2, layout)
	require.NoError(t, err)
	return encoded
}

func TestDescriptorRoundTrip(t *testing.T) {
	descriptor, err := DecodeDescriptor(encodeTestDescriptor(t, shard.StripeID{1}))
	require.NoError(t, err)
	require.EqualValues(t, []uint32{9, 2}, []uint32{descriptor.Volume.Id, descriptor.RecoveryCount})
	require.Len(t, descriptor.Digest, protocol.DescriptorDigestSize)
	require.EqualValues(t, 52, descriptor.SumRecordLengths(bitmap.New([]uint32{4, 70, 1000})))

	_, err = DecodeDescriptor(encodeTestDescriptor(t, shard.StripeID{2}))
	require.ErrorContains(t, err, "another pending stripe")
}

func FuzzDecodeDescriptor(f *testing.F) {
	f.Add(encodeTestDescriptor(f, shard.StripeID{1}))
	f.Add(encodeTestDescriptor(f, shard.StripeID{}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if descriptor, err := DecodeDescriptor(encoded); err == nil {
			require.NotNil(t, descriptor.Volume.GetPendingStripe())
			require.Equal(t, descriptor.Manifest.Length(), descriptor.SumRecordLengths(descriptor.Manifest.Keys()))
		}
	})
}
