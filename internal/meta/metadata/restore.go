package metadata

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// restorer builds new contents. It derives the indexes as records arrive, which
// leaves little for Install to do on the log's goroutine.
type restorer struct {
	*contents
	state     *State
	diskUsage map[uint64]DiskUsage
	// stripeCounts is by group.
	stripeCounts map[uint32]int
}

// NewRestorer implements replog.StateMachine.
func (s *State) NewRestorer() replog.Restorer {
	return &restorer{contents: newContents(), state: s, diskUsage: make(map[uint64]DiskUsage), stripeCounts: make(map[uint32]int)}
}

// Put implements replog.Restorer. Every record needs a copying decode, since the caller reuses value.
func (r *restorer) Put(key uint64, value []byte) (err error) {
	switch id := uint32(key); key >> 32 {
	case clusterRecordKind:
		err = r.putCluster(value)
	case serverRecordKind:
		err = r.putServer(id, value)
	case volumeRecordKind:
		err = r.putVolume(id, value)
	case filesRecordKind:
		err = r.putFiles(id, value)
	case tombstonesRecordKind:
		err = r.putTombstones(id, value)
	case groupRecordKind:
		err = r.putGroup(id, value)
	default:
		err = fmt.Errorf("unknown record kind %d", key>>32)
	}
	if err != nil {
		return fmt.Errorf("metadata snapshot record %#x: %w", key, err)
	}
	return nil
}

// Install implements replog.Restorer.
func (r *restorer) Install(index uint64, commutative iter.Seq2[uint64, []byte]) {
	slices.Sort(r.writable)
	slices.Sort(r.busy)
	r.installGroups(index)
	for server, ids := range r.serverVolumes {
		slices.Sort(ids)
		r.serverVolumes[server] = slices.Compact(ids)
	}
	for _, entry := range r.servers.all() {
		if server := entry.ordered.Load(); server != nil {
			for index := range server.Disks {
				server.Disks[index].DiskUsage = r.diskUsage[server.Disks[index].ID]
			}
		}
	}
	var slots []uint64
	var commands []*Command
	for slot, encoded := range commutative {
		if command := r.state.decode(encoded); command != nil {
			r.join(command)
			slots, commands = append(slots, slot), append(commands, command)
		}
	}
	r.index.Store(index)
	r.state.current.Store(r.contents)
	r.state.retirementVersion.Add(1)
	r.state.notifyVersion()
	for _, observer := range r.state.observers {
		if observer.Restored != nil {
			observer.Restored(index)
		}
	}
	for position, command := range commands {
		r.state.notifyJoined(slots[position], command)
	}
}

func (r *restorer) putCluster(value []byte) error {
	var record ClusterRecord
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	const minVersion, maxVersion = uint32(version.Cluster1) + recordVersionOffset, uint32(version.MaxCluster) + recordVersionOffset
	if record.FormatVersion < minVersion || record.FormatVersion > maxVersion {
		return fmt.Errorf("format version is %d, but this binary reads versions %d to %d", record.FormatVersion, minVersion, maxVersion)
	}
	r.version.Raise(version.Cluster(record.FormatVersion - recordVersionOffset))
	r.nextVolume.Store(record.NextVolume)
	r.importSettings.Store(record.ImportSettings)
	r.absentParts.Store(record.AbsentParts)
	r.loss.Store(record.Loss)
	r.groups.lastID = max(r.groups.lastID, record.LastGroup)
	r.backup.Store(record.Backup)
	r.commands.Store(record.Commands)
	r.maxOutageReadLease.Store(record.MaxOutageReadLeaseNanoseconds)
	r.collections.Store((*collection.Set)(nil).Merge(record.Collections...))
	r.migration.Store(int32(record.Migration))
	r.lastRestart.Store(record.LastRestart)
	r.startedMoveCount.Store(record.StartedMoveCount)
	r.nextServer, r.withdrawals = record.NextServer, record.Withdrawals
	r.unknownVolumes.Store(&record.UnknownVolumes)
	r.settings.Store(&Settings{
		CompactionPaused: record.CompactionPaused, RepairPaused: record.RepairPaused, Rebalancing: record.Rebalancing, EncodingPaused: record.EncodingPaused,
	})
	return nil
}

