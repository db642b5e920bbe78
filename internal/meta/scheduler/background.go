package scheduler

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// A background move relocates a working replica: into a failure domain of its own, to an emptier disk,
// or back to a copyset with more volumes. All share one limit (journal/zones.md).
const (
	// Background moves start while fewer than 1/backgroundDiskDivisor of the disks, or minBackgroundDiskCount, receive any copy.
	backgroundDiskDivisor   = 16
	minBackgroundDiskCount  = 8
	backgroundCopiesPerDisk = 1
	// backgroundDelayPerDisk keeps the retries of waiting volumes near 1,000 a second, at 40 volumes for each disk.
	backgroundDelayPerDisk = 40 * time.Millisecond

	// maxUtilizationGap is the difference between two disks above which replicas move without an operator.
	maxUtilizationGap = 0.10
	// A volume returns to a copyset that has consolidationFactor times the volumes of its own, and at least minConsolidatedCount.
	consolidationFactor  = 2
	minConsolidatedCount = 16
)

// moveSummary has the sums over all disks that decide which moves may start.
type moveSummary struct {
	receivingDiskCount int
	meanUtilization    float64
	// emptyServerDisks are the underfilled disks of the servers that are empty enough to add a copyset.
	emptyServerDisks   []*disk
	hasUnderfilledDisk bool
	// hasOutage is set while a server with replicas is expected to return.
	hasOutage bool
	// isSpaceScarce is set if the outstanding repairs would take over half of the available space.
	isSpaceScarce bool
}

func (p *Planner) getMoveSummary() *moveSummary {
	if p.moveSummary != nil {
		return p.moveSummary
	}
	summary := new(moveSummary)
	var settledBytes, capacityBytes, lostBytes, availableBytes uint64
	for _, d := range p.disks {
		switch {
		case d.isRepairDeferred() || d.health == Unreachable && d.isInService():
			summary.hasOutage = summary.hasOutage || !d.IsEmpty()
		case d.needsReplacement:
			lostBytes += d.getSettledBytes()
		case d.isAvailable():
			settledBytes, capacityBytes = settledBytes+d.getSettledBytes(), capacityBytes+d.CapacityBytes
			availableBytes += d.getBytesAvailableForMove()
			summary.receivingDiskCount += min(d.arrivals.count, 1)
		}
	}
	summary.meanUtilization, summary.isSpaceScarce = float64(settledBytes)/float64(max(capacityBytes, 1)), lostBytes > availableBytes/2
	for _, d := range p.disks {
		if !summary.isUnderfilled(d) {
			continue
		}
		summary.hasUnderfilledDisk = true
		if p.copysets.getServer(d.server.ID).getSettledUtilization() < summary.meanUtilization-maxUtilizationGap {
			summary.emptyServerDisks = append(summary.emptyServerDisks, d)
		}
	}
	p.moveSummary = summary
	return summary
}

// isUnderfilled reports whether d is a target of automatic rebalancing.
func (s *moveSummary) isUnderfilled(d *disk) bool {
	return d.getUtilization() < s.meanUtilization-maxUtilizationGap/2 && d.isEligibleForVolume()
}

func (p *Planner) admitsBackgroundMove() bool {
	return p.unlimited || p.getMoveSummary().receivingDiskCount < max(minBackgroundDiskCount, len(p.disks)/backgroundDiskDivisor)
}

// getBackgroundDelay returns when a volume that waits for a limit is planned again.
func (p *Planner) getBackgroundDelay() time.Duration {
	return max(retryDelay, time.Duration(len(p.disks))*backgroundDelayPerDisk)
}

// startBackgroundMove is startMove within the limits of background moves.
func (v *volumePlanner) startBackgroundMove(source metadata.ReplicaPlacement, candidates []*disk, isAcceptable func(*disk) bool) (started bool) {
	sizeBytes := v.getMoveSize()
	return len(candidates) > 0 && v.admitsBackgroundMove() && v.startMove(source, candidates, func(d *disk) bool {
		// The label that a server has yet to get could require another move.
		mayChangeDomain := v.unidentifiedServers[d.server.ID] || v.spreadLevel == replicaset.ZoneLevel && d.server.Location.GetZone() == ""
		return (v.unlimited || d.arrivals.admits(sizeBytes, backgroundCopiesPerDisk, smallJobBytesPerDisk)) && !mayChangeDomain && isAcceptable(d)
	})
}

// planBackgroundMove starts at most one move.
func (v *volumePlanner) planBackgroundMove() {
	var misplaced []metadata.ReplicaPlacement
	for _, replica := range v.Replicas {
		if !v.ReplicaSet().IsMoving(replica) && !v.getDisk(replica).needsReplacement && v.isMisplaced(replica) {
			misplaced = append(misplaced, replica)
		}
	}
	if len(misplaced) > 0 {
		if !v.admitsBackgroundMove() || !v.startSeparatingMove(misplaced) {
			v.revisitAfter(v.getBackgroundDelay())
		}
		return
	}
	if v.getMoveSummary().hasOutage || !v.admitsBackgroundMove() || !v.isSettled() || v.mayBePlacedByOperator() {
		return
	}
	if !slices.ContainsFunc(v.Replicas, v.startConsolidatingMove) {
		_ = slices.ContainsFunc(v.Replicas, v.startFillingMove)
	}
}

// mayBePlacedByOperator reports whether an optional move could undo an "admin move". Before the finalize, those leave no record.
func (v *volumePlanner) mayBePlacedByOperator() bool {
	return v.state.ClusterVersion() < version.Cluster5 ||
		slices.ContainsFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool { return replica.IsPinned })
}

