package scheduler

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// maxFallbackUtilization limits the copies that substitute for a dead failure domain.
// They need half as much space again in the other two, which must still take uploads.
const maxFallbackUtilization = 0.8

// comparisonTimeout is the time after a seal in which a replica normally compares its files with the commits, and reports.
const comparisonTimeout = 5 * time.Second

// ErrNoTarget reports that no disk can take a replica.
var ErrNoTarget = errors.New("no reachable disk in another failure domain has room for the replica")

// ErrNoServer reports that no disk could take a replica, whatever its free space. A server opens
// one replica of a volume, so the other disks of the source's server are no targets.
var ErrNoServer = errors.New("every server in service has a replica of the volume or shares a failure domain with one, " +
	"and a replica cannot move between two disks of one server")

// planMoves ends or starts one move. A move adds its target first, and removes
// its source only when the target holds every live file of the sealed volume.
func (v *volumePlanner) planMoves() {
	// expectedCount counts the replicas that work, or that an ordinary move will replace.
	expectedCount, hasFailedTarget := 0, false
	for index, replica := range v.Replicas {
		if replica.IsVoter() {
			if !v.getDisk(replica).needsReplacement || !v.ReplicaSet().IsMoving(replica) {
				expectedCount++
			}
			continue
		}
		// The end of a move also depends on reachability, which changes no state.
		v.revisitAfter(retryDelay)
		if v.ReplicaSet().CanCompleteMove(index, v.isIntact) && !v.isConversionObsolete(replica) && v.ReplicaSet().KeepsContent(index, v.isIntact, v.getStripeState()) {
			// The source may be a witness of commands that the log has lost.
			if v.isComparisonPending(replica.Replaces) || !v.state.IsVolumeConfirmed(v.VolumeStatus) || v.wouldLoseQuorumToMaintenance(replica) {
				expectedCount++
				continue
			}
			v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_REPLICA, Replica: replica.Replaces, KeepsUncommitted: v.mayHaveUncommittedCopy(replica.Replaces)})
			return
		}
		if !v.isTargetUnusable(replica) && !v.hasStalled(index) {
			expectedCount++
			continue
		}
		if v.canRollBack(index) {
			v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_REPLICA, Replica: replica.ID})
			return
		}
		hasFailedTarget = true
	}
	// While a failed target has to stay, the move of a working replica adds the missing copy.
	needsCopy := hasFailedTarget && expectedCount < replicaset.VoterCount
	if v.settings.RepairPaused || v.CountAvailableReplicas(v.Volume) == 0 && !v.canRecreateReplica() {
		return
	}
	for index, replica := range v.Replicas {
		if v.ReplicaSet().IsMoving(replica) && (!needsCopy || !v.canMoveTarget(replica)) {
			continue
		}
		d, isIncomplete := v.getDisk(replica), v.isIncomplete(index)
		// After a start, every replica is incomplete until it is compared. That must not empty a full disk.
		cannotCatchUp := isIncomplete && v.lacksFiles(index) &&
			(v.Statuses[index].MissingCount != protocol.UnknownMissingCount && d.isNearlyFull() || v.hasStalled(index))
		if (!d.needsReplacement || v.awaitsReturn(replica)) && !cannotCatchUp && !needsCopy && !d.server.IsShadowed(v.Volume, replica.ID) {
			if isIncomplete {
				// A disk that fills up changes no state of the volume.
				v.revisitAfter(retryDelay)
			}
			continue
		}
		if v.startRepair(replica) {
			return
		}
		// The volumes with the fewest copies ask most often, and so get the next free disk.
		v.revisitAfter(retryDelay >> (replicaset.VoterCount - min(v.CountAvailableReplicas(v.Volume), replicaset.VoterCount)))
	}
	if !v.planConversion() {
		v.planBackgroundMove()
	}
}

// isComparisonPending reports whether the source of a move may still report that it has no uncommitted
// files, as a shadowed one without a store does too. Its removal before that report sets KeepsUncommitted, which prevents the drop of the volume.
func (v *volumePlanner) isComparisonPending(sourceID uint32) bool {
	return v.ages.State < comparisonTimeout && v.mayHaveUncommittedCopy(sourceID) && v.getDisk(*v.FindReplica(sourceID)).isAvailable()
}