func (r *restorer) putServer(id uint32, value []byte) error {
	var record ServerRecord
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	entry := &serverEntry{id: id}
	entry.heartbeat.Store(record.Heartbeat)
	if ordered := record.Ordered; ordered != nil {
		server := &Server{
			ID: id, Location: &protocol.Location{Address: ordered.Address, PublicAddress: ordered.PublicAddress, Zone: ordered.Zone},
			Rack: ordered.Rack, Host: ordered.Host, ProcessID: string(ordered.ProcessId),
			Registration: ordered.Registration, RevocationSlot: ordered.RevocationSlot, Draining: ordered.Draining, Removed: ordered.Removed,
			MaintenanceEndUnix: ordered.MaintenanceEndUnix, GroupSlot: ordered.GroupSlot,
		}
		for _, disk := range ordered.SilentDisks {
			server.SilentDisks = append(server.SilentDisks, SilentDisk{ID: disk.Id, StartUnixMilli: disk.StartUnixMilli, IsRemoved: disk.IsRemoved})
		}
		for _, disk := range ordered.Disks {
			server.Disks = append(server.Disks, Disk{
				ID: disk.Id, CapacityBytes: disk.CapacityBytes, Missing: disk.Missing, Draining: disk.Draining, Admission: disk.Admission,
				Generation: disk.Generation, Token: disk.Token, DivergenceSlot: disk.DivergenceSlot,
				RecoveredPath: disk.RecoveredPath, RecoveredMountPointLength: disk.RecoveredMountPointLength,
				OutageReadLease: time.Duration(disk.OutageReadLeaseNanoseconds),
			})
		}
		entry.ordered.Store(server)
		r.serverIndex.add(server)
	}
	r.servers.set(id, entry)
	return nil
}

func (r *restorer) putVolume(id uint32, value []byte) error {
	var record VolumeRecord
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	entry := r.ensureVolume(id)
	for _, report := range record.Reports {
		entry.ensureReplica(report.Replica).report = ReplicaReport{
			Version: Version{report.Registration, report.Sequence}, SizeBytes: report.SizeBytes, GarbageBytes: report.GarbageBytes,
			FinishedCompactionGrant: report.FinishedCompactionGrant, MayHaveUncommitted: report.MayHaveUncommitted, RestartCount: report.RestartCount,
			CompactionFailed: report.CompactionFailed, StripeNumber: report.StripeNumber, StripeGarbageBytes: report.StripeGarbageBytes, ReadsPerHour: report.ReadsPerHour,
			FileCount: report.FileCount, MissingCount: report.MissingCount, Uploading: report.Uploading,
		}
	}
	if record.Ordered == nil {
		return nil
	}
	volume, err := decodeOrderedVolume(id, record.Ordered)
	if err == nil {
		volume.Encoding, err = r.decodeEncoding(id, record.Ordered)
	}
	if err == nil {
		entry.ordered.Store(volume)
		r.indexVolume(volume)
	}
	return err
}

func (r *restorer) putFiles(id uint32, value []byte) error {
	var record FilesRecord
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	entry := r.ensureVolume(id)
	if err := entry.decodeFiles(&record); err != nil {
		return err
	}
	r.liveFileCount.Add(int64(entry.liveCount))
	// Both states are in memory until Install, and most of their bitmaps are equal.
	if current := r.state.current.Load().volumes.get(id); current != nil {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		entry.committed.shareIfEqual(&current.committed)
		entry.deleted.shareIfEqual(&current.deleted)
	}
	return nil
}

func (r *restorer) putTombstones(id uint32, value []byte) error {
	var record TombstonesRecord
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	if len(record.Keys) > maxRecentTombstones {
		return fmt.Errorf("record has %d tombstones, above the limit of %d", len(record.Keys), maxRecentTombstones)
	}
	entry := r.ensureVolume(id)
	for _, key := range record.Keys {
		if key >= fileid.KeyLimit {
			return fmt.Errorf("tombstone has key %d, expected less than %d", key, fileid.KeyLimit)
		}
		r.liveFileCount.Add(-int64(entry.addTombstones(key/keysPerWord, 1<<(key%keysPerWord))))
	}
	return nil
}