// isSettled reports whether the volume has three intact replicas, and no other work.
func (v *volumePlanner) isSettled() bool {
	return v.State == metadata.Sealed && v.LiveCount > 0 && len(v.Changes) == 0 && v.CompactingReplica == 0 && v.PendingStripe == nil && !v.isUsageInconsistent &&
		!v.settings.Rebalancing && len(v.Replicas) == replicaset.VoterCount && v.ReplicaSet().CountVoters(v.isIntact) == replicaset.VoterCount
}

// startSeparatingMove moves one of misplaced. It waits for a busy disk rather than add a copyset.
func (v *volumePlanner) startSeparatingMove(misplaced []metadata.ReplicaPlacement) (started bool) {
	isAnyDisk, hasBusyTarget := func(*disk) bool { return true }, false
	for _, replica := range misplaced {
		peers := v.listPeerDisks(replica)
		targets := slices.DeleteFunc(v.listCompletingDisks(peers, 1), func(d *disk) bool {
			return d.IsStalled || d.sharesDomain(peers, v.level) || v.isConfined(d, peers) || !d.takesUploads() || !v.hasRoomOn(d)
		})
		if v.startBackgroundMove(replica, targets, isAnyDisk) {
			return true
		}
		hasBusyTarget = hasBusyTarget || slices.ContainsFunc(targets, func(d *disk) bool { return d.arrivals.count > 0 })
	}
	return !hasBusyTarget && slices.ContainsFunc(misplaced, func(replica metadata.ReplicaPlacement) bool {
		return v.startBackgroundMove(replica, v.disks, isAnyDisk)
	})
}

// listCompletingDisks returns the disks that form with peers a copyset of at least minVolumeCount volumes.
func (p *Planner) listCompletingDisks(peers []*disk, minVolumeCount int) (disks []*disk) {
	for _, entry := range p.copysets.listCompletions(peers) {
		if int(entry.volumeCount) >= minVolumeCount {
			disks = append(disks, p.copysets.getServer(entry.third).disks...)
		}
	}
	return disks
}

// startConsolidatingMove empties the copysets that repairs have added. It never opens a gap that startFillingMove would close.
func (v *volumePlanner) startConsolidatingMove(replica metadata.ReplicaPlacement) (started bool) {
	source, peers := v.getDisk(replica), v.listPeerDisks(replica)
	volumeCount := v.copysets.listCompletions(peers).countVolumes(source)
	targets := v.listCompletingDisks(peers, max(minConsolidatedCount, consolidationFactor*volumeCount))
	if len(targets) == 0 || v.hasPrimaryCopyset() {
		return false
	}
	sizeBytes := v.getMoveSize()
	return v.startBackgroundMove(replica, targets, func(d *disk) bool {
		return !d.IsStalled && getGapAfterMove(source, d, sizeBytes) >= -maxUtilizationGap/2
	})
}

// hasPrimaryCopyset reports whether one of the volume's servers creates volumes on its copyset.
func (v *volumePlanner) hasPrimaryCopyset() bool {
	servers, _ := getCopyset(v.Volume)
	return slices.ContainsFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool {
		return slices.ContainsFunc(v.copysets.listPrimaryCopysets(v.getDisk(replica)), func(entry copysetEntry) bool {
			return slices.Contains(servers[:], entry.second) && slices.Contains(servers[:], entry.third)
		})
	})
}

// startFillingMove moves replica to a disk that is much emptier, even once its writable volumes are full.
func (v *volumePlanner) startFillingMove(replica metadata.ReplicaPlacement) (started bool) {
	summary, source, sizeBytes := v.getMoveSummary(), v.getDisk(replica), v.getMoveSize()
	if !summary.hasUnderfilledDisk || sizeBytes == 0 || v.Stripe != nil {
		return false
	}
	keepsBound := v.newCopysetFilter(replica, summary.meanUtilization-maxUtilizationGap)
	// keepsBound accepts no other disk, and the sweep cannot afford to test all of them for each replica.
	candidates := append(v.listCompletingDisks(v.listPeerDisks(replica), 1), summary.emptyServerDisks...)
	return v.startBackgroundMove(replica, candidates, func(d *disk) bool {
		return summary.isUnderfilled(d) && !d.IsStalled && source.getSettledUtilization()-d.getUtilization() > maxUtilizationGap && getGapAfterMove(source, d, sizeBytes) >= 0 && keepsBound(d)
	})
}

// newCopysetFilter accepts the targets for replica that complete a copyset in use. A server whose utilization is below
// maxUtilization may also add one, up to twice its budget or as many as the source has: its primary ones have no old volumes to take.
func (v *volumePlanner) newCopysetFilter(replica metadata.ReplicaPlacement, maxUtilization float64) func(*disk) bool {
	known, sourceCount := v.copysets.listCompletions(v.listPeerDisks(replica)), v.copysets.countCopysets(v.getDisk(replica))
	return func(d *disk) bool {
		server := v.copysets.getServer(d.server.ID)
		return known.countVolumes(d) > 0 ||
			v.copysets.countCopysets(d) < max(2*server.copysetBudget, sourceCount) && server.getSettledUtilization() < maxUtilization
	}
}

// getGapAfterMove returns by how much the utilization of source exceeds that of target once sizeBytes have moved.
func getGapAfterMove(source, target *disk, sizeBytes uint64) float64 {
	return float64(subtractOrZero(source.getSettledBytes(), sizeBytes))/float64(source.CapacityBytes) -
		float64(target.getSettledBytes()+sizeBytes)/float64(target.CapacityBytes)
}
