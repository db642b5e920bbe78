package scheduler

import "github.com/mosaic-lens/smalti/internal/cluster/fileid"

// canRecordDrop reports whether the available replicas are a drop quorum, or the volume has no tombstone to record.
func (v *volumePlanner) canRecordDrop() bool {
	return v.CommittedCount == 0 || v.ReplicaSet().HasDropQuorum(func(index int) bool { return v.getDisk(v.Replicas[index]).isAvailable() })
}

// isAbandoned reports whether a volume never had a file, and lies on servers whose addresses others have taken, as
// after a start of several servers without their disks. Each must have sent a final report, or be drained.
func (v *volumePlanner) isAbandoned() bool {
	for index, replica := range v.Replicas {
		d := v.getDisk(replica)
		if !d.IsReplaced || d.Silence < v.config.RepairGracePeriod || !d.isLeaving && !d.Draining || v.Statuses[index].FileCount > 0 {
			return false
		}
	}
	return v.CommittedCount == 0 && !v.MayLackFiles && !v.KeepsUncommitted
}

// mayLackImportedFiles reports whether a map may name files of the volume that a restore has skipped. An importer would take the drop for their delete.
func (v *volumePlanner) mayLackImportedFiles() bool {
	mayBeRestored := v.NextKey >= fileid.KeyLimit-1 // A rebuild raises it to KeyLimit.
	return v.Import != nil && mayBeRestored && !v.state.GetImportPhase().IsFinished()
}