func (r *restorer) indexVolume(volume *Volume) {
	r.volumeCounts[volume.State].Add(1)
	if volume.State == Writable {
		r.writable = append(r.writable, volume.ID)
		r.indexClass(volume, true)
	}
	r.indexPart(volume, true)
	r.unsettled.update(volume, true)
	if volume.isBusy() {
		r.busy = append(r.busy, volume.ID)
	}
	for _, replica := range volume.Replicas {
		r.serverVolumes[replica.Server] = append(r.serverVolumes[replica.Server], volume.ID)
		usage := r.diskUsage[replica.Disk]
		usage.account(volume.ID, replica, 1)
		r.diskUsage[replica.Disk] = usage
	}
}

func decodeOrderedVolume(id uint32, record *OrderedVolumeRecord) (*Volume, error) {
	if len(record.Secret) != fileid.SecretSize || record.State < Writable || record.State > Sealed {
		return nil, fmt.Errorf("volume has state %d and a secret of %d bytes", record.State, len(record.Secret))
	}
	volume := &Volume{
		ID: id, Epoch: record.Epoch, State: record.State, Secret: [fileid.SecretSize]byte(record.Secret),
		SizeLimitBytes: record.SizeLimitBytes, NextKey: record.NextKey, NextReplica: record.NextReplica,
		CompactingReplica: record.CompactingReplica, CompactionGrant: record.CompactionGrant,
		Format: version.DecodeCluster(record.Format), KeepsUncommitted: record.KeepsUncommitted, Replicas: make([]ReplicaPlacement, len(record.Replicas)),
		MayLackFiles: record.MayLackFiles, DisputedKeys: record.DisputedKeys, UnconfirmedKeys: record.UnconfirmedKeys,
		IsWaived: record.IsWaived, MayLackDeletes: record.MayLackDeletes, UnprovenSinceRecovery: record.UnprovenSinceRecovery, ClearedVoters: record.ClearedVoters,
		IncompleteSinceRecovery: record.IncompleteSinceRecovery,
		Class:                   collection.DecodeClass(record.Class), ExpiryMarks: record.ExpiryMarks, Membership: record.Membership, Import: record.Import,
	}
	for _, retained := range record.RetainedKeys {
		volume.clearVoter(retained.Replica, retained.Keys)
	}
	for index, replica := range record.Replicas {
		volume.Replicas[index] = ReplicaPlacement{
			ID: replica.Id, Server: replica.Server, Disk: replica.Disk,
			KeyFloor: replica.KeyFloor, Replaces: replica.Replaces, ReservedBytes: replica.ReservedBytes, IsWaived: replica.IsWaived, IsIndex: replica.IsIndex,
			IsPinned: replica.IsPinned,
		}
	}
	return volume, nil
}

func (e *volumeEntry) decodeFiles(record *FilesRecord) (err error) {
	if e.committed, err = decodeBitmap(record.Committed); err != nil {
		return fmt.Errorf("committed: %w", err)
	}
	if e.deleted, err = decodeBitmap(record.Deleted); err != nil {
		return fmt.Errorf("deleted: %w", err)
	}
	// The TombstonesRecord may have been put first.
	for _, key := range e.recentTombstones {
		e.deleted.addWord(key/keysPerWord, 1<<(key%keysPerWord))
	}
	for wordIndex, word := range e.committed.allWords() {
		e.committedCount += uint32(bits.OnesCount64(word))
		e.liveCount += uint32(bits.OnesCount64(word &^ e.deleted.getWord(wordIndex)))
	}
	for _, held := range record.Held {
		replica := e.ensureReplica(held.Replica)
		if replica.held, err = decodeBitmap(held.Keys); err != nil {
			return fmt.Errorf("held by replica %d: %w", held.Replica, err)
		}
		replica.complete = held.Complete
	}
	for _, pinned := range record.PinnedDigests {
		e.pinDigest(&protocol.PinnedDigest{Key: pinned.Key, Digest: pinned.Digest})
	}
	return nil
}
