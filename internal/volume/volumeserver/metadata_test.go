package volumeserver

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const testVolume = 7

var testSecret = bytes.Repeat([]byte{7}, fileid.SecretSize)

// fakeMetadata is a sequential model of the metadata tier, with one volume. Tests
// use it to delay calls and to make the ordered changes that a scheduler would.
type fakeMetadata struct {
	clusterVersion version.Cluster // 0 means version.MaxCluster.

	format  version.Cluster // Of the volume.
	mutex   sync.Mutex
	index   uint64
	volume  *protocol.Volume // Replaced, never modified; nil until the first addReplica.
	servers []*protocol.RegisterRequest
	nextKey uint32

	committed map[uint32]bool
	deletedAt map[uint32]uint64 // Key to log index.
	held      map[[2]uint32]bool
	pinned    map[uint32][]byte

	// truncatedIndex is the lowest cursor that the feed serves.
	truncatedIndex uint64
	// pendingDeletes are acknowledged, but the feed reports them only as pending.
	pendingDeletes map[uint32]bool
	// laggingSyncCount is the number of Sync calls that a node answers which has not applied the volume's creation.
	laggingSyncCount int
	// deletesAfterLookup makes a delete follow each LookupFiles at once.
	deletesAfterLookup bool
	// showsCommitted enables the bitmap that starts background repair.
	showsCommitted bool
	isUnavailable  bool
	gates          map[string]chan struct{}
	callCounts     map[string]int
	heartbeats     map[uint32]*protocol.HeartbeatRequest
	// reportedStatuses has those of all heartbeats.
	reportedStatuses []*protocol.ReplicaStatus
}

func newFakeMetadata(server *rpc.Server) *fakeMetadata {
	m := &fakeMetadata{
		committed: map[uint32]bool{}, deletedAt: map[uint32]uint64{}, held: map[[2]uint32]bool{}, pinned: map[uint32][]byte{},
		pendingDeletes: map[uint32]bool{}, gates: map[string]chan struct{}{}, callCounts: map[string]int{},
		heartbeats: map[uint32]*protocol.HeartbeatRequest{},
	}
	handleProcedure(m, server, "Register", protocol.Register, m.register)
	handleProcedure(m, server, "Heartbeat", protocol.Heartbeat, func(request *protocol.HeartbeatRequest) *protocol.HeartbeatResponse {
		m.heartbeats[request.Server] = request
		m.reportedStatuses = append(m.reportedStatuses, request.Replicas...)
		return &protocol.HeartbeatResponse{Changes: m.listChanges(request.Cursor)}
	})
	handleProcedure(m, server, "Sync", protocol.Sync, func(request *protocol.SyncRequest) *protocol.SyncResponse {
		if m.laggingSyncCount > 0 {
			m.laggingSyncCount--
			return &protocol.SyncResponse{Cursor: request.Cursor}
		}
		return m.listChanges(request.Cursor)
	})
	handleProcedure(m, server, "ListVolumes", protocol.ListVolumes, func(*protocol.ListVolumesRequest) *protocol.ListVolumesResponse {
		return &protocol.ListVolumesResponse{Volumes: m.listChanges(m.truncatedIndex).Volumes, Index: m.index}
	})
	handleProcedure(m, server, "ReportDelay", protocol.ReportDelay, func(*protocol.ReportDelayRequest) *protocol.Empty { return new(protocol.Empty) })
	handleProcedure(m, server, "GetLastDisks", protocol.GetLastDisks, func(*protocol.GetLastDisksRequest) *protocol.GetLastDisksResponse {
		return new(protocol.GetLastDisksResponse)
	})
	handleProcedure(m, server, "Commit", protocol.Commit, m.commit)
	handleProcedure(m, server, "Delete", protocol.Delete, func(request *protocol.DeleteRequest) *protocol.DeleteResponse {
		for _, file := range request.Files {
			m.deleteKey(uint32(file))
		}
		return new(protocol.DeleteResponse)
	})
	handleProcedure(m, server, "ReportHeld", protocol.ReportHeld, m.reportHeld)
	handleProcedure(m, server, "LookupFiles", protocol.LookupFiles, m.lookupFiles)
	handleProcedure(m, server, "GetFileStates", protocol.GetFileStates, m.getFileStates)
	handleProcedure(m, server, "Assign", protocol.Assign, func(*protocol.AssignRequest) *protocol.AssignResponse {
		id := m.grant(1)
		return &protocol.AssignResponse{Runs: []*protocol.AssignedRun{
			{Volume: id.Volume, FirstKey: id.BaseKey, Macs: []uint64{id.MAC}, Locations: m.listLocations()},
		}}
	})
	protocol.Lookup.Handle(server, func(_ context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if request.Volume != testVolume {
			return nil, rpc.Errorf(rpc.NotFound, "volume %d does not exist", request.Volume)
		}
		return &protocol.LookupResponse{Locations: m.listLocations(), Dropped: len(m.volume.Replicas) == 0}, nil
	})
	return m
}

