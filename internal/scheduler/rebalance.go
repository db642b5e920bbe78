package scheduler

import (
	"cmp"
	"math"
	"slices"

	"github.com/mosaic-lens/smalti/internal/metadata"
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
	moved := make(map[uint32]bool)
	for _, source := range disks {
		isDone := func() bool { return len(targets) == 0 || source.getSettledUtilization() <= mean*(1+imbalanceTolerance) }
		if isDone() {
			continue
		}
		volumes, _ := p.state.ListServerVolumes(source.server.ID, 0, math.MaxInt)
		for index := 0; index < len(volumes) && !isDone(); index++ {
			if moved[volumes[index].ID] {
				continue
			}
			if change := p.planBalancingMove(volumes[index], source, targets); change != nil {
				changes, moved[change.Volume] = append(changes, change), true
				targets = slices.DeleteFunc(targets, isSaturated)
			}
		}
	}
	return changes, p.moveCount == 0 && len(disks) > 0
}

// planBalancingMove returns the change that moves a volume off source, or nil.
func (p *Planner) planBalancingMove(volume *metadata.Volume, source *disk, targets []*disk) *metadata.VolumeChange {
	if volume.State == metadata.Writable || len(volume.Replicas) > metadata.ReplicaCount {
		return nil
	}
	status, found := p.state.GetVolumeStatus(volume.ID)
	index := slices.IndexFunc(volume.Replicas, func(replica metadata.Replica) bool { return replica.Disk == source.ID })
	if !found || status.Epoch != volume.Epoch || index < 0 || status.LiveCount == 0 {
		return nil
	}
	v := &volumePlanner{Planner: p, VolumeStatus: status}
	sizeBytes := v.getMoveSize()
	sourceUtilization := float64(subtractOrZero(source.getSettledBytes(), sizeBytes)) / float64(source.CapacityBytes)
	staysBelowSource := func(d *disk) bool {
		return float64(d.getSettledBytes()+sizeBytes)/float64(d.CapacityBytes) <= sourceUtilization
	}
	if sizeBytes == 0 || !v.startMove(volume.Replicas[index], targets, staysBelowSource) {
		return nil
	}
	return v.Changes[0]
}
