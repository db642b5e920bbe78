package cli

import (
	"cmp"
	"context"
	"fmt"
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
	// lastSegments has, by volume and replica, the last segment at a time when all those bytes were garbage.
	lastSegments map[[2]uint32]uint32
}

// recordContents replaces remaining, given the result of a search.
func (i *serverInspection) recordContents(contents []*protocol.DeletedContent) {
	i.remaining = slices.DeleteFunc(contents, func(content *protocol.DeletedContent) (isCompacted bool) {
		key := [2]uint32{content.Volume, content.Replica}
		lastSegment, isKnown := i.lastSegments[key]
		if !isKnown && content.Obstacle == "" {
			i.lastSegments[key] = content.LastSegment
		}
		return isKnown && content.FirstSegment > lastSegment
	})
}

// isIncomplete reports whether the last search may have missed replicas, because the server or one of its disks has failed.
func (i *serverInspection) isIncomplete() bool {
	return slices.ContainsFunc(i.remaining, func(content *protocol.DeletedContent) bool { return content.Volume == 0 })
}

// inspectServer searches the volumes of remaining again, or those of scope after an incomplete search.
func (i *serverInspection) inspectServer(ctx context.Context, server *rpc.Client, scope []uint32) {
	request := &protocol.FindDeletedContentRequest{Volumes: scope}
	if !i.isIncomplete() {
		request.Volumes = nil
		for _, content := range i.remaining {
			request.Volumes = append(request.Volumes, content.Volume)
		}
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
			i.recordContents(contents)
			return
		}
	}
}

// clusterInspection is a serverInspection of each volume server, since the metadata does not record where retired replicas are.
type clusterInspection struct {
	// scope is protocol.FindDeletedContentRequest.Volumes.
	scope   []uint32
	servers []*serverInspection
	// missingDisks describes the disks that have replicas, and are at no server.
	missingDisks []string
}

// newClusterInspection returns an inspection of volume, or of all volumes if that is 0.
func newClusterInspection(status *protocol.ClusterStatus, volume uint32) *clusterInspection {
	inspection, isListed := new(clusterInspection), map[string]bool{}
	if volume != 0 {
		inspection.scope = []uint32{0, volume}
	}
	for _, server := range status.Servers {
		address := server.Location.GetAddress()
		if !isListed[address] {
			isListed[address] = true
			inspection.servers = append(inspection.servers, &serverInspection{
				address: address, remaining: []*protocol.DeletedContent{{Obstacle: "it was not checked"}}, lastSegments: map[[2]uint32]uint32{},
			})
		}
		for _, disk := range server.Disks {
			if disk.Missing && !disk.IsEmpty() {
				inspection.missingDisks = append(inspection.missingDisks, fmt.Sprintf("server %s: disk 0x%016x is missing", address, disk.Id))
			}
		}
	}
	return inspection
}

func (c *clusterInspection) inspectServers(ctx context.Context, pool *rpc.Pool) {
	var group errgroup.Group
	group.SetLimit(parallelInspectionCount)
	for _, server := range c.servers {
		if len(server.remaining) > 0 {
			group.Go(func() error {
				server.inspectServer(ctx, pool.Client(server.address), c.scope)
				return nil
			})
		}
	}
	_ = group.Wait() // No function fails.
}

// inspectionSummary classifies what may still have bytes of deleted files.
type inspectionSummary struct {
	// due are the replicas to compact, by volume, and skipped those with too little garbage.
	due, skipped []*protocol.Compaction
	// obstacles describes what no compaction removes. The servers may clear transientCount of them by themselves.
	obstacles      []string
	transientCount int
}

func (c *clusterInspection) summarizeContents(minGarbageRatio float64) inspectionSummary {
	summary := inspectionSummary{obstacles: slices.Clone(c.missingDisks)}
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
