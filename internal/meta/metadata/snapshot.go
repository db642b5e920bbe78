package metadata

import (
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// recordVersionOffset is ClusterRecord.FormatVersion minus the cluster version.
const recordVersionOffset = 2

// maxRecentTombstones is the length of a TombstonesRecord above which the FilesRecord
// is rewritten instead. It minimizes the bytes written per delete in a volume of
// 13,000 files. A lower value needs a new format version.
const maxRecentTombstones = 63

// The key of a snapshot record is kind<<32 | id.
const (
	clusterRecordKind = iota
	serverRecordKind
	volumeRecordKind
	filesRecordKind
	tombstonesRecordKind
	groupRecordKind
)

// recordParts is a set of the records of a volume.
type recordParts uint8

const (
	volumePart recordParts = 1 << iota
	filesPart
	tombstonesPart
	allParts = volumePart | filesPart | tombstonesPart
)

func getRecordKey(kind uint64, id uint32) uint64 { return kind<<32 | uint64(id) }

// changes holds the ordered state of the changed records as of the capture.
// Ordered values are immutable, so a pointer is a copy. Commutative state is
// read when it is written, and may be newer.
type changes struct {
	cluster *ClusterRecord
	servers []capturedServer
	volumes []capturedVolume
	groups  map[uint32]*Group
}

type capturedServer struct {
	entry   *serverEntry
	ordered *Server
}

type capturedVolume struct {
	entry     *volumeEntry
	ordered   *Volume
	parts     recordParts
	discarded bool
}

// CaptureChanges implements replog.StateMachine, in time proportional to the
// number of changed servers.
func (s *State) CaptureChanges() replog.Changes {
	c := s.current.Load()
	captured := &changes{cluster: c.encodeCluster(), volumes: c.dirtyVolumes, groups: c.groups.dirty}
	for _, entry := range c.dirtyServers {
		entry.dirty = false
		captured.servers = append(captured.servers, capturedServer{entry, entry.ordered.Load()})
	}
	c.captureNumber++
	c.dirtyServers, c.dirtyVolumes, c.groups.dirty = nil, nil, make(map[uint32]*Group)
	return captured
}

// WriteAll writes every record in a fixed order, without affecting CaptureChanges.
// Two states are equal if they write the same records. No command may be
// applied during the call.
func (s *State) WriteAll(writer replog.RecordWriter) error {
	c := s.current.Load()
	captured := &changes{cluster: c.encodeCluster(), groups: c.groups.listAll()}
	for _, entry := range c.servers.all() {
		captured.servers = append(captured.servers, capturedServer{entry, entry.ordered.Load()})
	}
	err, encoder := captured.WriteTo(writer), &volumeEncoder{writer: writer}
	for id, entry := range c.volumes.all() {
		entry.mutex.Lock()
		files := encoder.encodeFiles(entry)
		entry.mutex.Unlock()
		err = errors.Join(err,
			encoder.writeRecord(volumeRecordKind, id, encoder.encodeVolume(entry, entry.ordered.Load())),
			encoder.writeRecord(filesRecordKind, id, files))
	}
	return err
}

// WriteTo implements replog.Changes.
func (c *changes) WriteTo(writer replog.RecordWriter) error {
	if err := writer.Put(getRecordKey(clusterRecordKind, 0), mustMarshal(c.cluster)); err != nil {
		return err
	}
	for _, server := range c.servers {
		record := &ServerRecord{Ordered: encodeOrderedServer(server.ordered), Heartbeat: server.entry.heartbeat.Load()}
		if err := writer.Put(getRecordKey(serverRecordKind, server.entry.id), mustMarshal(record)); err != nil {
			return err
		}
	}
	encoder := &volumeEncoder{writer: writer}
	for _, volume := range c.volumes {
		if err := encoder.writeChanges(volume); err != nil {
			return err
		}
	}
	return writeGroups(writer, c.groups)
}

func (c *contents) encodeCluster() *ClusterRecord {
	settings := c.settings.Load()
	return &ClusterRecord{
		FormatVersion: uint32(c.version.Get()) + recordVersionOffset, NextVolume: c.nextVolume.Load(), NextServer: c.nextServer,
		CompactionPaused: settings.CompactionPaused, RepairPaused: settings.RepairPaused, Rebalancing: settings.Rebalancing,
		LastRestart: c.lastRestart.Load(), Loss: c.loss.Load(), Migration: MigrationRecord(c.migration.Load()),
		Withdrawals: slices.Clone(c.withdrawals), StartedMoveCount: c.startedMoveCount.Load(), UnknownVolumes: c.listUnknownVolumes(),
		ImportSettings: c.importSettings.Load(), AbsentParts: c.absentParts.Load(),
		Collections: c.collections.Load().List(), LastGroup: c.groups.lastID, EncodingPaused: settings.EncodingPaused, Backup: c.backup.Load(),
		Commands: c.commands.Load(), MaxOutageReadLeaseNanoseconds: c.maxOutageReadLease.Load(),
	}
}

func encodeOrderedServer(server *Server) *OrderedServerRecord {
	if server == nil {
		return nil
	}
	record := &OrderedServerRecord{
		Address: server.Location.Address, PublicAddress: server.Location.PublicAddress, Rack: server.Rack, Host: server.Host,
		ProcessId: []byte(server.ProcessID), Registration: server.Registration, Draining: server.Draining, Removed: server.Removed,
		MaintenanceEndUnix: server.MaintenanceEndUnix, GroupSlot: server.GroupSlot,
		RevocationSlot: server.RevocationSlot, Zone: server.Location.Zone,
	}
	for _, disk := range server.SilentDisks {
		record.SilentDisks = append(record.SilentDisks, &SilentDiskRecord{Id: disk.ID, StartUnixMilli: disk.StartUnixMilli, IsRemoved: disk.IsRemoved})
	}
	for _, disk := range server.Disks {
		record.Disks = append(record.Disks, &DiskRecord{
			Id: disk.ID, CapacityBytes: disk.CapacityBytes, Missing: disk.Missing, Draining: disk.Draining, Admission: disk.Admission,
			Generation: disk.Generation, Token: disk.Token, DivergenceSlot: disk.DivergenceSlot,
			RecoveredPath: disk.RecoveredPath, RecoveredMountPointLength: disk.RecoveredMountPointLength,
			OutageReadLeaseNanoseconds: int64(disk.OutageReadLease),
		})
	}
	return record
}
