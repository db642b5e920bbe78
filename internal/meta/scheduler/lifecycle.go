package scheduler

import (
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// maxWritableAge bounds how long the replicas of a volume that fills slowly stay unverified.
	maxWritableAge = 24 * time.Hour
	// sealMargin covers the assigns of nodes that applied the drain later than this one.
	sealMargin = 2 * time.Second
	// retryDelay is the wait for a resource whose release changes no state of the volume.
	retryDelay = time.Second
	// reservationToleranceDivisor avoids commands for changes of under 3%.
	reservationToleranceDivisor = 32
)

// Ages are times for which the planning node has observed something. They start
// at zero when that node restarts, which only delays decisions.
type Ages struct {
	// State is the time in the current lifecycle state.
	State time.Duration
	// Commit is the time since the last commit.
	Commit time.Duration
	// UploadEnd is the time since a replica last stopped reporting an upload. It is valid if HasUploadEnded is set.
	UploadEnd      time.Duration
	HasUploadEnded bool
	// CompactionGrant is the time since the current grant, or since its replica finished it.
	CompactionGrant time.Duration
	// Stalls has, for each replica of ListPendingCopies, the time without progress.
	Stalls map[uint32]time.Duration
	// AccountedReports has the last nonzero PendingCopy.AccountedReport of each. Later deletes shrink the
	// held set of a silent replica, but not the file count in its report.
	AccountedReports map[uint32]metadata.Version
}

// VolumePlan is the next step for a volume.
type VolumePlan struct {
	// Changes have consecutive epochs: if one fails, so do the rest.
	Changes []*metadata.VolumeChange
	// CompleteReplicas hold every live file of a sealed volume.
	CompleteReplicas []*metadata.ReplicaName
	// RevisitAfter, unless 0, is when to plan again even if nothing has changed.
	RevisitAfter time.Duration
	// HasFailedCompaction is set while a grant that freed too little is kept.
	HasFailedCompaction bool
}

// volumePlanner accumulates the plan of one volume.
type volumePlanner struct {
	*Planner
	metadata.VolumeStatus
	VolumePlan
	ages Ages
}

// PlanVolume returns the next step for a volume. It must be called again after
// a change to the volume's ordered state, reports, held sets or tombstones, and
// when one of its disks appears in ListEvacuatedDisks.
func (p *Planner) PlanVolume(status metadata.VolumeStatus, ages Ages) VolumePlan {
	v := &volumePlanner{Planner: p, VolumeStatus: status, ages: ages}
	if v.State == metadata.Sealed && v.LiveCount == 0 && !v.KeepsImportState() && (!v.mayHaveUncommittedFiles() || v.isAbandoned()) && !p.settings.CompactionPaused &&
		!p.state.IsRestoring() && !v.mayLackImportedFiles() {
		if v.isUploading() || v.hasDetachedUpload(v.ID) || !v.canRecordDrop() {
			// After a drop, an upload would find its id deleted.
			v.revisitAfter(retryDelay)
			if !v.canRecordDrop() {
				v.planLifecycle() // A move ends only once its target is complete.
				v.planMoves()     // Dead servers would otherwise keep the volume forever.
			}
			return v.VolumePlan
		}
		v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_DROP})
		return v.VolumePlan
	}
	v.planLifecycle()
	v.planReservation(false)
	v.planReservation(true)
	v.planCompaction()
	v.planEncoding()
	// Last, because it may fail for lack of space, or remove a replica that the others name.
	v.planMoves()
	return v.VolumePlan
}

func (v *volumePlanner) addChange(change *metadata.VolumeChange) {
	change.Volume, change.Epoch = v.ID, v.Epoch+uint64(len(v.Changes))
	v.Changes = append(v.Changes, change)
}

func (v *volumePlanner) revisitAfter(delay time.Duration) {
	if v.RevisitAfter == 0 || delay < v.RevisitAfter {
		v.RevisitAfter = delay
	}
}

func (v *volumePlanner) isAvailable(replicaIndex int) bool {
	return v.isReplicaAvailable(v.Volume, v.Replicas[replicaIndex])
}

func (v *volumePlanner) planLifecycle() {
	switch v.State {
	case metadata.Writable:
		isFull := v.isFull(v.VolumeStatus) || v.mustLeaveFullDisks()
		if isFull || v.ages.State >= maxWritableAge && v.hasFiles() || v.isAbandoned() || v.isIdle() {
			v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_DRAIN})
		}
	case metadata.Draining:
		if v.IsBeingRestored() {
			break // The restore seals it.
		} else if remaining := v.config.AssignLifetime + sealMargin - v.ages.State; remaining > 0 {
			v.revisitAfter(remaining)
		} else if v.awaitsImportedFiles() {
			v.revisitAfter(maxWritableAge - v.ages.State)
		} else if v.mayGetCommits() || v.mayResumeUpload() {
			v.revisitAfter(retryDelay)
		} else {
			v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_SEAL})
		}
	case metadata.Sealed:
		for index, replica := range v.Replicas {
			if !v.Statuses[index].Complete && v.state.CountUnheldFiles(v.ID, replica.ID) == 0 {
				v.CompleteReplicas = append(v.CompleteReplicas, &metadata.ReplicaName{Volume: v.ID, Replica: replica.ID})
			}
		}
	}
}

