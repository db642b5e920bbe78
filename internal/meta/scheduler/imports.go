package scheduler

import (
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// ErrTargetsUnreachable is an ErrNoTarget that may end when servers return.
var ErrTargetsUnreachable = fmt.Errorf("%w, but unreachable ones may", ErrNoTarget)

// PlanPart returns a part of an imported volume, without its secret, or ErrNoTarget.
// Like a move, it may take the space that writable volumes have not used yet.
func (p *Planner) PlanPart(sizeBytes uint64) (*metadata.NewVolume, error) {
	part, disks := &metadata.NewVolume{SizeLimitBytes: sizeBytes}, []*disk(nil)
	getLoad := (*disk).getUtilization
	if sizeBytes == 0 {
		// An empty part changes no utilization, so all would get the same disks. The random order of p.disks spreads them.
		getLoad = func(*disk) float64 { return 0 }
	}
	for range replicaset.VoterCount {
		chosen := p.chooseVolumeDisk(disks, func(d *disk) bool { return d.canTakeMove(sizeBytes) }, getLoad)
		if chosen != nil && p.isConfined(chosen, disks) && p.mustSpread(disks, func(d *disk) bool { return d.getBytesAvailableForMove() > sizeBytes }) {
			chosen = nil
		}
		if chosen == nil && replicaset.HasUploadQuorum(len(disks)) {
			// Two replicas can save files. The third catches up when it returns.
			chosen = p.chooseVolumeDisk(disks, func(d *disk) bool {
				return d.getPlacementHealth() == Unreachable && d.getBytesAvailableForMove() > sizeBytes
			}, getLoad)
		}
		if chosen == nil && sizeBytes == 0 {
			// An empty part only records deletes, which must work on full disks, and with one dead server.
			isEligible := func(d *disk) bool {
				return d.getPlacementHealth() == Reachable || replicaset.HasUploadQuorum(len(disks))
			}
			if chosen = p.chooseVolumeDisk(disks, isEligible, getLoad); chosen != nil {
				disks, part.Replicas = append(disks, chosen), append(part.Replicas, chosen.reserve(0, chosen.ReservedBytes+chosen.headroomBytes))
				continue
			}
		}
		if chosen == nil {
			return nil, p.explainUnplacedPart(sizeBytes)
		}
		disks, part.Replicas = append(disks, chosen), append(part.Replicas, chosen.reserve(sizeBytes, chosen.pendingUploadBytes))
	}
	return part, nil
}

func (p *Planner) explainUnplacedPart(sizeBytes uint64) error {
	isAwaited := func(d *disk) bool { return d.health == Unreachable }
	mayHaveRoom := func(d *disk) bool { return d.health != Dead && d.getBytesAvailableForMove() >= sizeBytes }
	if slices.ContainsFunc(p.disks, isAwaited) && len(p.extendCopyset(nil, mayHaveRoom)) == replicaset.VoterCount {
		return ErrTargetsUnreachable
	}
	return ErrNoTarget
}

// awaitsImportedFiles reports whether a part stays unsealed for a pass that runs or is still to come.
// A seal does no harm, but the pass would have to add a part.
func (v *volumePlanner) awaitsImportedFiles() bool {
	return v.Import != nil && (v.Import.Session != 0 || !v.Import.IsSwitched) && v.TakesImportedFiles() && v.ages.State < maxWritableAge
}

// isBeingImported reports whether a part needs its reservation for the files of a running pass, or a volume for those of a restore.
func (v *volumePlanner) isBeingImported() bool {
	return v.awaitsImportedFiles() && v.Import.Session != 0 || v.IsBeingRestored()
}
