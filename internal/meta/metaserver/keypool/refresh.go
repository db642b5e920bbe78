package keypool

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

const (
	// A refresh runs at least every maxRefreshInterval, and on request after minRefreshInterval.
	minRefreshInterval = 5 * time.Millisecond
	maxRefreshInterval = 50 * time.Millisecond
	// standbyCount more volumes than are active get keys, to take over from one that fails.
	standbyCount = 2
	// maxSpreadCount is the number of volumes that share overcommitted keys.
	maxSpreadCount = 256
)

// run keeps the pool filled until ctx ends.
func (p *Pool) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		var granted []metadata.KeyRange
		select {
		case <-ctx.Done():
			return
		case granted = <-p.grants:
			p.grantPending = false
		case <-p.refreshRequested:
		case <-timer.C:
		}
		if requests := p.refresh(granted); len(requests) > 0 && !p.grantPending {
			p.proposeGrant(ctx, requests)
		}
		time.Sleep(minRefreshInterval)
		timer.Reset(maxRefreshInterval - minRefreshInterval)
	}
}

// proposeGrant delivers its outcome to p.grants. The keys of a grant that fails
// but takes effect later are never used by anyone.
func (p *Pool) proposeGrant(ctx context.Context, requests []*metadata.KeyRequest) {
	command := &metadata.GrantKeyRanges{Requests: requests}
	if p.stampGrant(ctx, command) != nil {
		return // The next refresh tries again.
	}
	p.grantPending = true
	p.config.Log.StartProposal(metadata.NewProposal(command), func(result replog.Result, _ error) {
		granted, _ := result.Value.([]metadata.KeyRange)
		if p.class.TTLSeconds == 0 {
			p.grants <- granted
		} else {
			go func() { p.grants <- p.persistExpiries(ctx, granted) }()
		}
	})
}

// refresh adds granted, rebuilds the sources, and returns the keys that are missing.
func (p *Pool) refresh(granted []metadata.KeyRange) []*metadata.KeyRequest {
	p.addKeys(granted)
	candidates, commitCount := p.listCandidates()
	activeCount := spreadCandidates(p.config.State, candidates, p.demand.getActiveCount())

	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.demand.recordTraffic(now, p.takenCount, p.largestBatch, commitCount)
	p.demand.missedCount = p.missedCount
	p.takenCount, p.missedCount, p.largestBatch = 0, 0, 0
	p.activeCount, p.needsAllCoordinators = max(1, activeCount), p.demand.needsAllCoordinators(activeCount)
	for id, holding := range p.holdings {
		if volume := p.config.State.Volume(id); volume == nil || volume.State != metadata.Writable || len(holding.ranges) == 0 {
			delete(p.holdings, id)
		} else {
			for index := range holding.backlogs {
				holding.backlogs[index].update(now, p.config.State, id)
			}
		}
	}
	p.rebuildSources(candidates)
	p.updateClassDemand()
	close(p.refreshed)
	p.refreshed = make(chan struct{})
	return p.planRequests(candidates)
}

func (p *Pool) addKeys(granted []metadata.KeyRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, keys := range granted {
		if p.holdings[keys.Volume] == nil {
			p.holdings[keys.Volume] = new(holding)
		}
		p.holdings[keys.Volume].add(keyRange{keys.FirstKey, keys.FirstKey + keys.Count})
	}
}

func (p *Pool) rebuildSources(candidates []candidate) {
	p.sources, p.heldCount, p.hasUsableVolume = p.sources[:0], 0, len(candidates) > 0
	for index := range candidates {
		c := &candidates[index]
		holding := p.holdings[c.ID]
		if holding == nil {
			continue
		}
		holding.target, holding.committedCount = p.updateTarget(holding.target, c), c.CommittedCount
		holding.discardBelow(c.KeyFloor())
		p.markStaleKeys(holding, c.Volume)
		p.heldCount += holding.countKeys(fileid.KeyLimit, 1)
		if c.rank == rankHealthy && holding.hasKeyBelow(c.keyLimit) {
			p.sources = append(p.sources, source{holding, rankHealthy, c.keyLimit})
		}
		if len(holding.ranges) > 0 {
			p.sources = append(p.sources, source{holding, max(c.rank, rankOvercommitted), fileid.KeyLimit})
		}
	}
	slices.SortStableFunc(p.sources, func(a, b source) int { return cmp.Compare(a.rank, b.rank) })
}

// planRequests asks for keys that fit in healthy volumes. If those do not cover
// half of the target, it overcommits: an oversized volume is better than an
// assign that waits.
func (p *Pool) planRequests(candidates []candidate) []*metadata.KeyRequest {
	requests, healthyCount := p.planHealthyRequests(candidates)
	targetCount := p.demand.getTargetCount()
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.NextKey > fileid.KeyLimit-fileid.MaxBatchCount })
	if healthyCount >= targetCount/2 || len(candidates) == 0 {
		return requests
	}
	heldCount, spreadCount := 0, 0
	for _, c := range candidates {
		if c.rank <= max(candidates[0].rank, rankOvercommitted) {
			heldCount += p.holdings[c.ID].countKeys(fileid.KeyLimit, p.demand.batchCount)
			spreadCount++
		}
	}
	if heldCount >= targetCount/2 {
		return requests
	}
	spreadCount = min(spreadCount, maxSpreadCount)
	count := p.roundUpToBatch((targetCount*3/4-heldCount)/spreadCount + 1)
	for _, c := range candidates[:spreadCount] {
		requests = append(requests, &metadata.KeyRequest{Volume: c.ID, Count: count})
	}
	return requests
}

// planHealthyRequests also returns the number of healthy keys once the requests are granted.
func (p *Pool) planHealthyRequests(candidates []candidate) (requests []*metadata.KeyRequest, keyCount int) {
	activeCount := min(p.activeCount, max(1, len(candidates)))
	share := max(p.demand.batchCount, p.demand.getTargetCount()/activeCount)
	for _, c := range candidates {
		if c.rank != rankHealthy || keyCount >= (activeCount+standbyCount)*share*3/4 {
			break
		}
		heldCount := p.holdings[c.ID].countKeys(c.keyLimit, p.demand.batchCount)
		grantableCount := int(c.keyLimit) - int(c.NextKey)
		if heldCount < share*3/4+1 && grantableCount >= p.demand.batchCount {
			count := p.roundUpToBatch(share - heldCount)
			requests = append(requests, &metadata.KeyRequest{Volume: c.ID, Count: count, KeyLimit: c.keyLimit})
			heldCount += min(int(count), grantableCount)
		}
		keyCount += min(heldCount, share*3/4)
	}
	return requests, keyCount
}

func (p *Pool) roundUpToBatch(keyCount int) uint32 {
	batchCount := p.demand.batchCount
	return uint32((keyCount + batchCount - 1) / batchCount * batchCount)
}