// mayHaveUncommittedFiles reports whether a drop could erase a saved file whose commit the log has lost.
// A retired replica keeps such files too, and reports nothing.
func (v *volumePlanner) mayHaveUncommittedFiles() bool {
	return v.MayLackFiles || v.KeepsUncommitted && replicaset.HasAddedReplica(v.NextReplica) ||
		slices.ContainsFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool { return v.mayHaveUncommittedCopy(replica.ID) })
}

// mayHaveUncommittedCopy is true of a replica that took uploads, until it reports otherwise.
func (v *volumePlanner) mayHaveUncommittedCopy(replicaID uint32) bool {
	report := &v.Statuses[slices.IndexFunc(v.Replicas, func(replica metadata.ReplicaPlacement) bool { return replica.ID == replicaID })]
	return replicaset.IsInitial(replicaID) && (report.Version == metadata.Version{} || report.MayHaveUncommitted)
}

func (v *volumePlanner) hasFiles() bool {
	for index := range v.Statuses {
		if v.Statuses[index].FileCount > 0 {
			return true
		}
	}
	return false
}

// MayRepeatUploads reports whether the volume was open at the last restart of a majority, and
// its replicas may still repeat an upload whose commit the log has lost.
func (p *Planner) MayRepeatUploads(status metadata.VolumeStatus) bool {
	v := &volumePlanner{Planner: p, VolumeStatus: status}
	return v.State == metadata.Draining && v.Import == nil && v.ID < p.state.GetLastRestart().GetNextVolume() && v.mayGetCommits()
}

func (v *volumePlanner) mayGetCommits() bool {
	return v.mayHaveUploads() || !v.state.IsVolumeConfirmed(v.VolumeStatus)
}

// mayResumeUpload reports whether a client may be about to send or announce an upload again, because the one server
// that knew of it has aborted it or restarted (journal/planned-absence.md).
func (v *volumePlanner) mayResumeUpload() bool {
	return v.ages.HasUploadEnded && v.ages.UploadEnd < v.config.AssignLifetime/2
}

// mayHaveUploads reports whether a seal could fail an upload. Only its coordinator reports an upload, so
// the last report of a silent server holds, and the server may have begun one that it could not report.
func (v *volumePlanner) mayHaveUploads() bool {
	for index, replica := range v.Replicas {
		d := v.getDisk(replica)
		if v.hasStopped(d) {
			continue
		}
		// The report of a closed replica stays forever. Its server's next heartbeat lists the upload as detached.
		isReportValid := !d.Missing && !d.server.IsShadowed(v.Volume, replica.ID) ||
			v.state.LastHeartbeat(d.server.ID).GetRegistration() < d.server.Registration
		mayLackReport := d.IsHealthEstimated || d.health != Reachable && !d.isLeaving && d.Silence < v.config.AssignLifetime
		if v.Statuses[index].Uploading && isReportValid || mayLackReport {
			return true
		}
	}
	return v.hasDetachedUpload(v.ID)
}

// isUploading ignores unavailable replicas, so it may only delay a step that fails no upload.
func (v *volumePlanner) isUploading() bool {
	for index := range v.Statuses {
		if v.Statuses[index].Uploading && v.isAvailable(index) {
			return true
		}
	}
	return false
}

// getCurrentSize returns the size that every replica of one kind reaches by catching up, and
// false if no available one has reported one.
func (v *volumePlanner) getCurrentSize(isIndex bool) (sizeBytes uint64, known bool) {
	for index := range v.Statuses {
		if report := &v.Statuses[index]; report.Version != (metadata.Version{}) && v.Replicas[index].IsVoter() && v.Replicas[index].IsIndex == isIndex && v.isAvailable(index) {
			sizeBytes, known = max(sizeBytes, report.SizeBytes), true
		}
	}
	if isIndex {
		return roundIndexSize(sizeBytes), known
	}
	return sizeBytes, known
}

// planReservation makes the reservation of a volume that gets no more assigns
// follow its size: down after a compaction, and up if it outgrew its limit.
func (v *volumePlanner) planReservation(isIndex bool) {
	sizeBytes, known := v.getCurrentSize(isIndex)
	if v.State == metadata.Writable || !known {
		return
	}
	for _, replica := range v.Replicas {
		difference := max(sizeBytes, replica.ReservedBytes) - min(sizeBytes, replica.ReservedBytes)
		if replica.IsIndex == isIndex && difference > sizeBytes/reservationToleranceDivisor && (sizeBytes > replica.ReservedBytes || !v.isUploading() && !v.isBeingImported()) {
			v.addChange(&metadata.VolumeChange{Action: metadata.VolumeChange_RESERVE, SizeBytes: sizeBytes, IsIndex: isIndex})
			return
		}
	}
}