// isIncomplete reports whether an available replica of a sealed volume may lack files
// that it could copy from another. Before the seal, a replica may only be lagging.
func (v *volumePlanner) isIncomplete(replicaIndex int) bool {
	return v.State == metadata.Sealed && (v.Statuses[replicaIndex].MissingCount > 0 || v.lacksFiles(replicaIndex)) &&
		v.isAvailable(replicaIndex) && v.isRedundant(v.Replicas[replicaIndex].ID)
}

// isTargetUnusable reports whether a move cannot complete, or should not because its source has returned in a
// failure domain that the target would leave unused. A returned or moved disk may also shadow the target.
func (v *volumePlanner) isTargetUnusable(target metadata.ReplicaPlacement) bool {
	source, d := *v.FindReplica(target.Replaces), v.getDisk(target)
	sourceDisk, peers := v.getDisk(source), v.listPeerDisks(target)
	isSourceBetter := !sourceDisk.isEvacuated() && d.sharesDomain(peers, v.level) && !sourceDisk.sharesDomain(peers, v.level) ||
		!sourceDisk.needsReplacement && v.isConfined(d, peers) && !v.isConfined(sourceDisk, peers)
	isSourceBetter = isSourceBetter && (target.IsIndex || !v.isReturningToFullReplica(source))
	return d.needsReplacement || v.isOutOfSpace(target) || v.isConversionObsolete(target) || d.server.IsShadowed(v.Volume, target.ID) || sourceDisk.isAvailable() && isSourceBetter
}

func (v *volumePlanner) isOutOfSpace(target metadata.ReplicaPlacement) bool {
	d := v.getDisk(target)
	return d.isAvailable() && d.freeBytes < min(d.headroomBytes/2, d.pendingCopyBytes) && v.state.CountUnheldFiles(v.ID, target.ID) > 0
}

// isKnownAvailable is isAvailable for the decisions that erase a replica.
func (v *volumePlanner) isKnownAvailable(replicaIndex int) bool {
	return v.isAvailable(replicaIndex) && !v.getDisk(v.Replicas[replicaIndex]).IsHealthEstimated
}

// isIntact reports whether a replica is available and has every live file, both
// by the metadata and by its own report.
func (v *volumePlanner) isIntact(replicaIndex int) bool {
	status := &v.Statuses[replicaIndex]
	return status.Complete && v.isKnownAvailable(replicaIndex) && status.ConfirmsAllFiles(v.getDisk(v.Replicas[replicaIndex]).server)
}

// isRedundant reports whether another available replica holds every live file.
// Otherwise replica id may have copied the last surviving copy of one.
func (v *volumePlanner) isRedundant(id uint32) bool { return v.countCompleteReplicas(id) > 0 }

// countCompleteReplicas counts the replicas that would be intact if the volume were sealed.
func (v *volumePlanner) countCompleteReplicas(excludedReplica uint32) (replicaCount int) {
	indexCount := 0
	for index, replica := range v.Replicas {
		if replica.ID != excludedReplica && v.isKnownAvailable(index) && v.Statuses[index].ConfirmsAllFiles(v.getDisk(replica).server) &&
			v.state.CountUnheldFiles(v.ID, replica.ID) == 0 {
			if replica.IsIndex {
				indexCount++
			} else {
				replicaCount++
			}
		}
	}
	return replicaCount + v.limitIndexCopies(indexCount, excludedReplica)
}

// isMisplaced reports whether a replica shares a failure domain with another, or one of two with both others. That
// happens when racks are added or return, servers change racks, or disks change servers.
func (v *volumePlanner) isMisplaced(replica metadata.ReplicaPlacement) bool {
	d := v.disksByID[replica.Disk]
	peers := v.listPeerDisks(replica)
	// A new volume lies in one domain if none fits in the other. To move it would drain every new volume.
	hasRoom := func(other *disk) bool {
		return v.hasRoomOn(other) && (v.State != metadata.Writable || other.canTakeVolume())
	}
	return d != nil && (d.sharesDomain(peers, v.level) || v.isConfined(d, peers) && v.mustSpread(peers, hasRoom))
}

