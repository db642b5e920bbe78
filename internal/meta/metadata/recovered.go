package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// RecoveredVolume is a volume of a rebuilt state. Bitmaps are as in protocol.GetFileStatesResponse.
type RecoveredVolume struct {
	Volume
	Committed, Deleted []uint64
	// Held is parallel to Replicas.
	Held          [][]uint64
	PinnedDigests []*protocol.PinnedDigest
}

// WriteTo writes the snapshot records of the volume.
func (v *RecoveredVolume) WriteTo(writer replog.RecordWriter) error {
	entry := &volumeEntry{id: v.ID, committed: newBitmap(v.Committed), deleted: newBitmap(v.Deleted)}
	for index, replica := range v.Replicas {
		data := entry.ensureReplica(replica.ID)
		data.held = newBitmap(v.Held[index])
		if entry.countUnheldFiles(data) == 0 {
			data.complete, data.held = true, bitmap{}
		}
	}
	for _, pinned := range v.PinnedDigests {
		entry.pinDigest(pinned)
	}
	encoder := &volumeEncoder{writer: writer}
	return errors.Join(
		encoder.writeRecord(volumeRecordKind, v.ID, encoder.encodeVolume(entry, &v.Volume)),
		encoder.writeRecord(filesRecordKind, v.ID, encoder.encodeFiles(entry)))
}

// ReplaceImportState returns the snapshot record with key and value. If it describes a part that is a key of states, it gets that state.
func ReplaceImportState(key uint64, value []byte, states map[uint32]*protocol.ImportState) ([]byte, error) {
	state := states[uint32(key)]
	if state == nil || key != getRecordKey(volumeRecordKind, uint32(key)) {
		return value, nil
	}
	record := new(VolumeRecord)
	if err := record.UnmarshalVT(value); err != nil {
		return nil, err
	}
	record.Ordered.Import = state
	return record.MarshalVT()
}

func newBitmap(words []uint64) (result bitmap) {
	for index, word := range words {
		if word != 0 {
			result.addWord(uint32(index), word)
		}
	}
	return result
}

// RecoveredCluster is all of a rebuilt state but its volumes.
type RecoveredCluster struct {
	// Version is the highest that a source knows to have been in force. A rebuilt state has at least version.Cluster2.
	Version version.Cluster
	// Servers has the ids from 1 on.
	Servers        []*Server
	NextVolume     uint32
	UnknownVolumes []*VolumeRange
	Settings       Settings
	ImportSettings *protocol.ImportSettings
	Loss           *LossRecord
	Collections    *collection.Set
	// Groups has those of all stripes, with the ids from 1 on.
	Groups []*Group
	// VolumeCeiling is as in protocol.BackupRecord. NextVolume may exceed it.
	VolumeCeiling uint32
	// MaxOutageReadLease covers the processes that still run on the replaced metadata.
	MaxOutageReadLease time.Duration
}

// WriteTo writes the snapshot records of the cluster and its servers.
func (r *RecoveredCluster) WriteTo(writer replog.RecordWriter) error {
	c := newContents()
	c.version.Raise(max(r.Version, version.Cluster2))
	c.nextVolume.Store(r.NextVolume)
	c.lastRestart.Store(&RestartRecord{Count: 1, NextVolume: r.NextVolume}) // Every volume needs a confirmation.
	c.loss.Store(r.Loss)
	c.maxOutageReadLease.Store(int64(r.MaxOutageReadLease))
	if r.VolumeCeiling != 0 {
		c.backup.Store(&protocol.BackupRecord{VolumeCeiling: r.VolumeCeiling})
	}
	c.collections.Store(r.Collections)
	c.settings.Store(&r.Settings)
	c.importSettings.Store(r.ImportSettings)
	c.nextServer = uint32(len(r.Servers) + 1)
	c.unknownVolumes.Store(&r.UnknownVolumes)
	for _, group := range r.Groups {
		c.groups.setGroup(group)
	}
	captured := &changes{cluster: c.encodeCluster(), groups: c.groups.listAll()}
	for _, server := range r.Servers {
		captured.servers = append(captured.servers, capturedServer{&serverEntry{id: server.ID}, server})
	}
	return captured.WriteTo(writer)
}

