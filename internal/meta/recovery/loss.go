package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// declaredLoss is what the sources of a rebuild know of declarations of loss.
type declaredLoss struct {
	// record continues in the rebuilt state.
	record *metadata.LossRecord
	// nodes are the metadata nodes whose logs are evidence.
	nodes []*source
	// excluded names the disks and the metadata nodes that missed the last declaration.
	excluded []string
}

// excludeLostSources removes the disks that missed the last declaration of loss from their servers, and the
// servers that have no other disk.
func excludeLostSources(nodes []*source, servers *[]*source) (loss declaredLoss, err error) {
	loss.record = new(metadata.LossRecord)
	requiredEpochs := map[uint64]uint64{} // By incarnation; a disk without a position has 0.
	for _, described := range slices.Concat(nodes, *servers) {
		for _, position := range described.Positions {
			requiredEpochs[position.Incarnation] = max(requiredEpochs[position.Incarnation], position.GetRequiredLossEpoch())
			loss.record.MinEpoch = max(loss.record.MinEpoch, position.GetRequiredLossEpoch())
			loss.record.Epoch = max(loss.record.Epoch, loss.record.MinEpoch, position.LossEpoch)
		}
	}
	requiredEpochs[0] = loss.record.MinEpoch
	if loss.record.MinId, err = findDeclarationID(slices.Concat(nodes, *servers), loss.record.MinEpoch); err != nil {
		return loss, err
	}
	isLost := func(position *history.Position) bool {
		required := requiredEpochs[position.GetIncarnation()]
		return position != nil && (position.IsLost(required) || position.IsFromLostDeclaration(required) ||
			position.IsFromOtherDeclaration(loss.record.MinEpoch, loss.record.MinId))
	}
	for _, member := range nodes {
		if slices.ContainsFunc(member.Positions, isLost) {
			loss.excluded = append(loss.excluded, "the log of metadata node "+member.client.Address())
		} else {
			loss.nodes = append(loss.nodes, member)
		}
	}
	*servers = slices.DeleteFunc(*servers, func(server *source) bool {
		diskCount := len(server.Disks)
		for _, offer := range server.Offers {
			if isLost(offer.Position) {
				loss.excluded = append(loss.excluded, fmt.Sprintf("disk %016x at %s", offer.Disk, server.client.Address()))
				server.Disks = slices.DeleteFunc(server.Disks, func(status *protocol.DiskStatus) bool { return status.Disk == offer.Disk })
			}
		}
		server.Positions = slices.DeleteFunc(server.Positions, isLost)
		return len(server.Disks) == 0 && diskCount > 0
	})
	return loss, nil
}

// findDeclarationID returns the id of the declaration that made epoch the minimum, or 0 if no source knows it.
func findDeclarationID(sources []*source, epoch uint64) (id uint64, err error) {
	addresses := map[uint64][]string{}
	for _, described := range sources {
		for _, position := range described.Positions {
			if position.MinLossEpoch == epoch && position.MinLossId != 0 {
				id = position.MinLossId
				addresses[id] = slices.Compact(append(addresses[id], described.client.Address()))
			}
		}
	}
	if len(addresses) > 1 {
		return 0, fmt.Errorf("diverged histories have declared each other's disks lost, and their sources are at %v. "+
			"Keep one group: stop the volume servers of the others, and restart their metadata nodes on empty directories",
			slices.SortedFunc(maps.Values(addresses), slices.Compare))
	}
	return id, nil
}
