package stripeclient

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
)

// Descriptor is a decoded protocol.ShardDescriptor. It is immutable.
type Descriptor struct {
	*stripe.Stripe
	// Volume is the state of the volume while the stripe was pending.
	Volume        *protocol.Volume
	RecoveryCount uint32
	Digest        []byte
}

// ComputeDigest returns the digest of an encoded descriptor, which the metadata records at the activation.
func ComputeDigest(encoded []byte) []byte {
	sum := sha256.Sum256(encoded)
	return sum[:16]
}

// EncodeDescriptor returns the descriptor of layout, which is the pending stripe of volume.
func EncodeDescriptor(volume *protocol.Volume, recoveryCount uint32, layout *stripe.Stripe) ([]byte, error) {
	encodedLayout, err := layout.ToDescriptor().MarshalVT()
	if err != nil {
		return nil, err
	}
	return (&protocol.ShardDescriptor{Volume: volume, RecoveryCount: recoveryCount, Layout: encodedLayout}).MarshalVT()
}

// DecodeDescriptor is the inverse of EncodeDescriptor. It does not retain encoded.
func DecodeDescriptor(encoded []byte) (*Descriptor, error) {
	var outer protocol.ShardDescriptor
	var inner stripe.Descriptor
	err := outer.UnmarshalVT(encoded)
	if err == nil {
		err = inner.UnmarshalVT(outer.Layout)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the descriptor of a stripe: %w", err)
	}
	layout, err := stripe.FromDescriptor(&inner)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(outer.Volume.GetPendingStripe().GetId(), layout.ID[:]) {
		return nil, fmt.Errorf("the descriptor of stripe %s has a volume with another pending stripe", layout.ID)
	}
	return &Descriptor{Stripe: layout, Volume: outer.Volume, RecoveryCount: outer.RecoveryCount, Digest: ComputeDigest(encoded)}, nil
}

// ManifestSuffix follows the id of an index replica in the name of its manifest file, which has an encoded descriptor.
const ManifestSuffix = ".manifest"

// DecodeManifestFile returns nil unless encoded has the digest of placement.
func DecodeManifestFile(encoded []byte, placement *protocol.Stripe) *Descriptor {
	if !bytes.Equal(ComputeDigest(encoded), placement.GetDescriptorDigest()) {
		return nil
	}
	descriptor, _ := DecodeDescriptor(encoded) // Its verifier has decoded it.
	return descriptor
}

// GetID returns the id of placement, or the zero id if placement is nil.
func GetID(placement *protocol.Stripe) (id shard.StripeID) {
	copy(id[:], placement.GetId())
	return id
}

// SumRecordLengths returns the bytes that those of keys which are in the stripe take in its image.
func (d *Descriptor) SumRecordLengths(keys bitmap.Bitmap) (byteCount int64) {
	for key := range keys.Keys() {
		record, _ := d.Manifest.FindRecord(key) // An absent one has no length.
		byteCount += record.Length
	}
	return byteCount
}
