package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/disk/shardstore"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// A rebuild reads the shard files themselves, since package shards opens only the disks that have had a grant.

type shardsByVolume map[uint32][]*protocol.StoredShard

func (d *Disk) newShardStore() *shardstore.Store { return shardstore.New(d.Guard(), d.Directory()) }

func (d *Disk) mayHaveShards() bool {
	ids, err := d.newShardStore().ListShardFiles()
	return len(ids) > 0 || err != nil
}

// listShardsOfDisks returns a slice that is parallel to disks.
func listShardsOfDisks(disks []*Disk) ([]shardsByVolume, error) {
	shards := make([]shardsByVolume, len(disks))
	var readers errgroup.Group
	for index, d := range disks {
		readers.Go(func() (err error) {
			if shards[index], err = d.listShards(); err != nil {
				return rpc.Errorf(rpc.Unavailable, "list the shards in %s: %w", d.Directory(), err)
			}
			return nil
		})
	}
	return shards, readers.Wait()
}

// listShards omits a shard whose descriptor is corrupt. It reads each descriptor once.
func (d *Disk) listShards() (shardsByVolume, error) {
	store := d.newShardStore()
	ids, err := store.ListShardFiles()
	if err != nil {
		return nil, err
	}
	shards := shardsByVolume{}
	for _, id := range ids {
		cached, isCached := d.shardVolumes.Load(id)
		if !isCached {
			descriptor, err := readShardDescriptor(store, id)
			if errors.Is(err, shardstore.ErrCorrupt) || errors.Is(err, diskguard.ErrBadSector) || errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				return nil, err
			}
			cached, _ = d.shardVolumes.LoadOrStore(id, descriptor.Volume.Id)
		}
		volumeID := cached.(uint32)
		shards[volumeID] = append(shards[volumeID], &protocol.StoredShard{Stripe: id.Stripe[:], Index: uint32(id.Index)})
	}
	return shards, nil
}

func readShardDescriptor(store *shardstore.Store, id shard.ID) (*stripeclient.Descriptor, error) {
	encoded, _, err := store.ReadDescriptor(id)
	if err != nil {
		return nil, err
	}
	descriptor, err := stripeclient.DecodeDescriptor(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: shard %s: %w", shardstore.ErrCorrupt, id, err)
	}
	return descriptor, nil
}

func (m *Manager) describeShard(_ context.Context, locator *protocol.ShardLocator) (*protocol.Evidence, error) {
	d := m.findSourceDisk(locator.Disk)
	if d == nil || len(locator.Stripe) != protocol.StripeIDSize {
		return nil, rpc.Errorf(rpc.Unavailable, "no working disk %016x has a shard of stripe %x", locator.Disk, locator.Stripe)
	}
	descriptor, err := readShardDescriptor(d.newShardStore(), shard.ID{Stripe: shard.StripeID(locator.Stripe), Index: int(locator.Index)})
	if err != nil {
		return nil, err
	}
	return &protocol.Evidence{VolumeId: descriptor.Volume.Id, Volume: descriptor.Volume, Manifest: describeManifest(descriptor)}, nil
}

// describeManifest returns nil if descriptor is nil.
func describeManifest(descriptor *stripeclient.Descriptor) *protocol.StripeManifest {
	if descriptor == nil {
		return nil
	}
	return &protocol.StripeManifest{
		Stripe: descriptor.ID[:], DescriptorDigest: descriptor.Digest, Keys: descriptor.Manifest.Keys(), ShardBytes: uint64(descriptor.BlockCount() * shard.BlockSize),
	}
}
