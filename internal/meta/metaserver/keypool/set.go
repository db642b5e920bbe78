package keypool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

const (
	// poolIdleTimeout is how long a pool outlives its last use. It is far longer than an assign waits for keys.
	poolIdleTimeout = time.Minute
	// activityInterval is how often a node looks for classes whose assigns go to other nodes.
	activityInterval = time.Second
	maxPoolCount     = 2048
)

// The errors of GetPool.
var (
	ErrUnknownRack  = errors.New("no volume server is in that rack")
	ErrTooManyPools = fmt.Errorf("the assigns of the last minute have named %d combinations of collection, ttl and rack, which is the limit", maxPoolCount)
)

// Selector describes the volumes of a pool.
type Selector struct {
	Class collection.Class
	// Rack, unless empty, has a replica of each volume, and that replica coordinates.
	Rack string
}

// Set has a pool for assigns without a constraint, and one for each other selector that is in use. It is safe for concurrent use.
type Set struct {
	// Unconstrained is the pool of the zero Selector.
	Unconstrained *Pool

	config    Config
	poolAdded async.Signal
	mutex     sync.Mutex
	pools     map[Selector]*temporaryPool
	// commitCounts has, by class, the committed files of the writable volumes. Only Run uses it.
	commitCounts map[collection.Class]uint64
}

type temporaryPool struct {
	*Pool
	usedAt time.Time
	// cancel is nil until the pool runs.
	cancel context.CancelFunc
}

// NewSet returns a set of empty pools.
func NewSet(config Config) *Set {
	return &Set{Unconstrained: newPool(config, Selector{}), config: config, poolAdded: async.NewSignal(), pools: make(map[Selector]*temporaryPool)}
}

// GetPool returns the pool of selector, which it starts if necessary.
func (s *Set) GetPool(selector Selector) (*Pool, error) {
	if selector == (Selector{}) {
		return s.Unconstrained, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pool := s.pools[selector]
	if pool == nil {
		isInRack := func(server *metadata.Server) bool { return server.Rack == selector.Rack }
		if selector.Rack != "" && !slices.ContainsFunc(s.config.State.Servers(), isInRack) {
			return nil, ErrUnknownRack
		}
		if len(s.pools) >= maxPoolCount && !collection.IsReserved(selector.Class.Collection) {
			return nil, ErrTooManyPools
		}
		pool = &temporaryPool{Pool: newPool(s.config, selector)}
		s.pools[selector] = pool
		s.poolAdded.Notify()
	}
	pool.usedAt = time.Now()
	return pool.Pool, nil
}

// listPools returns the temporary pools that match isListed.
func (s *Set) listPools(isListed func(Selector) bool) (pools []*Pool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for selector, pool := range s.pools {
		if isListed(selector) {
			pools = append(pools, pool.Pool)
		}
	}
	return pools
}

// ListRacks returns the racks that have a pool of the zero class.
func (s *Set) ListRacks() (racks []string) {
	for _, pool := range s.listPools(func(selector Selector) bool { return selector.Class.IsZero() }) {
		racks = append(racks, pool.rack)
	}
	slices.Sort(racks)
	return racks
}

// ListClassDemands returns what the pools of all other classes need.
func (s *Set) ListClassDemands() (demands []scheduler.ClassDemand) {
	for _, pool := range s.listPools(func(selector Selector) bool { return !selector.Class.IsZero() }) {
		demands = append(demands, pool.getClassDemand())
	}
	slices.SortFunc(demands, func(a, b scheduler.ClassDemand) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	return demands
}

// listDisjointPools returns one pool of each class.
func (s *Set) listDisjointPools() []*Pool {
	return append(s.listPools(func(selector Selector) bool { return selector.Rack == "" }), s.Unconstrained)
}

// ListCoordinators is Pool.ListCoordinators for all classes.
func (s *Set) ListCoordinators() (addresses []string) {
	for _, pool := range s.listDisjointPools() {
		addresses = append(addresses, pool.ListCoordinators()...)
	}
	return addresses
}

// GetCommitRatePerNode is Pool.GetCommitRatePerNode for all classes.
func (s *Set) GetCommitRatePerNode() (filesPerSecond float64) {
	for _, pool := range s.listDisjointPools() {
		filesPerSecond += pool.GetCommitRatePerNode()
	}
	return filesPerSecond
}

// Run keeps the pools filled until ctx ends, and then returns nil.
func (s *Set) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.Unconstrained.run(ctx) })
	ticker := time.NewTicker(activityInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.poolAdded:
		case <-ticker.C:
			s.followActiveClasses()
		}
		s.updatePools(ctx, &group)
	}
}

// followActiveClasses keeps a pool for each class that gets commits. This node then has keys for the clients of one that fails.
func (s *Set) followActiveClasses() {
	commitCounts := map[collection.Class]uint64{}
	for _, volume := range s.config.State.WritableVolumes() {
		if !volume.Class.IsZero() {
			status, _ := s.config.State.GetVolumeStatus(volume.ID)
			commitCounts[volume.Class] += uint64(status.CommittedCount)
		}
	}
	for class, count := range commitCounts {
		if s.commitCounts != nil && count > 0 && count != s.commitCounts[class] {
			_, _ = s.GetPool(Selector{Class: class}) // Past the limit of pools, assigns report the error.
		}
	}
	s.commitCounts = commitCounts
}

// updatePools starts the new pools in group, and stops the idle ones.
func (s *Set) updatePools(ctx context.Context, group *sync.WaitGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for selector, pool := range s.pools {
		if pool.cancel == nil {
			poolCtx, cancel := context.WithCancel(ctx)
			pool.cancel = cancel
			group.Go(func() { pool.run(poolCtx) })
		} else if time.Since(pool.usedAt) >= poolIdleTimeout {
			pool.cancel()
			delete(s.pools, selector)
		}
	}
}
