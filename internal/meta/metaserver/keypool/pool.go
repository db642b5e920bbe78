// Package keypool chooses the volume and the keys of each assign.
//
// Keys come from ordered grants, which stall while a silent node blocks the
// total order. The pool therefore keeps several seconds of keys, and Take only
// reads memory. A background loop ranks the writable volumes, discards keys that
// became unusable, and proposes the next grant.
package keypool

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/clock"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// ErrNoKeys reports that no volume could be assigned before the context ended.
var ErrNoKeys = errors.New("no writable volume is available")

// Log is the part of a replog.Log that a pool uses.
type Log interface {
	StartProposal(proposal replog.Proposal, done func(replog.Result, error))
}

// Config has the dependencies of a Pool.
type Config struct {
	State       *metadata.State
	Log         Log
	IsReachable func(server uint32) bool
	// EncodeLocations runs once for each Route, so that replies need not repeat the work.
	EncodeLocations func([]*protocol.Location) []byte
	// NodeCount is the number of metadata nodes, each of which has a pool.
	NodeCount int
	// RequestVolumes is called while assigns wait for a class that has no volume. It must not block.
	RequestVolumes func()
	// ReadClock and PersistExpiry are needed only for classes with a ttl.
	ReadClock func(context.Context) (clock.Bounds, error)
	// PersistExpiry reports whether a quorum of the volume's replicas has synced the expiry of the keys.
	PersistExpiry func(context.Context, metadata.KeyRange) bool
}

// Pool holds the granted keys of one process. It is safe for concurrent use.
type Pool struct {
	config Config
	// class and rack are those of the Selector.
	class            collection.Class
	rack             string
	refreshRequested async.Signal
	grants           chan []metadata.KeyRange
	// Only run uses the next four fields.
	clock        expiryClock
	history      history
	demand       demand
	grantPending bool

	mutex    sync.Mutex
	holdings map[uint32]*holding
	// sources lists the usable keys, best first. Take rotates over the first
	// activeCount elements that have the best rank.
	sources     []source
	activeCount int
	rotation    int
	// needsAllCoordinators is that of demand at the last refresh.
	needsAllCoordinators bool
	// These describe the calls since the last refresh.
	takenCount, missedCount, largestBatch int
	heldCount                             int
	hasUsableVolume                       bool
	// These two are the scheduler.ClassDemand of the last refresh.
	requiredVolumeCount int
	bytesPerSecond      float64
	// refreshed is closed and replaced by each refresh.
	refreshed chan struct{}
}

// source is the keys of one holding below keyLimit.
type source struct {
	*holding
	rank     rank
	keyLimit uint32
}

// Run is IDCount consecutive ids of one volume.
type Run struct {
	*Target
	*Route
	FirstKey, IDCount uint32
}

func newPool(config Config, selector Selector) *Pool {
	p := &Pool{
		config: config, class: selector.Class, rack: selector.Rack, refreshRequested: async.NewSignal(), grants: make(chan []metadata.KeyRange, 1),
		demand: newDemand(), holdings: make(map[uint32]*holding), refreshed: make(chan struct{}),
	}
	p.demand.keysExpire = p.class.TTLSeconds != 0
	return p
}

// Take appends to runs between 1 and idCount ids of batchCount keys each, spread
// over the active volumes. No key is returned twice. If there is none, it returns
// runs unchanged, and Wait returns when another call is worthwhile.
func (p *Pool) Take(runs []Run, idCount, batchCount uint32) []Run {
	return p.TakeUnexpired(runs, idCount, batchCount, 0)
}

// TakeUnexpired is Take for keys that do not expire before minExpiresAtUnix. It discards the others.
// It uses avoidedVolumes only if no other volume that is reachable has keys.
func (p *Pool) TakeUnexpired(runs []Run, idCount, batchCount uint32, minExpiresAtUnix int64, avoidedVolumes ...uint32) []Run {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.class.TTLSeconds != 0 {
		for _, source := range p.sources {
			source.discardBelow(source.expiryMarks.FindFirstKey(minExpiresAtUnix))
		}
	}
	p.largestBatch = max(p.largestBatch, int(batchCount))
	for idCount > 0 {
		run, found := p.takeRun(idCount, batchCount, avoidedVolumes)
		if !found {
			p.missedCount += int(idCount * batchCount)
			p.refreshRequested.Notify()
			break
		}
		runs = append(runs, run)
		idCount -= run.IDCount
		p.takenCount += int(run.IDCount * batchCount)
	}
	if p.takenCount > p.heldCount/8 {
		p.refreshRequested.Notify()
	}
	return runs
}

const (
	// maxRunLength keeps the ids of a large request from all going to one volume.
	maxRunLength = 64
	// A volume's coordinator changes after filesPerCoordinator commits, so two rarely have uploads in progress together.
	filesPerCoordinator = 1024
)

