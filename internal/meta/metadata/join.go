package metadata

import (
	"bytes"
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// volumeEntry is all state of one volume id.
type volumeEntry struct {
	id uint32
	// If captureNumber is that of the contents, dirtyVolumes[dirtyIndex] has the entry and its
	// dirtyParts. Only the goroutine that applies commands uses the three.
	captureNumber, dirtyIndex uint32
	dirtyParts                recordParts
	// ordered is nil before the creation is applied, and after the drop.
	ordered atomic.Pointer[Volume]

	mutex          sync.Mutex
	committed      bitmap
	deleted        bitmap
	committedCount uint32
	liveCount      uint32        // committed and not deleted
	replicas       []replicaData // sorted by id
	pinnedDigests  map[uint32][]byte
	// recentTombstones has the deleted keys that the snapshot's FilesRecord lacks.
	// It is incomplete once its length exceeds maxRecentTombstones.
	recentTombstones []uint32
	// inlineReplicas is the usual memory of replicas. It saves an object to mark and a cache miss.
	inlineReplicas [replicaset.VoterCount]replicaData
}

// replicaData is the commutative state of a replica.
type replicaData struct {
	id uint32
	// complete stands for a held set that contains every live file.
	complete bool
	held     bitmap
	report   ReplicaReport
}

// Version orders the heartbeats of a server. The zero value precedes all.
type Version struct {
	Registration, Sequence uint64
}

// GetVersion returns the version of heartbeat, which may be nil.
func GetVersion(heartbeat *protocol.HeartbeatRequest) Version {
	return Version{heartbeat.GetRegistration(), heartbeat.GetSequence()}
}

// IsAfter reports whether v is newer than other.
func (v Version) IsAfter(other Version) bool {
	return cmp.Or(cmp.Compare(v.Registration, other.Registration), cmp.Compare(v.Sequence, other.Sequence)) > 0
}

// ReplicaReport is the newest protocol.ReplicaStatus of a replica.
type ReplicaReport struct {
	// Version is zero until the server has reported the replica.
	Version                       Version
	SizeBytes, GarbageBytes       uint64
	FinishedCompactionGrant       uint64
	FileCount, MissingCount       uint32
	Uploading, MayHaveUncommitted bool
	CompactionFailed              bool
	// RestartCount is the highest of any status.
	RestartCount               uint32
	StripeNumber, ReadsPerHour uint32
	StripeGarbageBytes         uint64
}

// ConfirmsAllFiles reports whether the current process of server has reported
// that the replica lacks no file. An earlier report may predate a rollback of the disk.
func (r *ReplicaReport) ConfirmsAllFiles(server *Server) bool {
	return r.IsMissingCountKnown(server) && r.MissingCount == 0
}

// join applies a commutative command.
func (c *contents) join(command *Command) {
	switch kind := command.Kind.(type) {
	case *Command_CommitFiles:
		c.commitFiles(kind.CommitFiles)
	case *Command_DeleteFiles:
		c.deleteFiles(kind.DeleteFiles)
	case *Command_ReportHeld:
		c.reportHeld(kind.ReportHeld)
	case *Command_Heartbeats:
		for _, heartbeat := range kind.Heartbeats.Heartbeats {
			c.joinHeartbeat(heartbeat)
		}
	default:
		panic(fmt.Sprintf("ordered command %T was proposed as commutative", kind))
	}
}

func (c *contents) commitFiles(files *CommitFiles) {
	liveCount := 0
	for index, word := range files.Words {
		entry, wordIndex := c.touchVolume(files.Volumes[index], filesPart), files.WordIndexes[index]
		entry.mutex.Lock()
		entry.ensureReplica(files.FirstHolders[index]).addHeld(wordIndex, word)
		entry.ensureReplica(files.SecondHolders[index]).addHeld(wordIndex, word)
		added := entry.committed.addWord(wordIndex, word)
		addedLiveCount := bits.OnesCount64(added &^ entry.deleted.getWord(wordIndex))
		entry.committedCount += uint32(bits.OnesCount64(added))
		entry.liveCount += uint32(addedLiveCount)
		entry.mutex.Unlock()
		liveCount += addedLiveCount
	}
	c.liveFileCount.Add(int64(liveCount))
}

func (c *contents) deleteFiles(files *DeleteFiles) {
	liveCount := 0
	for index, word := range files.Words {
		entry := c.touchVolume(files.Volumes[index], tombstonesPart)
		entry.mutex.Lock()
		liveCount += entry.addTombstones(files.WordIndexes[index], word)
		entry.mutex.Unlock()
	}
	c.liveFileCount.Add(-int64(liveCount))
}

// addTombstones deletes the keys of word, and returns how many of them were live.
func (e *volumeEntry) addTombstones(wordIndex uint32, word uint64) (removedLiveCount int) {
	added := e.deleted.addWord(wordIndex, word)
	removedLiveCount = bits.OnesCount64(added & e.committed.getWord(wordIndex))
	e.liveCount -= uint32(removedLiveCount)
	for ; added != 0 && len(e.recentTombstones) <= maxRecentTombstones; added &= added - 1 {
		e.recentTombstones = append(e.recentTombstones, wordIndex*keysPerWord+uint32(bits.TrailingZeros64(added)))
	}
	return removedLiveCount
}

func (c *contents) reportHeld(report *ReportHeld) {
	for _, held := range report.Replicas {
		entry := c.touchVolume(held.Volume, filesPart)
		entry.mutex.Lock()
		replica := entry.ensureReplica(held.Replica)
		for _, key := range held.Keys {
			replica.addHeld(key/keysPerWord, 1<<(key%keysPerWord))
		}
		for _, pinned := range held.PinnedDigests {
			entry.pinDigest(pinned)
		}
		entry.mutex.Unlock()
	}
	for _, name := range report.CompleteReplicas {
		entry := c.touchVolume(name.Volume, filesPart)
		entry.mutex.Lock()
		replica := entry.ensureReplica(name.Replica)
		replica.complete, replica.held = true, bitmap{}
		entry.mutex.Unlock()
	}
}

func (c *contents) joinHeartbeat(heartbeat *protocol.HeartbeatRequest) {
	version := GetVersion(heartbeat)
	if server := c.touchServer(heartbeat.Server); version.IsAfter(GetVersion(server.heartbeat.Load())) {
		server.heartbeat.Store(copyHeartbeat(heartbeat, nil))
	}
	c.prefetchReports(heartbeat.Replicas)
	// Each replica has its own version: an older heartbeat may carry a change
	// that a newer one does not repeat.
	for _, status := range heartbeat.Replicas {
		entry := c.touchVolume(status.Volume, volumePart)
		entry.mutex.Lock()
		replica := entry.ensureReplica(status.Replica)
		restartCount := max(replica.report.RestartCount, status.RestartCount)
		if version.IsAfter(replica.report.Version) {
			replica.report = ReplicaReport{
				Version: version, SizeBytes: status.SizeBytes, GarbageBytes: status.GarbageBytes,
				FinishedCompactionGrant: status.FinishedCompactionGrant, MayHaveUncommitted: status.MayHaveUncommitted,
				FileCount: status.FileCount, MissingCount: status.MissingCount, Uploading: status.Uploading, CompactionFailed: status.CompactionFailed,
				StripeNumber: status.StripeNumber, StripeGarbageBytes: status.StripeGarbageBytes, ReadsPerHour: status.ReadsPerHour,
			}
		}
		replica.report.RestartCount = restartCount
		entry.mutex.Unlock()
	}
}

// prefetchReports loads the memory that joinHeartbeat changes. In a large state each status costs
// several cache misses, which overlap in these loops but not in one that takes locks. It needs no
// lock, because it runs on the only goroutine that changes the replicas.
func (c *contents) prefetchReports(statuses []*protocol.ReplicaStatus) {
	var entries [64]*volumeEntry
	var sum uint64
	for chunk := range slices.Chunk(statuses, len(entries)) {
		for index, status := range chunk {
			entries[index] = c.volumes.get(status.Volume)
		}
		for _, entry := range entries[:len(chunk)] {
			if entry != nil {
				sum += uint64(entry.id) + uint64(len(entry.replicas))
			}
		}
		for _, entry := range entries[:len(chunk)] {
			for index := 0; entry != nil && index < len(entry.replicas); index++ {
				sum += uint64(entry.replicas[index].id) + entry.replicas[index].report.SizeBytes
			}
		}
	}
	c.prefetchSum = sum
}

// copyHeartbeat returns heartbeat with other replica statuses.
func copyHeartbeat(heartbeat *protocol.HeartbeatRequest, replicas []*protocol.ReplicaStatus) *protocol.HeartbeatRequest {
	return &protocol.HeartbeatRequest{
		Server: heartbeat.Server, Registration: heartbeat.Registration, Sequence: heartbeat.Sequence,
		Disks: heartbeat.Disks, Replicas: replicas, ReplicaDigest: heartbeat.ReplicaDigest,
		Cursor: heartbeat.Cursor, Leaving: heartbeat.Leaving, CertificateExpiryUnix: heartbeat.CertificateExpiryUnix,
		DetachedUploadVolumes: heartbeat.DetachedUploadVolumes, IsBlocked: heartbeat.IsBlocked, Nonce: heartbeat.Nonce, MachineId: heartbeat.MachineId,
		PeerReport: heartbeat.PeerReport, ShardReport: heartbeat.ShardReport,
	}
}

// searchReplica returns the position at which replica id is, or would be inserted.
func (e *volumeEntry) searchReplica(id uint32) (position int, found bool) {
	for position < len(e.replicas) && e.replicas[position].id < id {
		position++
	}
	return position, position < len(e.replicas) && e.replicas[position].id == id
}

// getReplica returns the data of a replica, which is empty if nothing was joined.
func (e *volumeEntry) getReplica(id uint32) replicaData {
	if position, found := e.searchReplica(id); found {
		return e.replicas[position]
	}
	return replicaData{id: id}
}

func (e *volumeEntry) ensureReplica(id uint32) *replicaData {
	position, found := e.searchReplica(id)
	if !found {
		if e.replicas == nil {
			e.replicas = e.inlineReplicas[:0]
		}
		if e.replicas = slices.Insert(e.replicas, position, replicaData{id: id}); len(e.replicas) > replicaset.VoterCount {
			clear(e.inlineReplicas[:])
		}
	}
	return &e.replicas[position]
}

// pinDigest records the digest of a committed file. A file has one content, so
// two digests never differ; keeping the lower one makes this a join regardless.
func (e *volumeEntry) pinDigest(pinned *protocol.PinnedDigest) {
	if e.pinnedDigests == nil {
		e.pinnedDigests = make(map[uint32][]byte)
	}
	if existing, found := e.pinnedDigests[pinned.Key]; !found || bytes.Compare(pinned.Digest, existing) < 0 {
		e.pinnedDigests[pinned.Key] = pinned.Digest
	}
}

func (r *replicaData) addHeld(wordIndex uint32, word uint64) {
	if !r.complete {
		r.held.addWord(wordIndex, word)
	}
}
