package metadata

import (
	"errors"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// The states of a file. Deleted is permanent, and so is NotSaved in a Sealed volume.
const (
	NotSaved = protocol.FileState_FILE_STATE_NOT_SAVED
	Saved    = protocol.FileState_FILE_STATE_SAVED
	Deleted  = protocol.FileState_FILE_STATE_DELETED
)

// FileState returns the state of a file. The files of a dropped volume are
// Deleted. It does not allocate.
func (s *State) FileState(volumeID, key uint32) protocol.FileState {
	c := s.current.Load()
	_, entry, err := c.lookUpVolume(volumeID)
	if errors.Is(err, ErrVolumeDropped) {
		return Deleted
	} else if err != nil {
		// A commit or delete may be applied before the creation of its volume.
		entry = c.volumes.get(volumeID)
	}
	if entry == nil {
		return NotSaved
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	return entry.getFileState(key)
}

func (e *volumeEntry) getFileState(key uint32) protocol.FileState {
	switch {
	case e.deleted.contains(key):
		return Deleted
	case e.committed.contains(key):
		return Saved
	}
	return NotSaved
}

// LookUpFile returns the state of a file and, if it is Saved, its current
// holders and pinned digest.
func (s *State) LookUpFile(volumeID, key uint32) *protocol.FileRecord {
	volume, entry, err := s.current.Load().lookUpVolume(volumeID)
	if err != nil {
		return &protocol.FileRecord{State: s.FileState(volumeID, key)}
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	record := &protocol.FileRecord{State: entry.getFileState(key)}
	if record.State == Saved {
		record.PinnedDigest = entry.pinnedDigests[key]
		for _, replica := range volume.Replicas {
			if data := entry.getReplica(replica.ID); data.complete || data.held.contains(key) {
				record.Holders = append(record.Holders, s.encodeReplica(replica))
			}
		}
		if _, isUnconfirmed := slices.BinarySearch(volume.UnconfirmedKeys, key); isUnconfirmed && len(record.Holders) == 0 {
			for _, replica := range volume.Replicas {
				record.Candidates = append(record.Candidates, s.encodeReplica(replica))
			}
		}
	}
	return record
}

// AreHolders reports whether all of replicas hold a file.
func (s *State) AreHolders(volumeID, key uint32, replicas ...uint32) bool {
	entry := s.current.Load().volumes.get(volumeID)
	if entry == nil {
		return false
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	return !slices.ContainsFunc(replicas, func(id uint32) bool {
		data := entry.getReplica(id)
		return !data.complete && !data.held.contains(key)
	})
}

// GetFileStates returns copies of the bitmaps of a volume and one of its
// replicas, or ErrUnknownVolume or ErrVolumeDropped. The ordered state is read
// first, so if it is Sealed then the committed bitmap is final.
func (s *State) GetFileStates(volumeID, replica uint32) (*protocol.GetFileStatesResponse, error) {
	volume, entry, err := s.current.Load().lookUpVolume(volumeID)
	if err != nil {
		return nil, err
	}
	response := &protocol.GetFileStatesResponse{Volume: s.EncodeVolume(volume)}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	response.Committed, response.Deleted = entry.committed.dense(), entry.deleted.dense()
	response.PinnedDigests = entry.listPinnedDigests()
	if data := entry.getReplica(replica); data.complete {
		response.Held = response.Committed
	} else {
		response.Held = data.held.dense()
	}
	return response, nil
}

func (e *volumeEntry) listPinnedDigests() []*protocol.PinnedDigest {
	if len(e.pinnedDigests) == 0 {
		return nil
	}
	var pinned []*protocol.PinnedDigest
	for _, key := range slices.Sorted(maps.Keys(e.pinnedDigests)) {
		pinned = append(pinned, &protocol.PinnedDigest{Key: key, Digest: e.pinnedDigests[key]})
	}
	return pinned
}

// VolumeStatus is a volume with a summary of its commutative state.
type VolumeStatus struct {
	*Volume
	CommittedCount, LiveCount uint32
	// Statuses is parallel to Replicas.
	Statuses []ReplicaStatus
}

// ReplicaStatus is the commutative state of a replica.
type ReplicaStatus struct {
	ReplicaReport
	// Complete is set once ReportHeld has named the replica as complete.
	Complete bool
}

// SizeBytes returns the size of the largest replica, or of the image of the active stripe if that is larger.
func (v *VolumeStatus) SizeBytes() (size uint64) {
	if v.Stripe != nil {
		size = v.Stripe.GetImageBytes()
	}
	for index := range v.Statuses {
		size = max(size, v.Statuses[index].SizeBytes)
	}
	return size
}

// GetVolumeStatus returns the status of a volume, and false if it is unknown or
// dropped. It reads no bitmap. If the state is Sealed, CommittedCount is final.
func (s *State) GetVolumeStatus(id uint32) (VolumeStatus, bool) {
	volume, entry, err := s.current.Load().lookUpVolume(id)
	if err != nil {
		return VolumeStatus{}, false
	}
	status := VolumeStatus{Volume: volume, Statuses: make([]ReplicaStatus, len(volume.Replicas))}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	status.CommittedCount, status.LiveCount = entry.committedCount, entry.liveCount
	for index, replica := range volume.Replicas {
		data := entry.getReplica(replica.ID)
		status.Statuses[index] = ReplicaStatus{ReplicaReport: data.report, Complete: data.complete}
	}
	return status, true
}
