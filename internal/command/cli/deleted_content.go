package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// parallelInspectionCount bounds the load on the metadata nodes: each server loads the states of up to 200 replicas a second.
const parallelInspectionCount = 32

// serverInspection tracks the bytes on one volume server of the files that were deleted before its first inspection.
// Later deletes are ignored, so that a compaction of a cluster in use ends.
type serverInspection struct {
	address string
	// remaining is what may still have such bytes.
	remaining []*protocol.DeletedContent
	// searchedVolumes are in the next search even if remaining lacks them.
	searchedVolumes []uint32
	// lastSegments has, by volume and replica, the last segment at a time when all those bytes were garbage.
	// All servers share it, since a later stripe is on other servers.
	lastSegments map[[2]uint32]uint32
}

// recordContents replaces remaining, given the result of a search.
func (i *serverInspection) recordContents(contents []*protocol.DeletedContent) {
	// A replica gets only live files, so one that was clean has only garbage of later deletes.
	isPendingReplica := map[[2]uint32]bool{}
	for _, content := range i.remaining {
		isPendingReplica[[2]uint32{content.Volume, content.Replica}] = true
	}
	wasComplete := !i.isIncomplete()
	i.remaining, i.searchedVolumes = slices.DeleteFunc(contents, func(content *protocol.DeletedContent) (isErased bool) {
		key := [2]uint32{content.Volume, content.Replica}
		if wasComplete && content.Replica != 0 && content.Obstacle == "" && !isPendingReplica[key] {
			return true
		}
		lastSegment, isKnown := i.lastSegments[key]
		if !isKnown && content.Obstacle == "" {
			i.lastSegments[key] = content.LastSegment
		}
		return isKnown && content.FirstSegment > lastSegment
	}), nil
}

// isIncomplete reports whether the last search may have missed replicas, because the server or one of its disks has failed.
func (i *serverInspection) isIncomplete() bool {
	return slices.ContainsFunc(i.remaining, func(content *protocol.DeletedContent) bool { return content.Volume == 0 })
}

// searchServer searches the volumes of remaining and searchedVolumes, or those of scope after an incomplete search.
func (i *serverInspection) searchServer(ctx context.Context, server *rpc.Client, scope []uint32) []*protocol.DeletedContent {
	request := &protocol.FindDeletedContentRequest{Volumes: scope}
	if !i.isIncomplete() {
		request.Volumes = slices.Clone(i.searchedVolumes)
		for _, content := range i.remaining {
			request.Volumes = append(request.Volumes, content.Volume)
		}
		slices.Sort(request.Volumes)
	}
	var contents []*protocol.DeletedContent
	for {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := protocol.FindDeletedContent.Call(callCtx, server, request)
		cancel()
		if err != nil {
			obstacle := fmt.Sprintf(`it was not checked; start or upgrade it, or run "smalti admin remove-server": %v`, err)
			page = &protocol.FindDeletedContentResponse{Contents: []*protocol.DeletedContent{{Obstacle: obstacle}}}
		}
		contents = append(contents, page.Contents...)
		if request.StartVolume = page.NextVolume; page.NextVolume == 0 {
			return contents
		}
	}
}

// clusterInspection is a serverInspection of each volume server, since the metadata does not record where retired replicas are.
type clusterInspection struct {
	// scope is protocol.FindDeletedContentRequest.Volumes.
	scope   []uint32
	servers []*serverInspection
	// lastSegments is that of each server.
	lastSegments map[[2]uint32]uint32
	// foundVolumes have been in the result of any search. Only their shards can bring the files of earlier deletes to another server.
	foundVolumes map[uint32]bool
	// absentDisks describes the disks that may have deleted files, and are at no server.
	absentDisks []string
}

// newClusterInspection returns an inspection of volume, or of all volumes if that is 0.
func newClusterInspection(volume uint32) *clusterInspection {
	inspection := &clusterInspection{lastSegments: map[[2]uint32]uint32{}, foundVolumes: map[uint32]bool{}}
	if volume != 0 {
		inspection.scope = []uint32{0, volume}
	}
	return inspection
}

