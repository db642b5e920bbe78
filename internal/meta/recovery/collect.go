package recovery

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
)

// This file reads the Evidence of the volumes from the sources. It decides nothing.

const (
	// volumesPerRange bounds the evidence in memory. It exceeds the open volumes of 7,200 disks, whose
	// digests are therefore read in parallel.
	volumesPerRange = 4096
	digestsPerCall  = 1024
)

// collectEvidence completes the reports of each of ids.
func (p *planner) collectEvidence(ctx context.Context, ids []uint32, reports map[uint32][]*protocol.Evidence) ([]Evidence, error) {
	all, plans := make([]Evidence, len(ids)), make([]ComparisonPlan, len(ids))
	computeInParallel(len(ids), func(index int) {
		all[index] = p.newEvidence(ids[index], reports[ids[index]])
		plans[index] = PlanComparison(all[index])
	})
	group, ctx := errgroup.WithContext(ctx)
	for index, plan := range plans {
		group.Go(func() (err error) {
			all[index].Comparison, err = p.servers.compareCopies(ctx, plan)
			return err
		})
	}
	return all, group.Wait()
}

// computeInParallel calls compute for each index below count. It leaves threads for the pings that keep the node's connections open.
func computeInParallel(count int, compute func(index int)) {
	var workers sync.WaitGroup
	workerCount := max(1, runtime.GOMAXPROCS(0)/2)
	for first := range workerCount {
		workers.Go(func() {
			for index := first; index < count; index += workerCount {
				compute(index)
			}
		})
	}
	workers.Wait()
}

func (p *planner) newEvidence(id uint32, reports []*protocol.Evidence) Evidence {
	evidence := Evidence{
		Reports: slices.Clip(reports), IsPresent: p.servers.isPresent, HaveSameServer: p.servers.haveSameServer, MinLossEpoch: p.cluster.Loss.GetMinEpoch(),
		HasEveryServer: p.hasEveryServer, MayLackDeletes: p.mayLackDeletes, RecoveryCount: p.recoveryCount,
		HasDiverged: func(report, other *protocol.Evidence) bool {
			origin := p.origins[report]
			return origin != nil && origin.divergedSources[p.origins[other]]
		},
	}
	for _, member := range p.nodes {
		if deleted := member.pendingDeletes[id]; deleted != nil {
			evidence.Reports = append(evidence.Reports, &protocol.Evidence{Deleted: deleted})
		}
	}
	return evidence
}

func (s *serverSet) compareCopies(ctx context.Context, plan ComparisonPlan) (comparison Comparison, err error) {
	storedKeys, responses := make([][]uint32, len(plan.Replicas)), make([]*protocol.ListStoredDigestsResponse, len(plan.Replicas))
	var copies []Copy
	for keys := range slices.Chunk(slices.Collect(plan.Keys.Keys()), digestsPerCall) {
		for index, replica := range plan.Replicas {
			storedKeys[index] = slices.DeleteFunc(slices.Clone(keys), func(key uint32) bool { return !bitmap.Bitmap(replica.Stored).Contains(key) })
			if len(storedKeys[index]) == 0 {
				continue
			}
			responses[index], err = s.listDigests(ctx, &protocol.ListStoredDigestsRequest{
				Disk: replica.Disk, Volume: plan.Volume.Id, Replica: replica.Id, Keys: storedKeys[index],
				Format: plan.Volume.Format, Secret: plan.Volume.Secret, IsRebuild: true,
			})
			if err != nil {
				return comparison, err
			}
		}
		for _, key := range keys {
			copies = copies[:0]
			for index, replica := range plan.Replicas {
				if position, isStored := slices.BinarySearch(storedKeys[index], key); isStored {
					copies = append(copies, Copy{replica.Id, replica.Disk, responses[index].Digests[position], catalog.Mark(responses[index].Marks[position])})
				}
			}
			comparison.Add(key, copies, plan.Pinned.Contains(key))
		}
	}
	return comparison, nil
}

// listDigests returns a digest and a mark for each key of request, whose disk must be present.
func (s *serverSet) listDigests(ctx context.Context, request *protocol.ListStoredDigestsRequest) (*protocol.ListStoredDigestsResponse, error) {
	disk := s.present[request.Disk]
	if err := disk.reader.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer disk.reader.Release(1)
	response, err := protocol.ListStoredDigests.Call(ctx, disk.server.client, request)
	if keyCount := len(request.Keys); err == nil && (len(response.Digests) != keyCount || len(response.Marks) != keyCount) {
		err = fmt.Errorf("got %d digests and %d marks for %d keys", len(response.Digests), len(response.Marks), keyCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", disk.server.client.Address(), err)
	}
	return response, nil
}

// listNextRange returns the evidence by volume, and removes the sources that have no more.
func (p *planner) listNextRange(ctx context.Context) (map[uint32][]*protocol.Evidence, error) {
	end := uint32(math.MaxUint32)
	for _, remaining := range p.sources {
		end = min(end, remaining.nextVolume+volumesPerRange)
	}
	var mutex sync.Mutex
	byVolume := map[uint32][]*protocol.Evidence{}
	p.origins = map[*protocol.Evidence]*source{}
	err := callSources(ctx, p.sources, func(ctx context.Context, target *source) error {
		request := &protocol.ListEvidenceRequest{EndVolume: end, Disks: target.listDiskIDs()}
		for target.nextVolume != 0 && target.nextVolume < end {
			request.FirstVolume = target.nextVolume
			page, err := protocol.ListEvidence.Call(ctx, target.client, request)
			if err != nil {
				return err
			}
			target.nextVolume = page.NextVolume
			mutex.Lock()
			for _, evidence := range page.Evidence {
				// They are deletes of the volume that this source has under the id.
				(*bitmap.Bitmap)(&evidence.Deleted).AddAll(target.pendingDeletes[evidence.VolumeId])
				delete(target.pendingDeletes, evidence.VolumeId)
				p.origins[evidence] = target
				byVolume[evidence.VolumeId] = append(byVolume[evidence.VolumeId], evidence)
			}
			mutex.Unlock()
		}
		return nil
	})
	p.sources = slices.DeleteFunc(p.sources, func(listed *source) bool { return listed.nextVolume == 0 })
	return byVolume, err
}
