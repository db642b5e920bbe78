package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// serverSet is the volume servers of a rebuilt state.
type serverSet struct {
	present map[uint64]presentDisk // Immutable.
	// grants has the last one of each disk that a surviving node knows.
	grants map[uint64]*protocol.GrantedDisk

	servers     []*metadata.Server
	byAddress   map[string]*metadata.Server
	byDisk      map[uint64]*metadata.Server
	absent      []string
	answerCount int
	// awaited has the absent servers that only this rebuild's inventory, or that of an earlier one, names.
	awaited awaitedAddresses
	// moveSources has the disks of which a replica was being moved.
	moveSources map[uint64]bool
	// minCapacityBytes stands for the capacity of an absent disk, which a cluster of three servers needs for new volumes.
	minCapacityBytes uint64
	// list is the newest that a source has, or nil.
	list *protocol.ServerList
}

type presentDisk struct {
	server *source
	// reader admits one call at a time, which keeps the reads of a replica sequential.
	reader *semaphore.Weighted
}

// newServerSet returns the servers of the rebuild with recoveryCount.
func newServerSet(nodes, servers []*source, recoveryCount uint32) (*serverSet, error) {
	s := &serverSet{
		present: map[uint64]presentDisk{}, byAddress: map[string]*metadata.Server{}, byDisk: map[uint64]*metadata.Server{},
		answerCount: len(servers), grants: map[uint64]*protocol.GrantedDisk{}, moveSources: map[uint64]bool{}, awaited: awaitedAddresses{},
	}
	for _, member := range nodes {
		for _, grant := range member.GrantedDisks {
			if grant.Token >= s.grants[grant.Disk].GetToken() {
				s.grants[grant.Disk] = grant
			}
		}
	}
	for _, described := range servers {
		server := s.addServer(described.Location)
		server.Rack, server.Host = described.Rack, described.Host
		for _, status := range described.Disks {
			if other := s.byDisk[status.Disk]; other != nil {
				return nil, fmt.Errorf("%s and %s both have disk %016x; stop the one with the older copy", other.Location.Address, server.Location.Address, status.Disk)
			}
			s.minCapacityBytes = min(cmp.Or(s.minCapacityBytes, status.CapacityBytes), status.CapacityBytes)
			s.present[status.Disk] = presentDisk{described, semaphore.NewWeighted(1)}
			s.addDisk(server, metadata.Disk{ID: status.Disk, CapacityBytes: status.CapacityBytes, Admission: metadata.DiskRebuildSource})
		}
		for _, offer := range described.Offers {
			if disk := server.FindDisk(offer.Disk); disk != nil {
				disk.Generation = offer.Generation()
			}
		}
	}
	s.addRememberedServers(slices.Concat(nodes, servers), recoveryCount)
	s.removeReturnedServers(servers)
	return s, nil
}

func (s *serverSet) addServer(location *protocol.Location) *metadata.Server {
	server := &metadata.Server{
		ID: uint32(len(s.servers) + 1), Registration: 1,
		Location: &protocol.Location{Address: strings.Clone(location.GetAddress()), PublicAddress: strings.Clone(location.GetPublicAddress()), Zone: strings.Clone(location.GetZone())},
	}
	s.servers, s.byAddress[server.Location.Address] = append(s.servers, server), server
	return server
}

func (s *serverSet) addDisk(server *metadata.Server, disk metadata.Disk) {
	server.Disks, s.byDisk[disk.ID] = append(server.Disks, disk), server
}

// findServerID returns the server of a replica. It adds an absent disk to the server at its last known address.
func (s *serverSet) findServerID(replica *protocol.VolumeMember) uint32 {
	if server := s.byDisk[replica.Disk]; server != nil {
		if replica.Location.GetAddress() == server.Location.Address && server.Location.PublicAddress == "" { // A ServerList has none.
			server.Location.PublicAddress = strings.Clone(replica.Location.GetPublicAddress())
		}
		recordDirectory(server, replica)
		return server.ID
	}
	server := s.byAddress[replica.Location.GetAddress()]
	if server == nil {
		server = s.addServer(replica.Location)
	}
	// An absent server gets the grace period. A disk that its running server lacks is replaced at once.
	// Its held bits are those of the surviving nodes, and hold only for a copy that has their generation.
	grant := s.grants[replica.Disk]
	s.addDisk(server, metadata.Disk{
		ID: replica.Disk, CapacityBytes: s.minCapacityBytes, Missing: int(server.ID) <= s.answerCount, Admission: metadata.DiskFenced,
		Generation: grant.GetGeneration(), DivergenceSlot: grant.GetDivergenceSlot(),
	})
	s.absent = append(s.absent, server.Location.Address)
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

// addRememberedServers adds the absent servers of the newest list of sources, so the next rebuild knows them too.
func (s *serverSet) addRememberedServers(sources []*source, recoveryCount uint32) {
	var unlisted []*protocol.ListedServer
	for _, described := range sources {
		s.list, unlisted = s.list.SelectNewer(described.ServerList), append(unlisted, described.UnlistedServers...)
	}
	for _, server := range slices.Concat(s.list.GetServers(), unlisted) {
		if server.Disk == 0 {
			s.awaited.add(server.Address, cmp.Or(server.AbsentSinceRecovery, recoveryCount-1)) // The marker of a full disk has no count.
		} else {
			s.findServerID(&protocol.VolumeMember{Disk: server.Disk, Location: &protocol.Location{Address: server.Address}})
		}
	}
}

// addRemovedDisks records each unwiped disk of s.list that no server has, so that the status claims no erasure until it returns or is wiped.
// It follows the last call of findServerID.
func (s *serverSet) addRemovedDisks() {
	isAdded := map[uint64]bool{}
	for _, group := range s.list.GetUnwipedDisks() {
		for _, disk := range group.Disks {
			if owner := s.byDisk[disk]; isAdded[disk] || owner != nil && !owner.FindDisk(disk).Missing {
				continue
			}
			server := cmp.Or(s.byDisk[disk], s.byAddress[group.Address])
			if server == nil {
				server = s.addServer(&protocol.Location{Address: group.Address})
				server.Removed = true
			}
			isAdded[disk], server.SilentDisks = true, append(server.SilentDisks, metadata.SilentDisk{ID: disk, IsRemoved: true})
		}
	}
}

func (s *serverSet) listAbsentDisks() (disks []*protocol.ListedServer) {
	for _, server := range s.servers {
		for _, disk := range server.Disks {
			if !s.isPresent(disk.ID) {
				disks = append(disks, &protocol.ListedServer{Address: server.Location.Address, Disk: disk.ID})
			}
		}
	}
	return append(disks, s.awaited.listEntries()...)
}

func (s *serverSet) haveSameServer(disk, other uint64) bool {
	return s.isPresent(disk) && s.present[disk].server == s.present[other].server
}

func (s *serverSet) isPresent(disk uint64) bool { return s.present[disk].server != nil }
