// Package changefeed keeps, for each volume server, the recent tombstones and
// volume changes that concern it. A cursor is a log index, so a server may
// continue its feed at any metadata node.
package changefeed

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// totalWeightLimit is shared by all servers: at most 48 MiB. A server that
	// falls further behind than its share reloads its state instead.
	totalWeightLimit = 1 << 20
	minWeightLimit   = 1 << 10
	// maxVolumeBytes keeps the volumes of one reply far below the size of a message. A server with more changes lists its volumes in pages.
	maxVolumeBytes = 4 << 20
)

// Feed is the replog.StateMachine of a metadata node. It passes every call to a
// metadata.State, and holds its own lock during those that apply commands, so
// that Read never sees a change of the state that is not in the feed yet.
type Feed struct {
	*metadata.State

	mutex sync.RWMutex
	// index is the slot up to which the feed is complete.
	index uint64
	// lastOrderedSlot exceeds index between an ordered command and the next Advance.
	lastOrderedSlot uint64
	// restoredIndex is the index of the last snapshot, whose changes are unknown.
	restoredIndex uint64
	queues        map[uint32]*queue
	// unsettled has the tombstones above index. They may concern a server whose
	// replica is added by a lower slot that is not applied yet.
	unsettled tombstoneSet
}

// New returns the feed of state. Call it before the log starts.
func New(state *metadata.State) *Feed {
	feed := &Feed{State: state, queues: make(map[uint32]*queue), unsettled: newTombstoneSet()}
	state.AddObserver(metadata.Observer{
		VolumeChanged: feed.addVolumeChange,
		FilesDeleted:  feed.addTombstones,
		Restored:      feed.reset,
	})
	return feed
}

// ApplyCommutative implements replog.StateMachine.
func (f *Feed) ApplyCommutative(slot uint64, command []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.State.ApplyCommutative(slot, command)
}

// ApplyOrdered implements replog.StateMachine.
func (f *Feed) ApplyOrdered(slot uint64, proposer replog.ProcessID, command []byte) any {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastOrderedSlot = slot
	return f.State.ApplyOrdered(slot, proposer, command)
}

// Advance implements replog.StateMachine.
func (f *Feed) Advance(index uint64) (targetIndex uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.index = index
	f.unsettled.removeUpTo(index)
	return f.State.Advance(index)
}

// NewRestorer implements replog.StateMachine.
func (f *Feed) NewRestorer() replog.Restorer { return restorer{f.State.NewRestorer(), f} }

type restorer struct {
	replog.Restorer
	feed *Feed
}

func (r restorer) Install(index uint64, commutative iter.Seq2[uint64, []byte]) {
	r.feed.mutex.Lock()
	defer r.feed.mutex.Unlock()
	r.Restorer.Install(index, commutative)
}

// The observers below run inside the methods above, with the lock held.

func (f *Feed) reset(index uint64) {
	f.index, f.restoredIndex, f.unsettled = index, index, newTombstoneSet()
	clear(f.queues)
}

func (f *Feed) addTombstones(slot uint64, files *metadata.DeleteFiles) {
	if slot <= f.index {
		return
	}
	keysByVolume := make(map[uint32][]uint32)
	for volumeID, key := range files.All() {
		keysByVolume[volumeID] = append(keysByVolume[volumeID], key)
	}
	for volumeID, keys := range keysByVolume {
		tombstones := change{slot: slot, volumeID: volumeID, keys: keys}
		f.unsettled.add(tombstones)
		for server := range listServers(f.Volume(volumeID)) {
			f.addChange(server, tombstones)
		}
	}
}

func (f *Feed) addVolumeChange(slot uint64, previous, current *metadata.Volume) {
	update := change{slot: slot, volume: current}
	for server := range listServers(previous) {
		update.volumeID = previous.ID
		f.addChange(server, update)
	}
	for server := range listServers(current) {
		if hasServer(previous, server) {
			continue
		}
		update.volumeID = current.ID
		f.addChange(server, update)
		for tombstones := range f.unsettled.listVolume(current.ID) {
			f.addChange(server, tombstones)
		}
	}
}

func (f *Feed) addChange(server uint32, added change) {
	if f.queues[server] == nil {
		f.queues[server] = newQueue()
	}
	f.queues[server].add(added)
	f.queues[server].trim(max(minWeightLimit, totalWeightLimit/len(f.queues)), f.index)
}

