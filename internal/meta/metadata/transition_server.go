package metadata

import (
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func (t transition) replaceDisks(s *Server, working []*protocol.DiskStatus) {
	for index := range s.Disks {
		s.Disks[index].Missing = true
	}
	for _, status := range working {
		if s.FindDisk(status.Disk) == nil {
			s.Disks = append(s.Disks, Disk{ID: status.Disk})
		}
		disk := s.FindDisk(status.Disk)
		disk.Missing, disk.CapacityBytes = false, status.CapacityBytes
	}
	t.forgetUnusedDisks(s)
}

// displaceServer revokes a server whose address a new one has taken.
func (t transition) displaceServer(s *Server) {
	if !s.Draining || !s.IsEmpty() || t.version.Get() < version.Cluster3 {
		t.replaceDisks(s, nil)
		t.revokeServer(s)
		return
	}
	// A drained server keeps its disks, which identify it if it returns.
	for index := range s.Disks {
		s.Disks[index].Missing = true
	}
	s.RevocationSlot, s.Removed = t.slot, true
	t.publishServer(s)
}

// forgetUnusedDisks is forgetEmptyMissingDisks, but from cluster version 3 on it ends no drain: the disk or the server may return.
// It also keeps a source of the last rebuild until its first grant, since that disk would be fenced without its record.
func (t transition) forgetUnusedDisks(s *Server) {
	var keptDisks []Disk
	for _, disk := range s.Disks {
		if (disk.Draining || t.isUngrantedSource(disk)) && disk.Missing && disk.IsEmpty() {
			keptDisks = append(keptDisks, disk)
		}
	}
	wasDraining := s.Draining
	s.forgetEmptyMissingDisks()
	if t.version.Get() >= version.Cluster3 {
		s.Disks, s.Draining = append(s.Disks, keptDisks...), wasDraining
	}
}

func (t transition) isUngrantedSource(disk Disk) bool {
	return t.version.Get() >= version.Cluster5 && disk.Admission == DiskRebuildSource && disk.Token == 0
}

// forgetEmptyMissingDisks also removes a server that others have left without a disk.
func (s *Server) forgetEmptyMissingDisks() {
	s.Disks = slices.DeleteFunc(s.Disks, func(disk Disk) bool { return disk.Missing && disk.IsEmpty() })
	if s.IsRevoked() && len(s.Disks) == 0 {
		s.Removed, s.Draining = true, false
	}
}

func (t transition) configureServer(command *ConfigureServer) error {
	if command.Action == ConfigureServer_SET_MAINTENANCE || command.Action == ConfigureServer_EXPIRE_MAINTENANCE {
		return t.setMaintenance(command)
	}
	if command.Action == ConfigureServer_RECORD_SILENT_DISKS || command.Action == ConfigureServer_CONFIRM_WIPED {
		return t.changeSilentDisks(command)
	}
	previous := t.getServer(command.Server)
	if previous == nil {
		return fmt.Errorf("server %d: %w", command.Server, ErrUnknownServer)
	}
	server := previous.clone()
	switch command.Action {
	case ConfigureServer_DRAIN, ConfigureServer_UNDRAIN:
		draining := &server.Draining
		if command.Disk != 0 {
			disk := server.FindDisk(command.Disk)
			if disk == nil {
				return newInvalidError("server %d has no disk %016x", server.ID, command.Disk)
			}
			draining = &disk.Draining
		}
		*draining = command.Action == ConfigureServer_DRAIN
		if t.version.Get() >= version.Cluster3 {
			t.forgetUnusedDisks(server)
		}
	case ConfigureServer_REMOVE:
		if volumeCount := len(t.serverVolumes[server.ID]); volumeCount > 0 {
			return newInvalidError("server %d still has replicas of %d volumes; drain it first", server.ID, volumeCount)
		}
		if groupCount := len(t.groups.byServer[server.ID]); groupCount > 0 {
			return newInvalidError("server %d still has shards of %d groups; drain it first", server.ID, groupCount)
		}
		server.Removed, server.Draining = true, false
	default:
		return t.state.refuseUnknown(fmt.Sprintf("server action %d", command.Action))
	}
	t.publishServer(server)
	return nil
}