// takeRun tries an active source, then all sources in order.
func (p *Pool) takeRun(idCount, batchCount uint32, avoidedVolumes []uint32) (Run, bool) {
	if len(p.sources) == 0 {
		return Run{}, false
	}
	run, _ := p.takeFromSource(p.chooseSource(avoidedVolumes), idCount, batchCount)
	for position := 0; run.IDCount == 0 && position < len(p.sources); {
		var isRemoved bool
		if run, isRemoved = p.takeFromSource(position, idCount, batchCount); !isRemoved {
			position++
		}
	}
	return run, run.IDCount > 0
}

// chooseSource returns the position of an active source or, if that is avoided, of the best other one.
func (p *Pool) chooseSource(avoidedVolumes []uint32) int {
	position := p.chooseActiveSource()
	if !slices.Contains(avoidedVolumes, p.sources[position].target.Volume) {
		return position
	}
	isAlternative := func(s source) bool {
		return s.rank < rankUnreachable && !slices.Contains(avoidedVolumes, s.target.Volume)
	}
	if other := slices.IndexFunc(p.sources, isAlternative); other >= 0 {
		return other
	}
	return position
}

// chooseActiveSource returns the position of the next source in rotation, or of a
// random one with a smaller backlog. No volume gets more than twice an even share.
func (p *Pool) chooseActiveSource() int {
	p.rotation++
	activeCount := p.countActiveSources()
	next, other := p.rotation%activeCount, rand.IntN(activeCount)
	if p.sources[other].countBacklog() < p.sources[next].countBacklog() {
		return other
	}
	return next
}

// takeFromSource removes the source if it is exhausted or outdated.
func (p *Pool) takeFromSource(position int, idCount, batchCount uint32) (run Run, isRemoved bool) {
	source := p.sources[position]
	// A new epoch may be a drain, a move or a key floor; the next refresh decides.
	current := p.config.State.Volume(source.target.Volume)
	if source.target.isCurrent(current) {
		run.Target, run.Route = source.target, source.chooseRoute(p.getRouteRange(source.holding))
		run.FirstKey, run.IDCount = source.take(min(idCount, maxRunLength), batchCount, source.keyLimit)
		if source.hasKeyBelow(source.keyLimit) {
			return run, false
		}
	}
	p.sources = slices.Delete(p.sources, position, position+1)
	return run, true
}

// getRouteRange returns the range of h.target.routes that is in use. A coordinator does most of an upload's
// work. A single one batches small files best, but leaves the cores of the other replicas' hosts idle.
func (p *Pool) getRouteRange(h *holding) (first, end int) {
	routeCount := min(len(h.target.routes), replicaset.VoterCount)
	if p.needsAllCoordinators || h.target.spansHosts {
		return 0, routeCount
	}
	// The coordinator rotates, because clients read a file from the server that they uploaded it to.
	// All nodes have about the same committedCount, and so agree on the coordinator.
	first = int(h.committedCount/filesPerCoordinator) % routeCount
	return first, first + 1
}

func (p *Pool) countActiveSources() int {
	limit := min(p.activeCount, len(p.sources))
	if limit > 0 && p.sources[0].rank != rankHealthy {
		// These volumes may overfill, so the excess is spread widely.
		limit = min(maxSpreadCount, len(p.sources))
	}
	for limit > 1 && p.sources[limit-1].rank != p.sources[0].rank {
		limit--
	}
	return limit
}

// Wait requests keys, and returns after the next refresh or with ErrNoKeys.
func (p *Pool) Wait(ctx context.Context) error {
	p.mutex.Lock()
	refreshed := p.refreshed
	p.mutex.Unlock()
	p.refreshRequested.Notify()
	select {
	case <-refreshed:
		return nil
	case <-ctx.Done():
		return ErrNoKeys
	}
}

// HasUsableVolume reports whether a writable volume had disk space at the last refresh.
func (p *Pool) HasUsableVolume() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.hasUsableVolume
}

// CountKeys returns the number of keys that the pool holds.
func (p *Pool) CountKeys() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(0, p.heldCount-p.takenCount)
}

// ListCoordinators returns the addresses of the servers to which assigns send uploads.
func (p *Pool) ListCoordinators() (addresses []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, source := range p.sources[:p.countActiveSources()] {
		first, end := p.getRouteRange(source.holding)
		for _, route := range source.target.routes[first:end] {
			addresses = append(addresses, route.Locations[0].Address)
		}
	}
	return addresses
}

// GetCommitRatePerNode returns the files that the cluster commits per second, divided by the number of nodes.
func (p *Pool) GetCommitRatePerNode() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.demand.commitsPerSecond / float64(p.config.NodeCount)
}