// inspectCluster lists the servers and disks again, and searches every server for at least foundVolumes.
func (c *clusterInspection) inspectCluster(ctx context.Context, s *adminSession) error {
	status, err := s.getCurrentStatus(ctx)
	if err != nil {
		return err
	}
	known, isListed, foundVolumes := map[string]*serverInspection{}, map[string]bool{}, slices.Sorted(maps.Keys(c.foundVolumes))
	for _, server := range c.servers {
		known[server.address], server.searchedVolumes = server, foundVolumes
	}
	c.servers, c.absentDisks = nil, nil
	for _, server := range status.Servers {
		address := server.Location.GetAddress()
		if !isListed[address] {
			isListed[address] = true
			c.servers = append(c.servers, cmp.Or(known[address], &serverInspection{
				address: address, remaining: []*protocol.DeletedContent{{Obstacle: "it was not checked"}}, lastSegments: c.lastSegments,
			}))
		}
		for _, disk := range server.Disks {
			if disk.Missing && !disk.IsEmpty() {
				c.absentDisks = append(c.absentDisks, fmt.Sprintf("server %s: disk 0x%016x is missing", address, disk.Id))
			}
		}
	}
	for _, disk := range status.Reclaim.GetRemovedDisks() {
		c.absentDisks = append(c.absentDisks, fmt.Sprintf(`server %s: disk %016x was removed; wipe it, and run "%s %016x"`, disk.Address, disk.Id, protocol.ConfirmWipedCommand, disk.Id))
	}
	c.inspectServers(ctx, s.pool)
	return nil
}

func (c *clusterInspection) inspectServers(ctx context.Context, pool *rpc.Pool) {
	var group errgroup.Group
	group.SetLimit(parallelInspectionCount)
	servers := slices.DeleteFunc(slices.Clone(c.servers), func(server *serverInspection) bool { return len(server.remaining)+len(server.searchedVolumes) == 0 })
	results := make([][]*protocol.DeletedContent, len(servers))
	for index, server := range servers {
		group.Go(func() error {
			results[index] = server.searchServer(ctx, pool.Client(server.address), c.scope)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	for index, server := range servers {
		server.recordContents(results[index])
		for _, content := range server.remaining {
			c.foundVolumes[content.Volume] = true
		}
	}
}

// inspectionSummary classifies what may still have bytes of deleted files.
type inspectionSummary struct {
	// due are the replicas to compact, by volume, and skipped those with too little garbage.
	due, skipped []*protocol.Compaction
	// obstacles describes what no compaction removes. The servers may clear transientCount of them by themselves.
	obstacles      []string
	transientCount int
}

// countPending returns how many items a compaction, or waiting, may still erase.
func (s inspectionSummary) countPending() int { return len(s.due) + s.transientCount }

func (c *clusterInspection) summarizeContents(minGarbageRatio float64) inspectionSummary {
	summary := inspectionSummary{obstacles: slices.Clone(c.absentDisks)}
	for _, server := range c.servers {
		for _, content := range server.remaining {
			replica := &protocol.Compaction{Volume: content.Volume, Server: server.address, SizeBytes: content.SizeBytes, GarbageBytes: content.GarbageBytes}
			switch {
			case content.Volume == 0:
				summary.obstacles = append(summary.obstacles, fmt.Sprintf("server %s: %s", server.address, content.Obstacle))
			case content.Obstacle != "":
				summary.obstacles = append(summary.obstacles, fmt.Sprintf("volume %d at %s: %s", content.Volume, server.address, content.Obstacle))
				summary.transientCount++
			case float64(content.GarbageBytes) < minGarbageRatio*float64(content.SizeBytes):
				summary.skipped = append(summary.skipped, replica)
			default:
				summary.due = append(summary.due, replica)
			}
		}
	}
	slices.SortStableFunc(summary.due, func(a, b *protocol.Compaction) int { return cmp.Compare(a.Volume, b.Volume) })
	return summary
}
