package scheduler

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// minWritableCount leaves a choice of volumes when a server of a small cluster fails.
	minWritableCount = 8
	maxWritableCount = 8192
	// maxCreationsPerRound bounds the size of a command and the work of a round.
	maxCreationsPerRound = 512
	// idleDiskDivisor lets an eighth of the disks be without a writable volume.
	// Without that slack, each full volume would be followed by one on the same
	// three disks, and emptier disks would never catch up.
	idleDiskDivisor = 8
	// drainKeyCount leaves keys for the assigns that arrive while a drain takes effect.
	drainKeyCount = fileid.KeyLimit / 16 * 15
)

// IsFilled reports whether uploads have used up the bytes or the keys of a volume.
func IsFilled(status metadata.VolumeStatus) bool {
	return status.SizeBytes() >= status.SizeLimitBytes || status.NextKey >= drainKeyCount
}

// isFull reports whether a writable volume has run out of bytes, keys or disk space, or is outdated.
func (p *Planner) isFull(status metadata.VolumeStatus) bool {
	return !isArchive(status.Volume) && p.isOnNearlyFullDisk(status.Volume) || IsFilled(status) || p.outdated[status.ID]
}

// PlanCreations returns the volumes to create, without their secrets, or nil.
// spareCount is the number of volumes that are expected to fill before the next
// creation takes effect. Full volumes count as drained, so the result should be
// proposed before the changes of the same round.
//
// Nearly every disk gets one writable volume, disjoint from those of the other
// disks if possible, so that uploads can use the whole cluster. Only volumes that
// fill quickly make it more than that, and tiny ones are grouped on fewer disks. Each of requiredRacks gets at least one.
func (p *Planner) PlanCreations(spareCount int, requiredRacks ...string) *metadata.CreateVolumes {
	targetCount := minWritableCount + spareCount
	var healthyCount, usableCount int
	for _, status := range p.writable {
		if !slices.ContainsFunc(status.Replicas, func(replica metadata.ReplicaPlacement) bool { return !p.getDisk(replica).takesUploads() }) {
			healthyCount++
		}
		if replicaset.HasUploadQuorum(p.CountAvailableReplicas(status.Volume)) {
			usableCount++
		}
	}
	command := &metadata.CreateVolumes{ExpectedNextVolume: p.nextVolume, Volumes: p.planGroups(healthyCount, spareCount)}
	healthyCount, usableCount = healthyCount+len(command.Volumes), usableCount+len(command.Volumes)
	hasBottleneck := p.hasBottleneck((*disk).takesUploads)
	for len(command.Volumes) < p.getCreationLimit() {
		disks := p.chooseDisjointCopyset()
		for ; disks == nil && len(requiredRacks) > 0; requiredRacks = requiredRacks[1:] {
			disks = p.chooseRackCopyset(requiredRacks[0])
		}
		if disks != nil {
			healthyCount++
			usableCount++
			command.Volumes = append(command.Volumes, p.reserveVolume(disks))
			continue
		}
		hasIdleDisks := p.hasTooManyIdleDisks(func(d *disk) bool { return d.writableCount == 0 })
		if healthyCount >= targetCount && !hasIdleDisks {
			break
		}
		disks = p.chooseCopyset(nil, Reachable)
		if hasBottleneck {
			disks = p.omitBottleneck(disks)
		}
		if len(disks) == replicaset.VoterCount {
			if healthyCount >= targetCount && disks[0].writableCount > 0 {
				break
			}
			healthyCount++
		} else if replicaset.HasUploadQuorum(len(disks)) && (usableCount < targetCount || hasIdleDisks && disks[0].writableCount == 0) {
			disks = p.completeDegradedCopyset(disks, usableCount)
		}
		if len(disks) < replicaset.VoterCount {
			break
		}
		usableCount++
		command.Volumes = append(command.Volumes, p.reserveVolume(disks))
	}
	for ; usableCount < minClassVolumeCount && p.classes.count > 0 && len(command.Volumes) < p.getCreationLimit(); usableCount++ {
		disks := p.chooseSharedCopyset(nil, usableCount)
		if disks == nil {
			break
		}
		command.Volumes = append(command.Volumes, p.reserveSharedVolume(disks))
	}
	if len(command.Volumes) == 0 {
		return nil
	}
	return command
}

// omitBottleneck removes the busiest disk of a replica set, if it has a writable volume and an unreachable disk can replace it.
func (p *Planner) omitBottleneck(disks []*disk) []*disk {
	const last = replicaset.VoterCount - 1
	sorted := slices.SortedStableFunc(slices.Values(disks), func(a, b *disk) int { return a.writableCount - b.writableCount })
	if len(sorted) > last && sorted[last].writableCount > sorted[0].writableCount && len(p.chooseCopyset(sorted[:last:last], Unreachable)) > last {
		return sorted[:last]
	}
	return disks
}

// completeDegradedCopyset adds an unavailable disk to two reachable ones. usableCount volumes can take uploads already.
func (p *Planner) completeDegradedCopyset(disks []*disk, usableCount int) []*disk {
	// Two replicas can save files. The third catches up when it returns.
	disks = p.chooseCopyset(disks, Unreachable)
	// A replica on a dead server moves at once if it can, which drains the volume.
	if usableCount == 0 || !p.hasMoveTarget(disks) {
		disks = p.chooseCopyset(disks, Dead)
	}
	return disks
}

func (p *Planner) getCreationLimit() int {
	return min(maxCreationsPerRound, maxWritableCount-len(p.writable))
}

