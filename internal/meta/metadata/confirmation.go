package metadata

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// Every saved file and acknowledged delete is on two replicas of its volume, so any two include a witness of it. After
// a restart of a majority, whose disks may be copies, and after a rebuild, a volume is confirmed once two have compared themselves with the log.

// requireConfirmations makes all volumes unconfirmed. In those that were open it counts every key as
// granted, so that the replicas can repeat an upload or a delete whose grant the log has lost.
func (t transition) requireConfirmations(command *RecordRestart) {
	if t.version.Get() < version.Cluster3 {
		return
	}
	for _, id := range command.Volumes {
		if previous, _, err := t.lookUpVolume(id); err == nil && previous.State == Draining && previous.Import == nil {
			volume := *previous
			volume.NextKey = max(volume.NextKey, fileid.KeyLimit-1) // A key floor of KeyLimit would be that of an added replica.
			t.storeVolume(id, &volume)
		}
	}
	t.lastRestart.Store(&RestartRecord{Count: t.lastRestart.Load().GetCount() + 1, NextVolume: t.nextVolume.Load(), HasSkippedVolumes: command.SkippedVolumeCount > 0})
}

// GetLastRestart returns nil if no restart of a majority or rebuild was recorded.
func (s *State) GetLastRestart() *RestartRecord { return s.current.Load().lastRestart.Load() }

// MayLackVolumes reports whether the last restart skipped volume ids, and still awaits the servers that may have such volumes.
func (s *State) MayLackVolumes() bool {
	c := s.current.Load()
	ranges := c.listUnknownVolumes()
	return c.lastRestart.Load().GetHasSkippedVolumes() && len(ranges) > 0 && !ranges[len(ranges)-1].IsLost
}

// IsVolumeConfirmed reports whether the replicas have reported enough confirmations since the last restart.
func (s *State) IsVolumeConfirmed(status VolumeStatus) bool {
	restart := s.GetLastRestart()
	return status.ID >= restart.GetNextVolume() ||
		status.HasConfirmationQuorum(func(index int) bool { return status.Statuses[index].RestartCount >= restart.Count })
}

// HasReplicaConfirmed reports whether a replica has reported its confirmation since the last restart. It does not allocate.
func (s *State) HasReplicaConfirmed(volumeID, replicaID uint32) bool {
	entry := s.current.Load().volumes.get(volumeID)
	if entry == nil {
		return false
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	return entry.getReplica(replicaID).report.RestartCount >= s.GetLastRestart().GetCount()
}

// HasConfirmationQuorum reports whether hasConfirmed holds for a quorum, or for every replica whose loss is not waived.
// With MayLackDeletes, Replicas may be outdated, so none of them is a quorum.
func (v *Volume) HasConfirmationQuorum(hasConfirmed replicaset.Predicate) bool {
	if v.MayLackDeletes {
		return false
	}
	for index := range v.Replicas {
		if !v.Replicas[index].IsWaived && !hasConfirmed(index) {
			return v.ReplicaSet().HasConfirmationQuorum(hasConfirmed)
		}
	}
	return true
}

// IsRebuilt reports whether a rebuild described v.
func (v *Volume) IsRebuilt() bool { return v.Epoch >= protocol.EpochsPerRecovery }

// MayLackCommits is readstate.Commits.MayBeLost for volume.
func (s *State) MayLackCommits(volume *Volume) bool {
	return readstate.Commits{
		KeepsUncommitted: volume.KeepsUncommitted, IsRebuilt: volume.IsRebuilt(), IsImport: volume.Import != nil,
		MayPrecedeRestart: volume.ID < s.GetLastRestart().GetNextVolume(),
	}.MayBeLost()
}

// MayHaveSavedUncommittedFile reports whether the reports of the initial voters leave open that some key of a volume without a commit was saved.
func (s *State) MayHaveSavedUncommittedFile(id uint32) bool {
	status, found := s.GetVolumeStatus(id)
	return found && s.MayLackCommits(status.Volume) && readstate.MayBeSaved(status.ListReportedEvidence())
}

// ListReportedEvidence returns what is known of every key without a commit before a replica is asked. The index is the replica id minus 1.
func (v *VolumeStatus) ListReportedEvidence() (voters [replicaset.VoterCount]readstate.Evidence) {
	for index := range voters {
		replicaIndex := slices.IndexFunc(v.Replicas, func(replica ReplicaPlacement) bool { return replica.ID == uint32(index+1) })
		isAbsent := v.IsRebuilt() // MayLackFiles stands for the disks that a rebuild lacked.
		if replicaIndex >= 0 {
			report := &v.Statuses[replicaIndex]
			isAbsent = isAbsent || v.Replicas[replicaIndex].IsWaived || v.State == Sealed && report.Version != Version{} && !report.MayHaveUncommitted
		}
		if isAbsent || v.IsVoterCleared(uint32(index+1)) {
			voters[index].Copy = readstate.CopyAbsent
		}
	}
	return voters
}

// ListReportedKeyEvidence is ListReportedEvidence for one key, which a removed voter lacks unless its RetainedKeys have it.
func (v *VolumeStatus) ListReportedKeyEvidence(key uint32) [replicaset.VoterCount]readstate.Evidence {
	voters := v.ListReportedEvidence()
	for index := range voters {
		keys, isReported := v.RetainedKeys[uint32(index+1)]
		if _, isRetained := slices.BinarySearch(keys, key); isReported && !isRetained {
			voters[index].Copy = readstate.CopyAbsent
		}
	}
	return voters
}
