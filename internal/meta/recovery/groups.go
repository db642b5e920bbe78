package recovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// addDescriptors adds a report for each stripe of which the reports have a shard and no manifest.
// With its index replicas present, a volume needs none.
func (s *serverSet) addDescriptors(ctx context.Context, ids []uint32, reports map[uint32][]*protocol.Evidence) error {
	completed := make([][]*protocol.Evidence, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	for index, id := range ids {
		if completed[index] = reports[id]; slices.ContainsFunc(reports[id], func(evidence *protocol.Evidence) bool { return len(evidence.Shards) > 0 }) {
			group.Go(func() (err error) {
				completed[index], err = s.appendDescriptors(ctx, reports[id])
				return err
			})
		}
	}
	err := group.Wait()
	for index, id := range ids {
		reports[id] = completed[index]
	}
	return err
}

func (s *serverSet) appendDescriptors(ctx context.Context, reports []*protocol.Evidence) ([]*protocol.Evidence, error) {
	completed := slices.Clip(reports)
	for _, holder := range reports {
		for _, stored := range holder.Shards {
			if slices.ContainsFunc(completed, func(other *protocol.Evidence) bool { return bytes.Equal(other.Manifest.GetStripe(), stored.Stripe) }) {
				continue
			}
			described, err := s.describeShard(ctx, &protocol.ShardLocator{Disk: holder.Disk, Stripe: stored.Stripe, Index: stored.Index})
			if err != nil {
				return nil, err
			}
			// The encoder's description is older than any other that has issued the stripe.
			if slices.ContainsFunc(reports, func(other *protocol.Evidence) bool {
				return bytes.Equal(other.Volume.GetSecret(), described.Volume.GetSecret()) && other.Volume.GetNextStripe() >= described.Volume.GetNextStripe()
			}) {
				described.Volume = nil
			}
			completed = append(completed, described)
		}
	}
	return completed, nil
}

func (s *serverSet) describeShard(ctx context.Context, locator *protocol.ShardLocator) (*protocol.Evidence, error) {
	disk := s.present[locator.Disk]
	if err := disk.reader.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer disk.reader.Release(1)
	described, err := protocol.DescribeShard.Call(ctx, disk.server.client, locator)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", disk.server.client.Address(), err)
	}
	return described, nil
}

// addEncoding returns the encoding of volume, and adds its group and the disks of that to the plan.
func (p *planner) addEncoding(volume *MergedVolume) metadata.Encoding {
	encoding, placement := metadata.Encoding{NextStripe: volume.NextStripe}, volume.Stripe
	if placement == nil {
		return encoding
	}
	if p.summary.EncodedVolumeCount++; volume.isUndecodable() {
		p.summary.UndecodableVolumes = append(p.summary.UndecodableVolumes, volume.Id)
	}
	encoding.Stripe = &metadata.Stripe{
		Number: placement.Number, Group: p.ensureGroup(placement), ShardBytes: placement.ShardBytes, TimeUnix: placement.TimeUnix, IsRetiring: placement.IsRetiring,
	}
	copy(encoding.Stripe.ID[:], placement.Id)
	copy(encoding.Stripe.DescriptorDigest[:], placement.DescriptorDigest)
	return encoding
}

// ensureGroup ignores placement.Group: catalogs may know one id at different epochs, or from different logs.
func (p *planner) ensureGroup(placement *protocol.Stripe) *metadata.Group {
	key := []byte{byte(placement.DataCount), byte(placement.ParityCount)}
	for _, placed := range placement.Members {
		key = binary.LittleEndian.AppendUint64(append(key, byte(placed.Index)), placed.Disk)
	}
	if group := p.groups[string(key)]; group != nil {
		return group
	}
	group := &metadata.Group{
		ID: uint32(len(p.cluster.Groups) + 1), Epoch: 1, Code: codec.Code{DataCount: int(placement.DataCount), ParityCount: int(placement.ParityCount)},
	}
	for _, placed := range placement.Members {
		server := p.servers.findServerID(&protocol.VolumeMember{Disk: placed.Disk, Location: &protocol.Location{Address: placed.Address}})
		group.Members = append(group.Members, metadata.ShardMember{Index: placed.Index, Server: server, Disk: placed.Disk})
	}
	p.groups[string(key)], p.cluster.Groups = group, append(p.cluster.Groups, group)
	return group
}