// markIfDisjoint marks the disks of a writable volume if all are available and none
// is marked. Assigns choose volumes the same way, in the order of their ids, so a
// saturated cluster loads the marked disks equally and may leave the others idle.
func markIfDisjoint(disks []*disk) {
	if !slices.ContainsFunc(disks, func(d *disk) bool { return d.hasDisjointVolume || !d.takesUploads() }) {
		for _, d := range disks {
			d.hasDisjointVolume = true
		}
	}
}

// chooseDisjointCopyset returns a replica set of disks without a disjoint volume,
// or nil if those are few or would separate the replicas less than other disks.
func (p *Planner) chooseDisjointCopyset() []*disk {
	isIdle := func(d *disk) bool { return !d.hasDisjointVolume }
	if !p.hasTooManyIdleDisks(isIdle) {
		return nil
	}
	disks := p.extendCopyset(nil, func(d *disk) bool { return isIdle(d) && d.getPlacementHealth() == Reachable && d.canTakeVolume() })
	if len(disks) < replicaset.VoterCount {
		return nil
	}
	const last = replicaset.VoterCount - 1
	peers := disks[:last:last]
	if best := p.chooseCopyset(peers, Reachable)[last]; countSingleDomainLevels(best, peers) < countSingleDomainLevels(disks[last], peers) {
		return nil
	}
	return disks
}

// chooseRackCopyset returns a replica set with a disk in rack, or nil if there is
// none or an available disk of that rack has a writable volume.
func (p *Planner) chooseRackCopyset(rack string) []*disk {
	isInRack := func(d *disk) bool { return d.server.Rack == rack && d.takesUploads() }
	if slices.ContainsFunc(p.disks, func(d *disk) bool { return isInRack(d) && d.writableCount > 0 }) {
		return nil
	}
	first := p.chooseVolumeDisk(nil, func(d *disk) bool { return isInRack(d) && d.canTakeVolume() }, (*disk).getUtilization)
	if first == nil {
		return nil
	}
	if disks := p.chooseCopyset([]*disk{first}, Reachable); len(disks) == replicaset.VoterCount {
		return disks
	}
	return nil
}

func (p *Planner) hasTooManyIdleDisks(isIdle func(*disk) bool) bool {
	if p.grouping.length > 0 {
		return false // Groups leave most disks idle by design.
	}
	var eligibleCount, idleCount int
	for _, d := range p.disks {
		if d.isEligibleForVolume() {
			eligibleCount++
			if isIdle(d) {
				idleCount++
			}
		}
	}
	return idleCount > eligibleCount/idleDiskDivisor
}

func (d *disk) isEligibleForVolume() bool {
	return d.getPlacementHealth() == Reachable && d.isInService() && d.canTakeVolume()
}

// hasMoveTarget reports whether a replica of a writable volume could move to a disk beside peers.
func (p *Planner) hasMoveTarget(peers []*disk) bool {
	return len(p.extendCopyset(peers, func(d *disk) bool { return d.canTakeMove(d.getMinVolumeBytes()) })) > len(peers)
}

// chooseCopyset extends disks with disks of the given health that have room.
func (p *Planner) chooseCopyset(disks []*disk, health Health) []*disk {
	return p.extendCopyset(disks, func(d *disk) bool { return d.getPlacementHealth() == health && d.canTakeVolume() })
}

// extendCopyset adds as many eligible disks as it can, up to a full replica set.
// It prefers a copyset in use, the fewest writable volumes, and then the lowest utilization.
func (p *Planner) extendCopyset(disks []*disk, isEligible func(*disk) bool) []*disk {
	getLoad := func(d *disk) float64 { return float64(d.writableCount) + d.getUtilization() + d.jitter }
	for len(disks) < replicaset.VoterCount {
		mustSpread := p.mustSpread(disks, (*disk).canTakeVolume)
		chosen := p.chooseVolumeDisk(disks, func(d *disk) bool { return isEligible(d) && (!mustSpread || !p.isConfined(d, disks)) }, getLoad)
		if chosen == nil {
			break
		}
		disks = append(disks, chosen)
	}
	return disks
}

// reserveVolume returns the largest volume that all of disks can take.
func (p *Planner) reserveVolume(disks []*disk) *metadata.NewVolume {
	return p.reserveVolumeUpTo(disks, disks[0].sizeLimitBytes)
}

func (p *Planner) reserveVolumeUpTo(disks []*disk, maxBytes uint64) *metadata.NewVolume {
	for _, d := range disks {
		maxBytes = min(maxBytes, d.sizeLimitBytes, d.getAvailableBytes())
	}
	return p.addVolume(disks, maxBytes, func(d *disk) uint64 { return d.blockedUploadBytes })
}

// addVolume charges a new volume to disks, whose reservations may then exceed their capacities by the result of getOvercommitBytes.
func (p *Planner) addVolume(disks []*disk, sizeBytes uint64, getOvercommitBytes func(*disk) uint64) *metadata.NewVolume {
	volume := &metadata.NewVolume{SizeLimitBytes: sizeBytes}
	for _, d := range disks {
		d.writableCount++
		d.writableBytes += volume.SizeLimitBytes
		d.pendingUploadBytes += volume.SizeLimitBytes
		volume.Replicas = append(volume.Replicas, d.reserve(volume.SizeLimitBytes, getOvercommitBytes(d)))
	}
	markIfDisjoint(disks)
	p.copysets.recordPlacement(disks[0], disks[1:])
	return volume
}
