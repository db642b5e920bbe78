package metadata

import (
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// The functions in this file belong in replog.Proposal.Validate, which is what
// bounds the distance between a check and the slot of its command.

// CheckCommit returns nil if a file may be added to CommitFiles. It does not
// check for a tombstone, which wins over a commit in either order.
func (s *State) CheckCommit(volumeID, key, firstHolder, secondHolder uint32) error {
	volume, err := s.lookUpGrantedKey(volumeID, key)
	switch {
	case err != nil:
		return err
	case volume.State >= Sealing:
		return ErrVolumeSealed
	case firstHolder == secondHolder:
		return newInvalidError("both holders of key %d in volume %d are replica %d", key, volumeID, firstHolder)
	}
	if err := volume.checkReplica(firstHolder); err != nil {
		return err
	}
	return volume.checkReplica(secondHolder)
}

// CheckDelete returns nil if a file may be added to DeleteFiles.
func (s *State) CheckDelete(volumeID, key uint32) error {
	_, err := s.lookUpGrantedKey(volumeID, key)
	return err
}

// CheckHeld returns nil if held may be added to ReportHeld.
func (s *State) CheckHeld(held *protocol.HeldKeys) error {
	volume, err := s.LookUpVolume(held.Volume)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(held.Keys, func(key uint32) bool { return key >= volume.NextKey }) ||
		slices.ContainsFunc(held.PinnedDigests, func(pinned *protocol.PinnedDigest) bool { return pinned.Key >= volume.NextKey }) {
		return ErrKeyNotGranted
	}
	return volume.checkReplica(held.Replica)
}

// CheckReplica returns nil for a current replica. That is the condition for
// ReportHeld.CompleteReplicas, since a complete replica stays complete.
func (s *State) CheckReplica(volumeID, replica uint32) error {
	volume, err := s.LookUpVolume(volumeID)
	if err != nil {
		return err
	}
	return volume.checkReplica(replica)
}

// maxVolumeLead bounds how far a reported volume id may be above the local
// counter. A node that lags that much cannot propose, so the id does not exist.
const maxVolumeLead = 1 << 20

// FilterHeartbeat returns heartbeat without the statuses of retired replicas,
// which would recreate discarded state. It returns heartbeat itself if there
// are none. Replicas that this node does not know yet are kept.
func (s *State) FilterHeartbeat(heartbeat *protocol.HeartbeatRequest) *protocol.HeartbeatRequest {
	nextVolume := uint64(s.NextVolumeID())
	isRetired := func(status *protocol.ReplicaStatus) bool {
		err := s.CheckReplica(status.Volume, status.Replica)
		return errors.Is(err, ErrVolumeDropped) || errors.Is(err, ErrReplicaRetired) ||
			status.Volume == 0 || uint64(status.Volume) > nextVolume+maxVolumeLead
	}
	if !slices.ContainsFunc(heartbeat.Replicas, isRetired) {
		return heartbeat
	}
	return copyHeartbeat(heartbeat, slices.DeleteFunc(slices.Clone(heartbeat.Replicas), isRetired))
}

// RetirementVersion lets FilterHeartbeat run ahead of Validate: its result stays valid
// while this returns what it did before that call.
func (s *State) RetirementVersion() uint64 { return s.retirementVersion.Load() }

func (s *State) lookUpGrantedKey(volumeID, key uint32) (*Volume, error) {
	volume, err := s.LookUpVolume(volumeID)
	if err == nil && key >= volume.NextKey {
		return nil, ErrKeyNotGranted
	}
	return volume, err
}

func (v *Volume) checkReplica(id uint32) error {
	switch {
	case id >= v.NextReplica:
		return ErrUnknownReplica
	case v.FindReplica(id) == nil:
		return ErrReplicaRetired
	}
	return nil
}
