package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// Every conversion ends, and the disks must then bear out the status: the files of an encoded volume outlast any ParityCount of its shards.
var _ = register(&invariants, invariant{name: "Stripes", checkConverged: checkConversionsEnded, checkAfterConvergence: func(s *simulation) error {
	if !s.hasStripes() {
		return nil
	}
	s.waitForConvergence()
	for _, volume := range drawSubset(s, s.listEncodedVolumes(), 1) {
		var stopped []*machine
		for _, shard := range drawSubset(s, volume.Stripe.Shards, len(volume.Stripe.Shards)) {
			// A read needs a replica, and after a restart of the metadata nodes a quorum of them.
			candidate := append(slices.Clone(stopped), s.findMachine(shard.Address))
			replicas := filterElements(volume.Replicas, func(replica *protocol.ReplicaDetail) bool {
				return !slices.Contains(candidate, s.findMachine(replica.Address))
			})
			shards := filterElements(volume.Stripe.Shards, func(other *protocol.ShardDetail) bool {
				return slices.Contains(candidate, s.findMachine(other.Address))
			})
			if len(replicas) >= replicaset.Quorum && len(shards) <= int(volume.Stripe.ParityCount) {
				stopped = candidate
			}
		}
		s.logf("reading volume %d without %v", volume.Id, stopped)
		s.round.severity = max(s.round.severity, transient)
		restorePower := s.cutPower(stopped...)
		// No repair begins this early.
		if err := s.readFiles(filterElements(s.listLiveFiles(), func(f *file) bool { return f.volume == volume.Id })); err != nil {
			return fmt.Errorf("without %v: %w\n%v", stopped, err, volume)
		}
		restorePower()
		s.waitForConvergence()
	}
	return nil
}})

func checkConversionsEnded(s *simulation) error {
	if !s.hasStripes() {
		return nil
	}
	status, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
	if encoding := status.GetEncoding(); encoding.GetPendingVolumeCount()+encoding.GetConvertingVolumeCount() > 0 {
		err = errors.Join(err, fmt.Errorf("conversions have not ended: %v", encoding))
	}
	return err
}
