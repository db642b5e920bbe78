package deletion

import (
	"context"
	"fmt"
	"slices"
	"time"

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
		if err := s.session.Delete(ctx, r.PackFile(key)); err != nil {
			return 0, err
		}
		r.MarkDeleted([]uint32{key})
	}
	return size, s.ReplicateTombstone(ctx, r.PackFile(key), r.Volume(), r.ListAddresses())
}

// ReplicateTombstone follows the commit of a delete of file. It returns nil once two voters among
// the servers at addresses, which are those of volume, have synced the tombstone. It also does
// if each server has either synced it or never stored the file, since a rebuild then finds no copy.
func (s *Service) ReplicateTombstone(ctx context.Context, file uint64, volume *protocol.Volume, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	replicaCount, safeCount, voterCount := max(len(addresses), len(volume.GetReplicas()), replicaset.VoterCount), 0, 0
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	voterResults, learnerResults := make(chan tombstoneResult, len(addresses)), make(chan tombstoneResult, len(addresses))
	for _, address := range addresses {
		results := learnerResults
		if s.isDeleteVoter(volume, address) {
			results = voterResults
		}
		s.startPersistTombstone(tombstoneTarget{address, volume.FindNewestDiskAt(address)}, pendingTombstone{file, results})
	}
	var failures []error
	var replicaIDs []uint32
	var movedVolumes chan *protocol.Volume // Not nil while a lookup is in progress.
	for pendingCount := len(addresses); (pendingCount > 0 || movedVolumes != nil) && ctx.Err() == nil; {
		var result tombstoneResult
		select {
		case moved := <-movedVolumes:
			if moved != nil {
				return s.ReplicateTombstone(ctx, file, moved, s.listMemberAddresses(moved))
			}
			movedVolumes = nil
			continue
		case result = <-voterResults:
			if result.err == nil {
				voterCount++
			}
		case result = <-learnerResults:
		case <-ctx.Done():
			result.err = fmt.Errorf("%d of the servers %v have not answered", pendingCount, addresses)
		}
		pendingCount--
		if replicaIDs = append(replicaIDs, result.replicaID); volume.HasDeleteQuorum(voterCount, replicaIDs) {
			return nil
		}
		err := result.err
		if err == nil || rpc.CodeOf(err) == rpc.NotFound {
			safeCount++
		}
		if err != nil {
			failures = append(failures, err)
		}
		// The source of a move refuses once the move has ended, which makes the learner a voter.
		if rpc.CodeOf(err) == rpc.Misdirected {
			lookupResult := make(chan *protocol.Volume, 1)
			movedVolumes = lookupResult
			s.workers.Go(func() { lookupResult <- s.findMovedVolume(ctx, volume) })
		}
	}
	if safeCount == replicaCount {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "the file is deleted, but fewer than %d replicas have recorded that, counting a move as one, so repeat the delete: %v; "+
		"for a server that is lost, run smalti admin drain --no-wait", replicaset.Quorum, failures)
}

// findMovedVolume returns the current state of volume if a move has ended since, and nil otherwise or after an error.
func (s *Service) findMovedVolume(ctx context.Context, volume *protocol.Volume) *protocol.Volume {
	if _, err := s.session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout)); err != nil {
		return nil
	}
	volumes, err := s.session.FindVolumes(ctx, []uint32{volume.GetId()})
	if err != nil {
		return nil
	}
	current := volumes[volume.GetId()]
	for _, member := range current.GetReplicas() {
		wasVoter := func(earlier *protocol.VolumeMember) bool { return earlier.Id == member.Id && earlier.IsVoter() }
		if member.IsVoter() && !slices.ContainsFunc(volume.GetReplicas(), wasVoter) {
			return current
		}
	}
	return nil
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