// Read returns what changed for server after cursor. With the conflicts of a
// read round, the response covers every delete acknowledged before that round.
func (f *Feed) Read(server uint32, cursor uint64, conflicts []replog.Conflict) *protocol.SyncResponse {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	response := &protocol.SyncResponse{Cursor: max(cursor, f.index), ClusterVersion: uint32(f.ClusterVersion())}
	queue := cmp.Or(f.queues[server], emptyQueue)
	if cursor < max(f.restoredIndex, queue.trimmedSlot) {
		response.Reset_ = true
		return response
	}
	var updates []change
	// Each epoch of a part has all its recorded deletes, so only the last is sent.
	partIndexes := map[uint32]int{}
	for change := range queue.listAfter(cursor) {
		switch index, isListed := partIndexes[change.volumeID]; {
		case len(change.keys) > 0:
			response.Tombstones = change.appendFiles(response.Tombstones)
		case change.slot > f.index && hasServer(change.volume, server):
			// A server must not learn of a replica before its cursor covers it: the
			// next node may be unaware of that replica, and omit its deletes.
		case isListed:
			updates[index] = change
		default:
			if change.volume != nil && change.volume.Import != nil {
				partIndexes[change.volumeID] = len(updates)
			}
			updates = append(updates, change)
		}
	}
	size := 0
	for _, update := range updates {
		encoded := f.encodeUpdate(update)
		if size += encoded.SizeVT(); size > maxVolumeBytes && cursor < f.index {
			return &protocol.SyncResponse{Cursor: response.Cursor, ClusterVersion: response.ClusterVersion, Reset_: true}
		}
		response.Volumes = append(response.Volumes, encoded)
	}
	response.PermitsPeerReads = f.lastOrderedSlot <= f.index && f.PermitsPeerReads()
	response.PendingDeletes = f.listPendingDeletes(server, cursor, conflicts)
	return response
}

// EncodePage encodes volumes until their size reaches maxVolumeBytes.
func (f *Feed) EncodePage(volumes []*metadata.Volume) (page []*protocol.Volume) {
	for size := 0; size < maxVolumeBytes && len(page) < len(volumes); size += page[len(page)-1].SizeVT() {
		page = append(page, f.EncodeVolume(volumes[len(page)]))
	}
	return page
}

func (f *Feed) encodeUpdate(update change) *protocol.Volume {
	if update.volume == nil {
		return metadata.EncodeDroppedVolume(update.volumeID)
	}
	return f.EncodeVolume(update.volume)
}

func (f *Feed) listPendingDeletes(server uint32, cursor uint64, conflicts []replog.Conflict) (files []uint64) {
	// A server that is ahead of this node may have replicas that this node does
	// not know. Listing too much only costs lookups; waiting would stall its reads.
	mayHaveUnknownDisk := cursor > f.index && slices.ContainsFunc(conflicts, func(conflict replog.Conflict) bool {
		return metadata.IsDiskConflictKey(conflict.Key) && f.index < conflict.Slot && conflict.Slot <= cursor
	})
	mayHaveUnknownReplica := func(volumeID uint32) bool {
		round := replog.ReadRound{Conflicts: conflicts}
		return mayHaveUnknownDisk ||
			cursor > f.index && (volumeID >= f.NextVolumeID() || round.FindConflictSlot(metadata.VolumeConflictKey(volumeID)) != 0)
	}
	for _, conflict := range conflicts {
		volumeID, _ := protocol.UnpackFile(conflict.Key)
		if metadata.IsDeleteConflictKey(conflict.Key) && conflict.Slot > max(cursor, f.index) &&
			(hasServer(f.Volume(volumeID), server) || mayHaveUnknownReplica(volumeID)) {
			files = append(files, conflict.Key)
		}
	}
	if cursor > f.index {
		for tombstones := range f.unsettled.bySlot.listAfter(cursor) {
			if mayHaveUnknownReplica(tombstones.volumeID) {
				files = tombstones.appendFiles(files)
			}
		}
	}
	return files
}

// OrderedIndex returns an index that covers all ordered state read before the call.
func (f *Feed) OrderedIndex() uint64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return max(f.index, f.lastOrderedSlot)
}

// listServers yields the server of each replica. volume may be nil.
func listServers(volume *metadata.Volume) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := 0; volume != nil && index < len(volume.Replicas); index++ {
			if !yield(volume.Replicas[index].Server) {
				return
			}
		}
	}
}

func hasServer(volume *metadata.Volume, server uint32) bool {
	return volume != nil && slices.ContainsFunc(volume.Replicas, func(replica metadata.ReplicaPlacement) bool { return replica.Server == server })
}
