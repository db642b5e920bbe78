package metadata

import (
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// Every saved file and acknowledged delete is on two replicas of its volume, so any two include a witness of it. After
// a restart of a majority, whose disks may be copies, a volume is confirmed once two have compared themselves with the log.

// ConfirmationQuorum is the number of replicas that confirm a volume.
const ConfirmationQuorum = 2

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

// GetLastRestart returns nil if no restart of a majority was recorded under cluster version 3.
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
		s.HasConfirmationQuorum(status.Volume, func(replicaIndex int) bool { return status.Statuses[replicaIndex].RestartCount >= restart.Count })
}

// HasConfirmationQuorum reports whether hasConfirmed holds for two replicas, or for all whose disk is neither
// missing nor drained. A server that has not registered since a recovery is no witness.
// The source of a move is one of the two only together with its targets, which acknowledge deletes for it.
func (s *State) HasConfirmationQuorum(volume *Volume, hasConfirmed func(replicaIndex int) bool) bool {
	var sourceCount, confirmedCount, awaitedCount int
	for index, replica := range volume.Replicas {
		if !hasConfirmed(index) {
			if s.isWitnessAwaited(volume, replica) {
				awaitedCount++
			}
		} else if replica.Replaces == 0 {
			sourceCount++
			if !s.awaitsTarget(volume, replica.ID, hasConfirmed) {
				confirmedCount++
			}
		}
	}
	// Every delete is on a replica that is no target, so all of those need no target.
	return confirmedCount >= ConfirmationQuorum || awaitedCount == 0 || sourceCount == ReplicaCount
}

// isWitnessAwaited reports whether a confirmation of volume may wait for replica.
func (s *State) isWitnessAwaited(volume *Volume, replica ReplicaPlacement) bool {
	return !s.isOutOfService(volume, replica) && s.Server(replica.Server).ProcessID != ""
}

func (s *State) awaitsTarget(volume *Volume, sourceID uint32, hasConfirmed func(replicaIndex int) bool) bool {
	for index, target := range volume.Replicas {
		if target.Replaces == sourceID {
			return !hasConfirmed(index) || s.awaitsTarget(volume, target.ID, hasConfirmed)
		}
	}
	return false
}