// hasRoomOn reports whether d could take a replica once it is reachable and below its job limit.
func (v *volumePlanner) hasRoomOn(d *disk) bool {
	return d.getBytesAvailableForMove() > v.getMoveSize() && !v.hasReplicaOn(d.server)
}

// listPeerDisks returns the disks of the other replicas that stay.
func (v *volumePlanner) listPeerDisks(excluded metadata.ReplicaPlacement) []*disk {
	peers := make([]*disk, 0, replicaset.VoterCount)
	for _, replica := range v.Replicas {
		if d := v.disksByID[replica.Disk]; d != nil && !d.Missing && replica.ID != excluded.ID &&
			v.FindSuccessor(replica.ID) == nil && !v.staysShadowed(replica, d.server) {
			peers = append(peers, d)
		}
	}
	return peers
}

// staysShadowed reports whether replica is still shadowed on its server once the running moves have ended.
func (v *volumePlanner) staysShadowed(replica metadata.ReplicaPlacement, server *metadata.Server) bool {
	if !server.IsShadowed(v.Volume, replica.ID) {
		return false
	}
	settled := *v.Volume
	settled.Replicas = slices.DeleteFunc(slices.Clone(v.Replicas), func(other metadata.ReplicaPlacement) bool { return v.FindSuccessor(other.ID) != nil })
	return server.IsShadowed(&settled, replica.ID)
}

// getMoveSize returns the largest reservation that a new replica may need.
func (v *volumePlanner) getMoveSize() uint64 {
	return v.getReplicaSize(v.CountIndexReplicas() == len(v.Replicas) && !v.Stripe.IsRetiring)
}

// startMove adds the change that replaces source by a replica on the best of
// candidates. isAcceptable, unless nil, restricts them further.
func (v *volumePlanner) startMove(source metadata.ReplicaPlacement, candidates []*disk, isAcceptable func(*disk) bool) (started bool) {
	if replicaset.IsInitial(source.ID) && v.state.MayHaveMissedDrop(v.Volume) {
		return false
	}
	return v.startRequestedMove(source, candidates, isAcceptable)
}

// startRequestedMove is startMove for a replica that an operator has named.
func (v *volumePlanner) startRequestedMove(source metadata.ReplicaPlacement, candidates []*disk, isAcceptable func(*disk) bool) (started bool) {
	isIndex, getLoad := v.needsIndexSuccessor(source), (*disk).getMoveLoad
	if isIndex {
		getLoad = (*disk).getIndexLoad
	}
	sizeBytes, sourceDisk := v.getReplicaSize(isIndex), v.getDisk(source)
	if !v.unlimited && !v.admitsReads(sourceDisk, sizeBytes) {
		return false
	}
	peers := v.listPeerDisks(source)
	if v.isReturningToFullReplica(source) && v.lacksSeparateTarget(peers) {
		peers = nil
	}
	// Three copies in one domain are better than two, but no reason to move a working replica.
	mayConfine := (sourceDisk.needsReplacement || sourceDisk.sharesDomain(peers, v.level)) && !v.mustSpread(peers, v.hasRoomOn) ||
		v.isConfined(sourceDisk, peers) && !v.isMisplaced(source)
	// A move drains its volume. If no new volume fitted on the target, the next would be created on the source, and moved, without end.
	needsRoomForVolume := v.State == metadata.Writable && sourceDisk.needsReplacement && sourceDisk.isInService()
	isEligible := func(d *disk) bool {
		return d.canTakeMove(sizeBytes) && (!needsRoomForVolume || d.canTakeMove(d.getMinVolumeBytes())) && (mayConfine || !v.isConfined(d, peers)) &&
			(d.staysBelowFallbackUtilization(sizeBytes) || !d.sharesDomain(peers, v.fullLevel)) &&
			(v.unlimited || d.arrivals.admits(sizeBytes, largeCopiesPerDisk, smallJobBytesPerDisk)) &&
			!v.hasReplicaOn(d.server) && (isAcceptable == nil || isAcceptable(d))
	}
	known := v.copysets.listCompletions(peers)
	getPenalty := penalizeUnless(func(d *disk) bool { return known.countVolumes(d) > 0 || v.copysets.isBelowBudget(d) })
	target := v.chooseDisk(candidates, peers, isEligible, getLoad, getPenalty)
	if target == nil {
		return false
	}
	v.moveCount++
	sourceDisk.departures.add(source.ReservedBytes)
	if summary := v.getMoveSummary(); target.arrivals.count == 0 {
		summary.receivingDiskCount++
	}
	v.addReads(v.Volume, sizeBytes)
	v.copysets.recordPlacement(target, peers)
	target.arrivals.add(sizeBytes)
	target.pendingCopyBytes += sizeBytes
	placement := target.reserve(sizeBytes, target.pendingUploadBytes)
	v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_ADD_REPLICA, Replica: source.ID, SizeBytes: sizeBytes, Target: placement, IsIndex: isIndex})
	return true
}

