package metadata

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/replog"
)

// snapshotFormatVersion changes when an older binary must not read the records.
const snapshotFormatVersion = 2

// The key of a snapshot record is kind<<32 | id.
const (
	clusterRecordKind = iota
	serverRecordKind
	volumeRecordKind
	filesRecordKind
)

// recordParts is a set of the two records of a volume.
type recordParts uint8

const (
	volumePart recordParts = 1 << iota
	filesPart
	allParts = volumePart | filesPart
)

func getRecordKey(kind uint64, id uint32) uint64 { return kind<<32 | uint64(id) }

// changes holds the ordered state of the changed records as of the capture.
// Ordered values are immutable, so a pointer is a copy. Commutative state is
// read when it is written, and may be newer.
type changes struct {
	cluster *ClusterRecord
	servers []capturedServer
	volumes []capturedVolume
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
// number of changed volumes and servers.
func (s *State) CaptureChanges() replog.Changes {
	c := s.current.Load()
	captured := &changes{cluster: c.encodeCluster(), volumes: make([]capturedVolume, len(c.dirtyVolumes))}
	for _, entry := range c.dirtyServers {
		entry.dirty = false
		captured.servers = append(captured.servers, capturedServer{entry, entry.ordered.Load()})
	}
	for index, entry := range c.dirtyVolumes {
		captured.volumes[index] = capturedVolume{entry, entry.ordered.Load(), entry.dirtyParts, c.volumes.get(entry.id) == nil}
		entry.dirtyParts = 0
	}
	c.dirtyServers, c.dirtyVolumes = nil, nil
	return captured
}

// WriteAll writes every record in a fixed order, without affecting CaptureChanges.
// Two states are equal if they write the same records. No command may be
// applied during the call.
func (s *State) WriteAll(writer replog.RecordWriter) error {
	c := s.current.Load()
	captured := &changes{cluster: c.encodeCluster()}
	for _, entry := range c.servers.all() {
		captured.servers = append(captured.servers, capturedServer{entry, entry.ordered.Load()})
	}
	for _, entry := range c.volumes.all() {
		captured.volumes = append(captured.volumes, capturedVolume{entry: entry, ordered: entry.ordered.Load(), parts: allParts})
	}
	return captured.WriteTo(writer)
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
	for _, volume := range c.volumes {
		if err := volume.writeTo(writer); err != nil {
			return err
		}
	}
	return nil
}

func (v capturedVolume) writeTo(writer replog.RecordWriter) error {
	// An empty record is deleted, so that a missing and an empty one need not be told apart.
	write := func(kind uint64, record interface{ MarshalVT() ([]byte, error) }) error {
		if value := mustMarshal(record); len(value) > 0 && !v.discarded {
			return writer.Put(getRecordKey(kind, v.entry.id), value)
		}
		return writer.Delete(getRecordKey(kind, v.entry.id))
	}
	if v.parts&volumePart != 0 {
		if err := write(volumeRecordKind, &VolumeRecord{Ordered: encodeOrderedVolume(v.ordered), Reports: v.entry.encodeReports()}); err != nil {
			return err
		}
	}
	if v.parts&filesPart != 0 {
		return write(filesRecordKind, v.entry.encodeFiles())
	}
	return nil
}

func (c *contents) encodeCluster() *ClusterRecord {
	settings := c.settings.Load()
	return &ClusterRecord{
		FormatVersion: snapshotFormatVersion, NextVolume: c.nextVolume.Load(), NextServer: c.nextServer,
		CompactionPaused: settings.CompactionPaused, RepairPaused: settings.RepairPaused, Rebalancing: settings.Rebalancing,
		Withdrawals: slices.Clone(c.withdrawals), StartedMoveCount: c.startedMoveCount.Load(),
	}
}

func encodeOrderedServer(server *Server) *OrderedServerRecord {
	if server == nil {
		return nil
	}
	record := &OrderedServerRecord{
		Address: server.Location.Address, PublicAddress: server.Location.PublicAddress, Rack: server.Rack, Host: server.Host,
		ProcessId: []byte(server.ProcessID), Registration: server.Registration, Draining: server.Draining, Removed: server.Removed,
	}
	for _, disk := range server.Disks {
		record.Disks = append(record.Disks,
			&DiskRecord{Id: disk.ID, CapacityBytes: disk.CapacityBytes, Missing: disk.Missing, Draining: disk.Draining})
	}
	return record
}

func encodeOrderedVolume(volume *Volume) *OrderedVolumeRecord {
	if volume == nil {
		return nil
	}
	record := &OrderedVolumeRecord{
		Epoch: volume.Epoch, State: volume.State, Secret: volume.Secret[:], SizeLimitBytes: volume.SizeLimitBytes,
		NextKey: volume.NextKey, NextReplica: volume.NextReplica,
		CompactingReplica: volume.CompactingReplica, CompactionGrant: volume.CompactionGrant,
	}
	for _, replica := range volume.Replicas {
		record.Replicas = append(record.Replicas, &ReplicaRecord{
			Id: replica.ID, Server: replica.Server, Disk: replica.Disk,
			KeyFloor: replica.KeyFloor, Replaces: replica.Replaces, ReservedBytes: replica.ReservedBytes,
		})
	}
	return record
}

func (e *volumeEntry) encodeReports() (records []*ReportRecord) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index := range e.replicas {
		if report := &e.replicas[index].report; report.Version != (Version{}) {
			records = append(records, &ReportRecord{
				Replica: e.replicas[index].id, Registration: report.Version.Registration, Sequence: report.Version.Sequence,
				SizeBytes: report.SizeBytes, GarbageBytes: report.GarbageBytes, FileCount: report.FileCount,
				MissingCount: report.MissingCount, Uploading: report.Uploading, FinishedCompactionGrant: report.FinishedCompactionGrant,
			})
		}
	}
	return records
}

func (e *volumeEntry) encodeFiles() *FilesRecord {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	record := &FilesRecord{Committed: e.committed.encode(), Deleted: e.deleted.encode(), PinnedDigests: e.listPinnedDigests()}
	for index := range e.replicas {
		if replica := &e.replicas[index]; replica.complete || len(replica.held.blocks) > 0 {
			record.Held = append(record.Held, &HeldRecord{Replica: replica.id, Keys: replica.held.encode(), Complete: replica.complete})
		}
	}
	return record
}
