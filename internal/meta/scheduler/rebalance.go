package scheduler

import (
	"cmp"
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// imbalanceTolerance is how far above the mean utilization a disk may stay, as
// a fraction of that mean.
const imbalanceTolerance = 0.05

// getSettledBytes returns the bytes of the volumes that have stopped growing,
// once the running moves are complete.
func (d *disk) getSettledBytes() uint64 {
	return subtractOrZero(d.ReservedBytes, d.writableBytes+d.departures.bytes)
}

func (d *disk) getSettledUtilization() float64 {
	return float64(d.getSettledBytes()) / float64(max(d.CapacityBytes, 1))
}

// PlanRebalance returns moves from disks above the mean utilization to disks
// below it. A move never makes its target fuller than its source, so repeated
// rounds end. balanced is true if no move is running or possible.
func (p *Planner) PlanRebalance() (changes []*metadata.VolumeChange, balanced bool) {
	if p.isUsageInconsistent {
		return nil, false
	}
	disks := slices.DeleteFunc(slices.Clone(p.disks), func(d *disk) bool { return d.health != Reachable || !d.isInService() })
	var settledBytes, capacityBytes float64
	for _, d := range disks {
		settledBytes += float64(d.getSettledBytes())
		capacityBytes += float64(d.CapacityBytes)
	}
	mean := settledBytes / max(capacityBytes, 1)
	slices.SortFunc(disks, func(a, b *disk) int { return cmp.Compare(b.getSettledUtilization(), a.getSettledUtilization()) })

	targets := slices.Clone(disks)
	isSaturated := func(d *disk) bool {
		return d.getSettledUtilization() >= mean || !p.unlimited && !d.arrivals.admits(0, largeCopiesPerDisk, smallJobBytesPerDisk)
	}
	targets = slices.DeleteFunc(targets, isSaturated)
	// moved has the volumes as they will be after the changes so far.
	moved := make(map[uint32]metadata.VolumeStatus)
	for _, source := range disks {
		isDone := func() bool { return len(targets) == 0 || source.getSettledUtilization() <= mean*(1+imbalanceTolerance) }
		if isDone() {
			continue
		}
		volumes, _ := p.state.ListServerVolumes(source.server.ID, 0, math.MaxInt)
		for index := 0; index < len(volumes) && !isDone(); index++ {
			status, found := moved[volumes[index].ID]
			if !found {
				status, found = p.state.GetVolumeStatus(volumes[index].ID)
			}
			if v := (&volumePlanner{Planner: p, VolumeStatus: status}); found && v.startBalancingMove(source, targets) {
				changes, moved[v.ID] = append(changes, v.Changes[0]), predictMove(status, v.Changes[0])
				targets = slices.DeleteFunc(targets, isSaturated)
			}
		}
	}
	return changes, p.moveCount == 0 && len(disks) > 0 && !slices.ContainsFunc(p.disks, (*disk).isBrieflySilent)
}

// startBalancingMove adds the change that moves the volume off source, if that helps.
func (v *volumePlanner) startBalancingMove(source *disk, targets []*disk) (started bool) {
	index := slices.IndexFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool { return replica.Disk == source.ID })
	sizeBytes := v.getMoveSize()
	if v.State == metadata.Writable || v.Stripe != nil || v.PendingStripe != nil || v.LiveCount == 0 || sizeBytes == 0 || index < 0 || v.ReplicaSet().IsMoving(v.Replicas[index]) {
		return false
	}
	keepsBound := v.newCopysetFilter(v.Replicas[index], 1)
	return v.startMove(v.Replicas[index], targets, func(d *disk) bool { return getGapAfterMove(source, d, sizeBytes) >= 0 && keepsBound(d) })
}

// predictMove returns status as it will be after move is applied.
func predictMove(status metadata.VolumeStatus, move *metadata.VolumeChange) metadata.VolumeStatus {
	volume := *status.Volume
	volume.Replicas = append(slices.Clip(volume.Replicas),
		metadata.ReplicaPlacement{ID: volume.NextReplica, Server: move.Target.Server, Disk: move.Target.Disk, Replaces: move.Replica})
	volume.Epoch++
	volume.NextReplica++
	status.Volume, status.Statuses = &volume, append(status.Statuses, metadata.ReplicaStatus{})
	return status
}
