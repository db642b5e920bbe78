package metadata

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// SilentDisk is a disk that is absent, has no reclaim report, or has left its server. From cluster version 5 on.
type SilentDisk struct {
	// ID is 0 for the directories that could not be opened.
	ID uint64
	// StartUnixMilli is the time from which its reclaim deadline counts: that of its last report, or else when it was found without one. 0 until a node sets it.
	StartUnixMilli int64
	// IsRemoved lasts until the disk is in any server's service again, or an operator confirms its wipe.
	IsRemoved bool
}

// FindSilentDisk returns nil if s has no such record.
func (s *Server) FindSilentDisk(id uint64) *SilentDisk {
	if index := slices.IndexFunc(s.SilentDisks, func(disk SilentDisk) bool { return disk.ID == id }); index >= 0 {
		return &s.SilentDisks[index]
	}
	return nil
}

func (s *Server) ensureSilentDisk(id uint64) *SilentDisk {
	if s.FindSilentDisk(id) == nil {
		s.SilentDisks = append(s.SilentDisks, SilentDisk{ID: id})
	}
	return s.FindSilentDisk(id)
}

// ListServersWithSilentDisks includes removed servers.
func (s *State) ListServersWithSilentDisks() (servers []*Server) {
	for _, entry := range s.current.Load().servers.all() {
		if server := entry.ordered.Load(); server != nil && len(server.SilentDisks) > 0 {
			servers = append(servers, server)
		}
	}
	return servers
}

// storeServer makes server visible to readers, and records the disks that it has lost. No reader may have server yet.
func (t transition) storeServer(server *Server) {
	entry := t.touchServer(server.ID)
	if previous := entry.ordered.Load(); previous != nil && t.version.Get() >= version.Cluster5 {
		for _, disk := range previous.Disks {
			if previous.HasMemberDisk(disk.ID) && !server.HasMemberDisk(disk.ID) {
				server.ensureSilentDisk(disk.ID).IsRemoved = true
			}
		}
		for index, disk := range server.SilentDisks {
			server.SilentDisks[index].IsRemoved = disk.IsRemoved && !server.HasMemberDisk(disk.ID)
		}
	}
	entry.ordered.Store(server)
}

// HasMemberDisk is false for a missing disk without replicas and shards, which s keeps only for its drain.
func (s *Server) HasMemberDisk(id uint64) bool {
	disk := s.FindDisk(id)
	return !s.Removed && disk != nil && (!disk.Missing || !disk.IsEmpty())
}

// changeSilentDisks skips the changes that have become void since their proposal.
func (t transition) changeSilentDisks(command *ConfigureServer) error {
	if t.version.Get() < version.Cluster5 {
		return newInvalidError("action %v needs cluster version 5", command.Action)
	}
	for _, change := range command.SilentDisks {
		previous := t.getServer(change.Server)
		if previous == nil {
			continue
		}
		server := previous.clone()
		switch recorded := server.FindSilentDisk(change.Disk); {
		case command.Action == ConfigureServer_RECORD_SILENT_DISKS && change.StartUnixMilli != 0:
			recorded = server.ensureSilentDisk(change.Disk)
			recorded.StartUnixMilli = cmp.Or(recorded.StartUnixMilli, change.StartUnixMilli)
		case recorded != nil && recorded.IsRemoved == (command.Action == ConfigureServer_CONFIRM_WIPED):
			server.SilentDisks = slices.DeleteFunc(server.SilentDisks, func(disk SilentDisk) bool { return disk.ID == change.Disk })
		}
		t.storeServer(server)
	}
	return nil
}
