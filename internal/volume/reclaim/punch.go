package reclaim

import (
	"context"
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// The first punch of a replica checks all its gaps, so it waits until the replica is due, or until
// a large one has 1/earlyPunchDivisor of garbage, which would soon cause a compaction.
const (
	earlyPunchDivisor = 20
	minEarlyPunchSize = 256 << 20
)

func isEarlyPunchDue(content *protocol.DeletedContent) bool {
	return content.SizeBytes >= minEarlyPunchSize && content.GarbageBytes >= content.SizeBytes/earlyPunchDivisor
}

// punchReplica follows an inspection of open that found garbage and no obstacle. It reports whether that garbage is all zeros.
// Otherwise the replica is compacted when it is due.
func (s *Service) punchReplica(ctx context.Context, open *replica.Replica, permitsFullPass bool) (isErased bool) {
	isIncremental, isComplete := open.Store().GetPunchState()
	if isComplete || !isIncremental && !permitsFullPass || s.manager.IsCompactionPaused() {
		return isComplete
	}
	// An encoder or a move may be reading a file that was deleted since, and would take its zeros for corruption.
	if volume := open.Volume(); volume.State != protocol.VolumeState_VOLUME_STATE_SEALED || volume.PendingStripe != nil || len(volume.Replicas) != replicaset.VoterCount {
		return false
	}
	err := open.Store().PunchGarbage(ctx, s.maintenance.GetCompactionThrottle(open.Store().Disk()))
	if err == nil {
		s.holePunches.Inc()
	} else if !errors.Is(err, storage.ErrNeedsCompaction) && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, storage.ErrClosed) && ctx.Err() == nil {
		s.config.Logger.Warn("hole punching failed, so the replica is compacted instead", "volume", open.VolumeID(), "error", err)
	}
	return err == nil
}