func handleProcedure[Request, Response any](
	m *fakeMetadata, server *rpc.Server, name string, procedure rpc.Procedure[Request, Response], handle func(*Request) *Response,
) {
	procedure.Handle(server, func(_ context.Context, request *Request) (*Response, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.callCounts[name]++
		if gate := m.gates[name]; gate != nil {
			m.mutex.Unlock()
			<-gate
			m.mutex.Lock()
		}
		if m.isUnavailable {
			return nil, rpc.Errorf(rpc.Unavailable, "no majority")
		}
		return handle(request), nil
	})
}

// update runs change under the lock.
func (m *fakeMetadata) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

// delayCalls holds the calls of a procedure, also after their callers have left, until release.
func (m *fakeMetadata) delayCalls(name string) (release func()) {
	gate := make(chan struct{})
	m.update(func() { m.gates[name] = gate })
	return sync.OnceFunc(func() {
		m.update(func() { delete(m.gates, name) })
		close(gate)
	})
}

func (m *fakeMetadata) getCallCount(name string) (count int) {
	m.update(func() { count = m.callCounts[name] })
	return count
}

func (m *fakeMetadata) countHolders(key uint32) (count int) {
	m.update(func() { count = len(m.listHolders(key)) })
	return count
}

// The other methods need the lock.

func (m *fakeMetadata) changeVolume(change func(*protocol.Volume)) {
	changed := &protocol.Volume{Id: testVolume, Secret: slices.Clone(testSecret), NextReplica: 1, Format: uint32(m.format)}
	if m.volume != nil {
		encoded, _ := m.volume.MarshalVT()
		_ = changed.UnmarshalVT(encoded)
	}
	change(changed)
	m.index++
	changed.Epoch, m.volume = m.index, changed
}

func (m *fakeMetadata) findServer(address string) int {
	return slices.IndexFunc(m.servers, func(server *protocol.RegisterRequest) bool { return server.Location.Address == address })
}

func (m *fakeMetadata) addReplica(address string) {
	index := m.findServer(address)
	m.changeVolume(func(volume *protocol.Volume) {
		volume.Replicas = append(volume.Replicas, &protocol.VolumeMember{
			Id: volume.NextReplica, Server: uint32(index + 1), Disk: m.servers[index].Disks[0].Disk, Location: m.servers[index].Location,
		})
		volume.NextReplica++
	})
}

func (m *fakeMetadata) removeReplica(address string) {
	m.changeVolume(func(volume *protocol.Volume) {
		volume.Replicas = slices.DeleteFunc(volume.Replicas, func(member *protocol.VolumeMember) bool { return member.Location.Address == address })
	})
}

func (m *fakeMetadata) setState(state protocol.VolumeState) {
	m.changeVolume(func(volume *protocol.Volume) { volume.State = state })
}

func (m *fakeMetadata) grant(count uint8) fileid.ID {
	m.nextKey += uint32(count)
	return fileid.NewSigner(testVolume, testSecret).Sign(m.nextKey-uint32(count), count)
}

func (m *fakeMetadata) deleteKey(key uint32) {
	m.index++
	m.deletedAt[key] = m.index
}

func (m *fakeMetadata) register(request *protocol.RegisterRequest) *protocol.RegisterResponse {
	index := m.findServer(request.Location.Address)
	if index < 0 {
		index, m.servers = len(m.servers), append(m.servers, nil)
	}
	m.servers[index] = request
	m.index++
	if m.volume != nil {
		m.changeVolume(func(volume *protocol.Volume) {
			for _, member := range volume.Replicas {
				if member.Server == uint32(index+1) {
					member.KeyFloor = m.nextKey
				}
			}
		})
	}
	response := &protocol.RegisterResponse{Server: uint32(index + 1), Registration: m.index, ClusterVersion: uint32(cmp.Or(m.clusterVersion, version.MaxCluster))}
	for _, disk := range request.Disks {
		response.Grants = append(response.Grants, &protocol.DiskGrant{Disk: disk.Disk})
	}
	return response
}

