package simulation

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/shardstore"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// No erasure without proof. While no fault has destroyed synced data, each saved file is at every instant in two replicas,
// or its volume has a stripe with every shard synced. The check reads only the disks.
var _ = register(&operations, operation{name: "count replicas and shards on the disks", weight: 1, needsStripes: true, run: func(s *simulation) bool {
	if s.maxSeverity > transient || !s.drawOneIn(4) {
		return false
	}
	copies, hasStripe := s.scanDisks(), s.findCompleteStripes()
	for _, f := range s.listLiveFiles() {
		replicas := filterElements(copies[f.savedContent.serial], func(c storedCopy) bool { return !strings.Contains(c.path, ".shard") })
		if !f.isImported && !hasStripe[f.volume] && len(slices.CompactFunc(replicas, func(a, b storedCopy) bool { return a.disk == b.disk })) < replicaset.Quorum {
			s.failf("Proof: %s has no stripe with all its shards, and only the copies %v", f.id, copies[f.savedContent.serial])
		}
	}
	return true
}})

// findCompleteStripes returns the volumes that would have every shard of a stripe after a power loss.
func (s *simulation) findCompleteStripes() map[uint32]bool {
	isComplete, indexes := map[uint32]bool{}, map[shard.StripeID]map[int]bool{}
	for _, d := range listDisks(s.listMachines(volumeRole)) {
		store, err := shardstore.Open(d.copyDevice(vfs.DropUnsynced), "/data")
		if err != nil {
			continue // A new disk has no directory.
		}
		ids, err := store.ListShards()
		require.NoError(s.t, err)
		for _, id := range ids {
			if indexes[id.Stripe] == nil {
				indexes[id.Stripe] = map[int]bool{}
			}
			indexes[id.Stripe][id.Index] = true
			encoded, _, err := store.ReadDescriptor(id)
			require.NoError(s.t, err)
			descriptor := new(protocol.ShardDescriptor)
			require.NoError(s.t, descriptor.UnmarshalVT(encoded))
			if stripe := descriptor.Volume.PendingStripe; len(indexes[id.Stripe]) == int(stripe.DataCount+stripe.ParityCount) {
				isComplete[descriptor.Volume.Id] = true
			}
		}
	}
	return isComplete
}
