package metadata

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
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
		if fence := DecideFence(disk.Admission, nil, nil); fence != protocol.NotFenced {
			condition.Reason = fence.Explain()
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

// ListLastDisks returns the disks in the newest heartbeat of a server or, without one, the directories that a recovery found.
func (s *State) ListLastDisks(serverID uint32) []*protocol.DiskStatus {
	server, statuses := s.Server(serverID), s.LastHeartbeat(serverID).GetDisks()
	if server == nil || len(statuses) > 0 {
		return statuses
	}
	var recovered []*protocol.DiskStatus
	for _, disk := range server.Disks {
		if disk.RecoveredPath != "" {
			recovered = append(recovered, &protocol.DiskStatus{Disk: disk.ID, Path: disk.RecoveredPath, MountPointLength: disk.RecoveredMountPointLength})
		}
	}
	return recovered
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
