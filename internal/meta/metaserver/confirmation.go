package metaserver

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// IsHistoryConfirmed implements statuspage.MetadataService.
func (s *Server) IsHistoryConfirmed() bool { return s.confirmation.IsHistoryConfirmed() }

// ListWaitingVolumes implements statuspage.MetadataService.
func (s *Server) ListWaitingVolumes() map[string][]uint32 { return s.confirmation.ListWaitingVolumes() }

// AwaitsUnknownVolumes implements statuspage.MetadataService. It is false during a rolling upgrade, which a declaration of loss would finalize.
func (s *Server) AwaitsUnknownVolumes() bool {
	return s.state.ClusterVersion() >= version.Cluster5 && s.state.CountUnseenVolumes() > 0
}

// HasUnseenRebuildRanges implements statuspage.MetadataService.
func (s *Server) HasUnseenRebuildRanges() bool { return s.state.HasUnseenRebuildRanges() }

// isAwaitedAsWitness implements controller.Config.IsAwaitedAsWitness.
func (s *Server) isAwaitedAsWitness(server uint32) bool {
	return !s.liveness.IsReachable(server) && !s.IsHistoryConfirmed()
}

// canRoute reports whether a running server has a replica of a volume. That replica commits a delete even if the volume is unconfirmed.
func (s *Server) canRoute(id uint32) bool {
	volume := s.state.Volume(id)
	return volume != nil && slices.ContainsFunc(volume.Replicas, func(replica metadata.ReplicaPlacement) bool {
		return s.liveness.IsReachable(replica.Server) && s.state.Server(replica.Server).HasDisk(replica.Disk)
	})
}

func (s *Server) serveConfirmVolume(ctx context.Context, request *protocol.ConfirmRequest) (*protocol.ConfirmResponse, error) {
	read, err := s.runReadRound(ctx)
	if err != nil {
		return nil, err
	}
	mayBeSaved, err := s.confirmation.ConfirmVolume(ctx, read.deadline, request.Volume, request.Key)
	return &protocol.ConfirmResponse{MayBeSaved: mayBeSaved}, err
}

// confirmLookup returns a read that has what the replicas know of the volume or file of l.
func (r linearizableRead) confirmLookup(ctx context.Context, l lookup) (confirmed linearizableRead, mayBeSaved bool, err error) {
	s := r.server
	var key *uint32
	if volume := s.state.Volume(l.Volume); l.isFile && !l.wasSaved && volume != nil && s.state.MayLackCommits(volume) &&
		verifyID(volume, l.ID) && s.state.FileState(l.Volume, l.Key()) == metadata.NotSaved {
		key = new(l.Key())
	} else if l.wasConfirmed {
		return r, false, nil
	}
	if mayBeSaved, err = s.confirmation.ConfirmVolume(ctx, r.deadline, l.Volume, key); err != nil {
		return r, false, err
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline)
	defer cancel()
	r.round, err = s.log.Read(ctx)
	return r, mayBeSaved, err
}