// ErrUnseenVolume is an ErrUnknownVolume for an id that a volume on absent disks may have.
var ErrUnseenVolume = fmt.Errorf("%w in the metadata, but %s; start the absent volume servers, or if they are lost, run smalti admin recover --declare-loss",
	ErrUnknownVolume, protocol.UnseenVolumeMarker)

// listUnknownVolumes returns ClusterRecord.UnknownVolumes, which must not be modified.
func (c *contents) listUnknownVolumes() []*VolumeRange {
	if ranges := c.unknownVolumes.Load(); ranges != nil {
		return *ranges
	}
	return nil
}

// findUnknownRange returns nil unless id has no volume although none was dropped.
func (c *contents) findUnknownRange(id uint32) *VolumeRange {
	ranges := c.listUnknownVolumes()
	index, _ := slices.BinarySearchFunc(ranges, id, func(ids *VolumeRange, id uint32) int { return cmp.Compare(ids.Last, id) })
	if index < len(ranges) && ranges[index].First <= id {
		return ranges[index]
	}
	return nil
}

// ListEvidence returns what the state has of a range of volumes, for a recovery.
func (s *State) ListEvidence(request *protocol.ListEvidenceRequest) *protocol.ListEvidenceResponse {
	response, size := new(protocol.ListEvidenceResponse), 0
	for id := max(request.FirstVolume, 1); id < s.NextVolumeID(); id++ {
		if _, end := s.ImportSettings().FindReservedRange(id); end != 0 {
			id = end - 1
			continue
		}
		if c := s.current.Load(); c.findUnknownRange(id) != nil && c.volumes.get(id) == nil {
			id = c.findLastEmptyID(id) // A restore leaves millions of them.
			continue
		}
		if id >= request.EndVolume || size >= protocol.RecoveryPageBytes {
			response.NextVolume = id
			return response
		}
		if evidence := s.getEvidence(id); evidence != nil {
			response.Evidence, size = append(response.Evidence, evidence), size+evidence.SizeVT()
		}
	}
	// Deletes may be applied before the creation of their volume.
	for id := range s.current.Load().volumes.from(max(request.FirstVolume, s.NextVolumeID())) {
		if id >= request.EndVolume {
			response.NextVolume = id
			break
		}
		response.Evidence = append(response.Evidence, s.getEvidence(id))
	}
	return response
}

// findLastEmptyID returns the last id of the unknown range of firstID that precedes every entry from firstID on.
func (c *contents) findLastEmptyID(firstID uint32) uint32 {
	lastID := c.findUnknownRange(firstID).GetLast()
	for id := range c.volumes.from(firstID) {
		lastID = min(lastID, id-1)
		break
	}
	return max(lastID, firstID)
}

func (s *State) getEvidence(id uint32) *protocol.Evidence {
	c := s.current.Load()
	volume, _, err := c.lookUpVolume(id)
	entry := c.volumes.get(id)
	if errors.Is(err, ErrVolumeDropped) {
		return &protocol.Evidence{VolumeId: id, Volume: EncodeDroppedVolume(id)}
	} else if entry == nil {
		return nil
	}
	evidence := &protocol.Evidence{VolumeId: id}
	if volume != nil {
		evidence.Volume = s.EncodeVolume(volume)
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	evidence.Committed, evidence.Deleted, evidence.PinnedDigests = entry.committed.dense(), entry.deleted.dense(), entry.listPinnedDigests()
	for _, replica := range volume.getReplicas() {
		held := &protocol.HeldBitmap{Replica: replica.ID, Disk: replica.Disk, Keys: evidence.Committed}
		if data := entry.getReplica(replica.ID); !data.complete {
			held.Keys = data.held.dense()
		}
		evidence.Held = append(evidence.Held, held)
	}
	return evidence
}