// admitsReads reports whether source, or another replica if source is unavailable, can supply one more copy. A recreated index replica reads no replica.
func (v *volumePlanner) admitsReads(source *disk, sizeBytes uint64) bool {
	if source.isAvailable() {
		return source.departures.admits(sizeBytes, largeDeparturesPerDisk, smallJobBytesPerDisk)
	}
	return v.Stripe != nil && v.lacksSourceReplica() || slices.ContainsFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool {
		d := v.getDisk(replica)
		return d.isAvailable() && d.reads.admits(sizeBytes, largeDeparturesPerDisk, smallJobBytesPerDisk)
	})
}

// stalledLoad exceeds every utilization.
const stalledLoad = 1 << 10

// getMoveLoad orders the targets of a move.
func (d *disk) getMoveLoad() float64 {
	if d.IsStalled {
		return stalledLoad + d.getSettledUtilization()
	}
	return d.getSettledUtilization()
}

// hasReplicaOn ignores missing disks, so a wiped server can get its volumes back.
func (v *volumePlanner) hasReplicaOn(server *metadata.Server) bool {
	return slices.ContainsFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool {
		return replica.Server == server.ID && server.HasDisk(replica.Disk)
	})
}

// PlanMove returns the change that moves a replica to targetServer or, if that
// is 0, to the best server.
func (p *Planner) PlanMove(status metadata.VolumeStatus, source metadata.ReplicaPlacement, targetServer uint32) (*metadata.VolumeChange, error) {
	v := &volumePlanner{Planner: p, VolumeStatus: status}
	if v.ReplicaSet().IsMoving(source) {
		return nil, fmt.Errorf("replica %d of volume %d is already being moved", source.ID, v.ID)
	}
	if v.startRequestedMove(source, p.disks, func(d *disk) bool { return targetServer == 0 || d.server.ID == targetServer }) {
		return v.Changes[0], nil
	}
	peers := v.listPeerDisks(source)
	if slices.ContainsFunc(p.disks, func(d *disk) bool {
		return !d.isEvacuated() && !d.sharesDomain(peers, p.level) && !v.hasReplicaOn(d.server)
	}) {
		return nil, ErrNoTarget
	}
	return nil, ErrNoServer
}

// PredictDeferredMove returns a server that can take source once a running move of the volume has left it, or 0.
func (p *Planner) PredictDeferredMove(status metadata.VolumeStatus, source metadata.ReplicaPlacement) (targetServer uint32, sizeBytes uint64) {
	v := &volumePlanner{Planner: p, VolumeStatus: status}
	for _, replica := range v.Replicas {
		if d := v.getDisk(replica); v.FindSuccessor(replica.ID) != nil && d.isAvailable() && !d.isEvacuated() && !d.needsReplacement &&
			!d.sharesDomain(v.listPeerDisks(source), p.level) {
			return replica.Server, v.getMoveSize()
		}
	}
	return 0, 0
}
