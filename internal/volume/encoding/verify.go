package encoding

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

const (
	// The verifier asks for the shards after minPollDelay, and then less and less often.
	minPollDelay, maxPollDelay = 250 * time.Millisecond, 5 * time.Second
	attributeTimeout           = 30 * time.Second
)

var errOtherContent = errors.New("the stripe has other content than the verifier's copy")

// verifyStripe waits for the shards, reads all of them from their devices, and activates the stripe.
func (t *task) verifyStripe(ctx context.Context) error {
	descriptor, err := t.waitForShards(ctx)
	if err == nil {
		err = t.verifyShards(ctx, descriptor)
	}
	if err != nil {
		return err
	}
	t.service.verifiedBytes.Add(float64(descriptor.Manifest.Length()))
	request := &protocol.ActivateStripeRequest{
		Volume: t.volume.Id, StripeId: descriptor.ID[:], DescriptorDigest: descriptor.Digest, ShardBytes: uint64(descriptor.BlockCount() * shard.BlockSize),
	}
	for {
		err := t.service.config.Session.ActivateStripe(ctx, request)
		if code := rpc.CodeOf(err); !code.IsNodeSpecific() && code != rpc.Overloaded || !async.Sleep(ctx, metaclient.HeartbeatInterval) {
			return err
		}
	}
}

// waitForShards returns the descriptor that all shards have. A durable shard is never replaced by one with another.
func (t *task) waitForShards(ctx context.Context) (*stripeclient.Descriptor, error) {
	client, pending := t.service.config.Stripes, t.volume.PendingStripe
	var statuses []*protocol.ShardStatus
	for delay, isComplete := minPollDelay, false; !isComplete; delay = min(delay+delay/4, maxPollDelay) {
		if !async.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
		var err error
		if statuses, err = client.StatShards(ctx, pending, nil); slices.ContainsFunc(statuses, (*protocol.ShardStatus).GetIsCorrupt) {
			return nil, err
		}
		isComplete = err == nil
	}
	if _, err := client.StatShards(ctx, pending, statuses[0].DescriptorDigest); err != nil {
		return nil, err
	}
	encoded, err := client.FetchDescriptor(ctx, pending, statuses[0].DescriptorDigest)
	if err != nil {
		return nil, err
	}
	descriptor, err := stripeclient.DecodeDescriptor(encoded)
	if err != nil {
		return nil, err
	}
	recorded := descriptor.Volume
	if descriptor.ID != stripeclient.GetID(pending) || descriptor.Code != (codec.Code{DataCount: int(pending.DataCount), ParityCount: int(pending.ParityCount)}) ||
		recorded.Id != t.volume.Id || recorded.Format != t.volume.Format || !slices.Equal(recorded.Secret, t.volume.Secret) || recorded.PendingStripe.Number != pending.Number {
		return nil, fmt.Errorf("the shards have the descriptor of stripe %s of volume %d, in %s", descriptor.ID, recorded.Id, descriptor.Code)
	}
	return descriptor, nil
}

func (t *task) verifyShards(ctx context.Context, descriptor *stripeclient.Descriptor) error {
	if err := t.service.verifierSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.service.verifierSlot.Release(1)
	t.Disk().Tasks().Begin()
	defer t.Disk().Tasks().End()
	live, _, err := t.listLiveKeys(ctx, false)
	if err != nil {
		return err
	}
	batchRowCount, releaseMemory, err := t.service.config.Stripes.ReservePass(ctx, stripeclient.VerifyPass, descriptor.Code)
	if err != nil {
		return err
	}
	defer releaseMemory()
	shards := throttledShards{
		t.service.config.Stripes.NewStripe(descriptor, t.volume.PendingStripe).NewShards(stripeclient.ForVerification), t.throttle, semaphore.NewWeighted(1),
	}
	err = descriptor.Verify(ctx, shards, stripe.Expectation{LiveKeys: live, Scheme: t.DigestScheme(), CheckFile: func(header image.Header, sum digest.Sum) error {
		// The replica frees its copy of a deleted file. Verify has checked that one against the digest in its header.
		if err := t.compareFile(ctx, header, sum); err != nil && (errors.Is(err, errOtherContent) || !t.IsDeleted(header.Key)) {
			return err
		}
		return nil
	}}, batchRowCount)
	if err == nil && t.IsClosed() {
		return errRestarted
	}
	return err
}

// throttledShards charges all reads of a verification to the verifier's repair rate, besides that of each
// shard's disk. The reads pass that one at a time, so the disks of a group are not all busy at once.
type throttledShards struct {
	stripe.Shards
	throttle storage.Throttle
	turn     *semaphore.Weighted
}

func (s throttledShards) ReadBlocks(ctx context.Context, id shard.ID, firstIndex int64, blocks []byte) error {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	err := s.throttle(ctx, len(blocks))
	if s.turn.Release(1); err != nil {
		return err
	}
	return s.Shards.ReadBlocks(ctx, id, firstIndex, blocks)
}

// compareFile compares a file of the stripe, whose content has sum, with the replica's own copy.
func (t *task) compareFile(ctx context.Context, header image.Header, sum digest.Sum) error {
	if t.IsDeleted(header.Key) {
		return nil
	}
	own, err := t.openCopy(ctx, header.Key)
	if err != nil {
		return err
	}
	defer own.close()
	if own.info.Digest != sum.Digest || own.info.Checksum != sum.Checksum || own.info.Size != header.Size {
		return errOtherContent
	}
	if t.DigestScheme().IsWeak() {
		if ownSum, err := own.computeSum(t.DigestScheme()); err != nil {
			return err
		} else if ownSum != sum {
			return errOtherContent
		}
	}
	if encoded := stripeclient.ConvertHeader(header); encoded.Attributes != own.info.Attributes {
		return t.compareAttributes(ctx, header.Key, encoded)
	}
	return nil
}

// compareAttributes reads the encoder's header of key again. Two replicas have different attributes if an upload was repeated with others.
func (t *task) compareAttributes(ctx context.Context, key uint32, encoded storage.FileInfo) error {
	ctx, cancel := context.WithTimeout(ctx, attributeTimeout)
	defer cancel()
	encoder := t.volume.FindMember(t.volume.PendingStripe.EncoderReplica)
	response, err := protocol.ReadCopy.Call(ctx, t.service.config.Peers.Client(encoder.GetLocation().GetAddress()),
		&protocol.ReadCopyRequest{Volume: t.volume.Id, Key: key, Digest: encoded.Digest[:]})
	if err == nil && encoded.Attributes != (storage.Attributes{Name: response.Name, ContentType: response.ContentType, ModifiedAt: response.ModifiedAtUnix}) {
		return errors.New("the stripe has other attributes than the copies of the encoder and the verifier")
	}
	return err
}
