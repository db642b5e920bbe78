package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const digestsPerCall = 1024

// fleet is the volume servers of a rebuilt state.
type fleet struct {
	present map[uint64]presentDisk // Immutable.
	// grants has the last one of each disk that a surviving node knows.
	grants map[uint64]*protocol.GrantedDisk

	servers     []*metadata.Server
	byAddress   map[string]*metadata.Server
	byDisk      map[uint64]*metadata.Server
	absent      []string
	answerCount int
	// moveSources has the disks of which a replica was being moved.
	moveSources map[uint64]bool
	// minCapacityBytes stands for the capacity of an absent disk, which a cluster of three servers needs for new volumes.
	minCapacityBytes uint64
}

type presentDisk struct {
	server *source
	// reader admits one call at a time, which keeps the reads of a replica sequential.
	reader *semaphore.Weighted
}

func newFleet(nodes, servers []*source) (*fleet, error) {
	f := &fleet{
		present: map[uint64]presentDisk{}, byAddress: map[string]*metadata.Server{}, byDisk: map[uint64]*metadata.Server{},
		answerCount: len(servers), grants: map[uint64]*protocol.GrantedDisk{}, moveSources: map[uint64]bool{},
	}
	for _, member := range nodes {
		for _, grant := range member.GrantedDisks {
			if grant.Token >= f.grants[grant.Disk].GetToken() {
				f.grants[grant.Disk] = grant
			}
		}
	}
	for _, described := range servers {
		server := f.addServer(described.Location)
		server.Rack, server.Host = described.Rack, described.Host
		for _, status := range described.Disks {
			if other := f.byDisk[status.Disk]; other != nil {
				return nil, fmt.Errorf("%s and %s both have disk %016x; stop the one with the older copy", other.Location.Address, server.Location.Address, status.Disk)
			}
			f.minCapacityBytes = min(cmp.Or(f.minCapacityBytes, status.CapacityBytes), status.CapacityBytes)
			f.present[status.Disk] = presentDisk{described, semaphore.NewWeighted(1)}
			f.addDisk(server, metadata.Disk{ID: status.Disk, CapacityBytes: status.CapacityBytes})
		}
	}
	return f, nil
}

func (f *fleet) addServer(location *protocol.Location) *metadata.Server {
	server := &metadata.Server{
		ID: uint32(len(f.servers) + 1), Registration: 1,
		Location: &protocol.Location{Address: strings.Clone(location.GetAddress()), PublicAddress: strings.Clone(location.GetPublicAddress())},
	}
	f.servers, f.byAddress[server.Location.Address] = append(f.servers, server), server
	return server
}

func (f *fleet) addDisk(server *metadata.Server, disk metadata.Disk) {
	server.Disks, f.byDisk[disk.ID] = append(server.Disks, disk), server
}

// findServerID returns the server of a replica. It adds an absent disk to the server at its last known address.
func (f *fleet) findServerID(replica *protocol.VolumeMember) uint32 {
	if server := f.byDisk[replica.Disk]; server != nil {
		recordDirectory(server, replica)
		return server.ID
	}
	server := f.byAddress[replica.Location.GetAddress()]
	if server == nil {
		server = f.addServer(replica.Location)
	}
	// An absent server gets the grace period. A disk that its running server lacks is replaced at once.
	// Its held bits are those of the surviving nodes, and hold only for a copy that has their generation.
	grant := f.grants[replica.Disk]
	f.addDisk(server, metadata.Disk{
		ID: replica.Disk, CapacityBytes: f.minCapacityBytes, Missing: int(server.ID) <= f.answerCount,
		Generation: grant.GetGeneration(), DivergenceSlot: grant.GetDivergenceSlot(),
	})
	f.absent = append(f.absent, server.Location.Address)
	recordDirectory(server, replica)
	return server.ID
}

// recordDirectory keeps where the disk of replica was mounted, so that server does not take the empty mount point for a new disk.
func recordDirectory(server *metadata.Server, replica *protocol.VolumeMember) {
	if replica.Path != "" && replica.Location.GetAddress() == server.Location.Address {
		disk := server.FindDisk(replica.Disk)
		disk.RecoveredPath, disk.RecoveredMountPointLength = strings.Clone(replica.Path), replica.MountPointLength
	}
}

func (f *fleet) summarize(summary *protocol.RecoveryPlan) {
	summary.ServerCount, summary.DiskCount, summary.AbsentDiskCount = uint32(f.answerCount), uint32(len(f.present)), uint32(len(f.absent))
	summary.AbsentServers = slices.Compact(slices.Sorted(slices.Values(f.absent)))
}

// listUnseenDisks returns, by server, the absent disks that may have worked until the metadata was lost.
// A disk that its running server lacks, and whose repair had begun, failed before that.
func (f *fleet) listUnseenDisks() (servers []*history.UnseenDisks) {
	for _, server := range f.servers {
		unseen := new(history.UnseenDisks)
		for _, disk := range server.Disks {
			if !disk.Missing || !f.moveSources[disk.ID] {
				unseen.Ids = append(unseen.Ids, disk.ID)
			}
		}
		servers = append(servers, unseen)
	}
	return f.selectAbsentQuorum(servers)
}

// selectAbsentQuorum returns the absent disks of servers, or nil if they are on too few servers to hide a confirmed write.
func (f *fleet) selectAbsentQuorum(servers []*history.UnseenDisks) (absent []*history.UnseenDisks) {
	for _, disks := range servers {
		if ids := slices.DeleteFunc(slices.Sorted(slices.Values(disks.Ids)), f.isPresent); len(ids) > 0 {
			absent = append(absent, &history.UnseenDisks{Ids: ids})
		}
	}
	if len(absent) < metadata.ReplicaCount-1 {
		return nil
	}
	return absent
}

func (f *fleet) isPresent(disk uint64) bool { return f.present[disk].server != nil }

// listDigests returns the digests of at most digestsPerCall keys on a present disk.
func (f *fleet) listDigests(ctx context.Context, request *protocol.ListStoredDigestsRequest) (*protocol.ListStoredDigestsResponse, error) {
	disk := f.present[request.Disk]
	if err := disk.reader.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer disk.reader.Release(1)
	response, err := protocol.ListStoredDigests.Call(ctx, disk.server.client, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", disk.server.client.Address(), err)
	}
	return response, nil
}
