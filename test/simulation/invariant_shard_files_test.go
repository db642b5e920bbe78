package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/shardstore"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// The scrub must find and repair all damage, whatever the status says, so that the faults of two rounds do not add up.
var _ = register(&invariants, invariant{name: "Shard files", checkConverged: func(s *simulation) error {
	if !s.hasStripes() {
		return nil
	}
	request := new(protocol.ListVolumesRequest)
	for _, volume := range s.listEncodedVolumes() {
		request.Volumes = append(request.Volumes, volume.Id)
	}
	response, err := callMetadata(s, protocol.ListVolumes, request)
	for _, volume := range response.GetVolumes() {
		for _, member := range volume.Stripe.GetMembers() {
			id, server := shard.ID{Stripe: stripeclient.GetID(volume.Stripe), Index: int(member.Index)}, s.findMachine(member.Address)
			if server == nil || !slices.ContainsFunc(server.disks, func(d *disk) bool { return hasIntactShard(d, id) }) {
				err = errors.Join(err, fmt.Errorf("%s has no intact shard %s of volume %d", member.Address, id, volume.Id))
			}
		}
	}
	return err
}})

func hasIntactShard(d *disk, id shard.ID) bool {
	store, err := shardstore.Open(d.device.Clone(), "/data")
	if err != nil {
		return false
	}
	_, blockCount, err := store.ReadDescriptor(id)
	block := make([]byte, shard.BlockSize)
	for index := range blockCount {
		if store.ReadBlocks(id, index, block) != nil || !id.IsBlockValid(index, block) {
			return false
		}
	}
	return err == nil
}

var _ = register(&rarePaths,
	rarePath{name: "a read decodes a shard", counter: "smalti_volume_degraded_reads_total"},
	rarePath{name: "a corrupt shard is found", counter: "smalti_volume_corrupt_shards_total"},
	rarePath{name: "a shard is rebuilt", counter: "smalti_volume_rebuilt_shards_total"},
	rarePath{name: "a shard is erased", counter: "smalti_volume_erased_shards_total"},
)
