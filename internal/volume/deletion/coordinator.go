package deletion

import (
	"context"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// Delete commits a tombstone, and has two replicas sync it. It returns the size of the file, or 0 if no copy is left.
func (s *Service) Delete(ctx context.Context, r *replica.Replica, key uint32) (size int64, err error) {
	size = s.reads.NewReader(r).FindSize(ctx, key)
	if !r.IsDeleted(key) {
		if err := r.CommitDelete(ctx, key); err != nil {
			return 0, err
		}
	}
	return size, s.ReplicateTombstone(ctx, r.PackFile(key), r.Volume(), r.ListAddresses())
}

// ReplicateTombstone follows the commit of a delete of file. It returns nil once two voters among
// the servers at addresses, which are those of volume, have synced the tombstone. It also does
// if each server has either synced it or never stored the file, since a rebuild then finds no copy.
func (s *Service) ReplicateTombstone(ctx context.Context, file uint64, volume *protocol.Volume, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	replicaCount := max(len(addresses), len(volume.GetReplicas()), replicaset.VoterCount)
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	round := tombstoneRound{service: s, volume: volume, pendingCount: len(addresses), refusalDelay: s.refusalDelay}
	results := make(chan tombstoneResult, len(addresses))
	round.tombstone = pendingTombstone{file, results}
	for _, address := range addresses {
		s.startPersistTombstone(tombstoneTarget{address, volume.FindNewestDiskAt(address)}, round.tombstone)
	}
	for (round.pendingCount > 0 || round.movedVolumes != nil) && ctx.Err() == nil {
		select {
		case result := <-results:
			if round.addResult(result); volume.HasDeleteQuorum(round.voterCount, round.replicaIDs) {
				return nil
			} else if round.pendingCount == 0 {
				round.resolveRefusals(ctx)
			}
		case <-round.refusalTimeout:
			round.resolveRefusals(ctx)
		case moved := <-round.movedVolumes:
			if moved != nil {
				return s.ReplicateTombstone(ctx, file, moved, s.listMemberAddresses(moved))
			}
			round.movedVolumes = nil
		case <-ctx.Done():
			round.failures = append(round.failures, fmt.Errorf("%d of the servers %v have not answered", round.pendingCount, addresses))
		}
	}
	if round.safeCount == replicaCount {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "the file is deleted, but fewer than %d replicas have recorded that, counting a move as one, so repeat the delete: %v; "+
		"for a server that is lost, run smalti admin drain --no-wait", replicaset.Quorum, round.failures)
}

func (s *Service) listMemberAddresses(volume *protocol.Volume) []string {
	addresses := make([]string, len(volume.Replicas))
	for index, member := range volume.Replicas {
		if addresses[index] = member.Location.GetAddress(); member.Server == s.session.ServerID() {
			addresses[index] = s.session.Address()
		}
	}
	return addresses
}

// isDeleteVoter reports whether the server at address counts for a delete, whichever replica it answers for.
// The target of a move counts only through protocol.Volume.HasDeleteQuorum.
func (s *Service) isDeleteVoter(volume *protocol.Volume, address string) bool {
	return slices.ContainsFunc(volume.GetReplicas(), func(member *protocol.VolumeMember) bool {
		isLocal := member.Server == s.session.ServerID() && address == s.session.Address()
		return (isLocal || member.Location.GetAddress() == address) && volume.HasWitnessAt(member.Location.GetAddress())
	})
}