func (m *fakeMetadata) listLocations() (locations []*protocol.Location) {
	for _, member := range m.volume.Replicas {
		locations = append(locations, member.Location)
	}
	return locations
}

func (m *fakeMetadata) listChanges(cursor uint64) *protocol.SyncResponse {
	changes := &protocol.SyncResponse{Cursor: m.index, Reset_: cursor < m.truncatedIndex}
	if changes.Reset_ {
		return changes
	}
	if m.volume != nil {
		changes.Volumes = append(changes.Volumes, m.volume)
	}
	for key, index := range m.deletedAt {
		if m.pendingDeletes[key] {
			changes.PendingDeletes = append(changes.PendingDeletes, protocol.PackFile(testVolume, key))
		} else if index > cursor {
			changes.Tombstones = append(changes.Tombstones, protocol.PackFile(testVolume, key))
		}
	}
	return changes
}

func (m *fakeMetadata) getState(key uint32) protocol.FileState {
	switch {
	case m.deletedAt[key] != 0:
		return protocol.FileState_FILE_STATE_DELETED
	case m.committed[key]:
		return protocol.FileState_FILE_STATE_SAVED
	}
	return protocol.FileState_FILE_STATE_NOT_SAVED
}

func (m *fakeMetadata) commit(request *protocol.CommitRequest) *protocol.CommitResponse {
	response := &protocol.CommitResponse{}
	for index, file := range request.Files {
		key := uint32(file)
		if m.volume.State < protocol.VolumeState_VOLUME_STATE_SEALING {
			m.committed[key] = true
			m.held[[2]uint32{request.FirstHolders[index], key}] = true
			m.held[[2]uint32{request.SecondHolders[index], key}] = true
		}
		state := m.getState(key)
		if state == protocol.FileState_FILE_STATE_NOT_SAVED {
			state = protocol.FileState_FILE_STATE_SEALED
		}
		response.States = append(response.States, state)
	}
	return response
}

func (m *fakeMetadata) reportHeld(request *protocol.ReportHeldRequest) *protocol.Empty {
	for _, report := range request.Replicas {
		for _, key := range report.Keys {
			m.held[[2]uint32{report.Replica, key}] = true
		}
		for _, pin := range report.PinnedDigests {
			m.pinned[pin.Key] = pin.Digest
		}
	}
	return &protocol.Empty{}
}

func (m *fakeMetadata) listHolders(key uint32) []*protocol.VolumeMember {
	return slices.DeleteFunc(slices.Clone(m.volume.Replicas), func(member *protocol.VolumeMember) bool { return !m.held[[2]uint32{member.Id, key}] })
}

func (m *fakeMetadata) lookupFiles(request *protocol.LookupFilesRequest) *protocol.LookupFilesResponse {
	response := &protocol.LookupFilesResponse{}
	for _, file := range request.Files {
		key := uint32(file)
		response.Records = append(response.Records, &protocol.FileRecord{State: m.getState(key), Holders: m.listHolders(key), PinnedDigest: m.pinned[key]})
		if m.deletesAfterLookup {
			m.deleteKey(key)
		}
	}
	return response
}

func (m *fakeMetadata) getFileStates(request *protocol.GetFileStatesRequest) *protocol.GetFileStatesResponse {
	encode := func(contains func(key uint32) bool) []uint64 {
		words := make([]uint64, m.nextKey/64+1)
		for key := range m.nextKey {
			if contains(key) {
				words[key/64] |= 1 << (key % 64)
			}
		}
		return words
	}
	response := &protocol.GetFileStatesResponse{
		Volume:    m.volume,
		Committed: encode(func(key uint32) bool { return m.showsCommitted && m.committed[key] }),
		Deleted:   encode(func(key uint32) bool { return m.deletedAt[key] != 0 && !m.pendingDeletes[key] }),
		Held:      encode(func(key uint32) bool { return m.held[[2]uint32{request.Replica, key}] }),
	}
	for key, digest := range m.pinned {
		response.PinnedDigests = append(response.PinnedDigests, &protocol.PinnedDigest{Key: key, Digest: digest})
	}
	return response
}
