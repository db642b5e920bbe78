package recovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A disk's volumes name only the servers that share one with it. Every disk therefore also stores the
// list of all servers, so a rebuild notices an absent server that no present volume names.

// serverListCache makes the cost of a call independent of the number of servers.
type serverListCache struct {
	mutex     sync.Mutex
	list      *protocol.ServerList
	buildTime time.Time
}

func (s *Service) buildServerList() *protocol.ServerList {
	list := &protocol.ServerList{Position: s.log.History().GetPosition()}
	for _, server := range s.state.Servers() {
		// A working disk without replicas may still have removed ones.
		if index := slices.IndexFunc(server.Disks, func(disk metadata.Disk) bool { return !disk.IsEmpty() || !disk.Missing }); index >= 0 {
			list.Servers = append(list.Servers, &protocol.ListedServer{Address: server.Location.Address, Disk: server.Disks[index].ID})
		}
	}
	list.Servers = append(list.Servers, s.state.ListAwaitedDisks()...)
	for _, listed := range list.Servers {
		list.Digest += xxh3.HashStringSeed(listed.Address, listed.Disk)
	}
	if s.state.ClusterVersion() >= version.Cluster5 {
		list.UnwipedDisks = listUnwipedDisks(s.state)
	}
	for _, group := range list.UnwipedDisks {
		for _, disk := range group.Disks {
			list.Digest += xxh3.HashStringSeed(group.Address, ^disk)
		}
	}
	return list
}

// listUnwipedDisks has the members too, since the list on the disks may precede a removal.
func listUnwipedDisks(state *metadata.State) (groups []*protocol.UnwipedDisks) {
	addGroup := func(server *metadata.Server, disks []uint64) {
		if len(disks) > 0 {
			groups = append(groups, &protocol.UnwipedDisks{Address: server.Location.Address, Disks: disks})
		}
	}
	for _, server := range state.Servers() {
		var members []uint64
		for _, disk := range server.Disks {
			if server.HasMemberDisk(disk.ID) {
				members = append(members, disk.ID)
			}
		}
		addGroup(server, members)
	}
	for _, server := range state.ListServersWithSilentDisks() {
		var removed []uint64
		for _, disk := range server.SilentDisks {
			if disk.IsRemoved {
				removed = append(removed, disk.ID)
			}
		}
		addGroup(server, removed)
	}
	return groups
}

func (s *Service) getServerList(_ context.Context, request *protocol.GetServerListRequest) (*protocol.ServerList, error) {
	// The list of an emptied or restored node must not replace the one on the disks.
	relation := s.log.History().Compare(request.Positions...)
	if !s.log.Status().Voting || relation != history.Contained && relation != history.AheadInEra {
		return nil, rpc.Errorf(rpc.Unavailable, "this metadata node lacks the caller's history")
	}
	cache := &s.serverLists
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.buildTime) > async.TickInterval {
		cache.list, cache.buildTime = s.buildServerList(), time.Now()
	}
	if cache.list.Digest == request.KnownDigest {
		return &protocol.ServerList{Digest: request.KnownDigest}, nil
	}
	return cache.list, nil
}
