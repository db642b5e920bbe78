package metadata

import (
	"math/bits"
	"slices"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

// The states of a disk.
const (
	DiskHealthy = protocol.DiskHealth_DISK_HEALTH_HEALTHY
	DiskSlow    = protocol.DiskHealth_DISK_HEALTH_SLOW
	DiskFailed  = protocol.DiskHealth_DISK_HEALTH_FAILED
)

// DiskCondition is the ordered state of a disk, and what the newest heartbeat of its server says
// about it. The latter is current only while the server is reachable.
type DiskCondition struct {
	// Disk has only Missing, and ID if known, for a directory that has no registered disk.
	Disk
	// Path is empty for a disk that is in none of the server's directories, and for a server of release 0.1.0.
	Path   string
	Health protocol.DiskHealth
	// Reason is empty for a healthy disk.
	Reason string
}

// ListDiskConditions returns the disks of server, and then its failed directories that match none of them.
func (s *State) ListDiskConditions(server *Server) []DiskCondition {
	statuses := s.LastHeartbeat(server.ID).GetDisks()
	conditions := make([]DiskCondition, 0, len(server.Disks))
	for _, disk := range server.Disks {
		status := findDiskStatus(statuses, disk.ID)
		condition := DiskCondition{Disk: disk, Path: status.GetPath(), Health: status.GetHealth(), Reason: status.GetReason()}
		if disk.Missing && condition.Health != DiskFailed {
			condition.Health, condition.Reason = DiskFailed, "the server has registered without this disk"
		}
		conditions = append(conditions, condition)
	}
	for _, status := range statuses {
		if status.Health == DiskFailed && server.FindDisk(status.Disk) == nil {
			conditions = append(conditions, DiskCondition{
				Disk: Disk{ID: status.Disk, Missing: true}, Path: status.Path, Health: DiskFailed, Reason: status.Reason,
			})
		}
	}
	return conditions
}

// GetDiskHealth returns the Health that ListDiskConditions has for a disk. It does not allocate.
func (s *State) GetDiskHealth(server uint32, disk uint64) protocol.DiskHealth {
	if !s.Server(server).HasDisk(disk) {
		return DiskFailed
	}
	return findDiskStatus(s.LastHeartbeat(server).GetDisks(), disk).GetHealth()
}

func findDiskStatus(statuses []*protocol.DiskStatus, disk uint64) *protocol.DiskStatus {
	if index := slices.IndexFunc(statuses, func(status *protocol.DiskStatus) bool { return status.Disk == disk }); index >= 0 {
		return statuses[index]
	}
	return nil
}

// IsMissingCountKnown reports whether the current process of server has compared the replica with
// the metadata. While the server is reachable and the disk is healthy, MissingCount then includes
// every copy that is known to be lost. It may lack recent uploads; see ListUnheldFiles.
func (r *ReplicaReport) IsMissingCountKnown(server *Server) bool {
	return r.Version.Registration >= server.Registration && r.MissingCount != protocol.UnknownMissingCount
}

// UnheldFiles are the live files that a replica was not known to hold at one instant. Some are
// uploads in flight, whose third copy is about to be reported. Those that stay unheld are missing.
type UnheldFiles struct {
	volume, replica uint32
	words           []bitmapWord
}

type bitmapWord struct {
	index uint32
	bits  uint64
}

// ListUnheldFiles returns nil if the replica holds every live file.
func (s *State) ListUnheldFiles(volumeID, replica uint32) *UnheldFiles {
	_, entry, err := s.current.Load().lookUpVolume(volumeID)
	if err != nil {
		return nil
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	data := entry.getReplica(replica)
	if data.complete {
		return nil
	}
	var words []bitmapWord
	for index, committed := range entry.committed.allWords() {
		if unheld := committed &^ data.held.getWord(index) &^ entry.deleted.getWord(index); unheld != 0 {
			words = append(words, bitmapWord{index, unheld})
		}
	}
	if words == nil {
		return nil
	}
	return &UnheldFiles{volumeID, replica, words}
}

// CountStillUnheld returns how many of files are still live and not known to be held.
func (s *State) CountStillUnheld(files *UnheldFiles) (fileCount int) {
	volume, entry, err := s.current.Load().lookUpVolume(files.volume)
	if err != nil || volume.FindReplica(files.replica) == nil {
		return 0
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if data := entry.getReplica(files.replica); !data.complete {
		for _, word := range files.words {
			fileCount += bits.OnesCount64(word.bits &^ data.held.getWord(word.index) &^ entry.deleted.getWord(word.index))
		}
	}
	return fileCount
}
