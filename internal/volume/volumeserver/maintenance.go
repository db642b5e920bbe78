package volumeserver

import (
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/internal/volume/reclaim"
	"github.com/mosaic-lens/smalti/internal/volume/repair"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// maintainedReplica implements maintenance.Target.
type maintainedReplica struct {
	repair.Repairer
	reclaimer *reclaim.Service
}

func (s *Server) newMaintainedReplica(local *replica.Replica) maintenance.Target {
	return maintainedReplica{s.repairs.NewRepairer(local), s.reclaimer}
}

func (r maintainedReplica) RecordComparison(uncommitted bitmap.Bitmap, isComplete bool) error {
	kept, err := r.reclaimer.DiscardAbandoned(r.Replica, uncommitted)
	if err != nil {
		return err
	}
	return r.Repairer.RecordComparison(kept, isComplete)
}
