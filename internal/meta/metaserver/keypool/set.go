package keypool

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// ErrUnknownRack reports that no volume server is registered in a rack.
var ErrUnknownRack = errors.New("no volume server is in that rack")

// rackIdleTimeout is how long the pool of a rack outlives its last assign. It is
// far longer than an assign waits for keys.
const rackIdleTimeout = time.Minute

// Set has a pool for assigns without a constraint, and one for each rack that
// assigns have named recently. It is safe for concurrent use.
type Set struct {
	// Unconstrained uses all writable volumes.
	Unconstrained *Pool

	config    Config
	rackAdded async.Signal
	mutex     sync.Mutex
	racks     map[string]*rackPool
}

type rackPool struct {
	*Pool
	usedAt time.Time
	// cancel is nil until the pool runs.
	cancel context.CancelFunc
}

// NewSet returns a set of empty pools.
func NewSet(config Config) *Set {
	return &Set{Unconstrained: newPool(config, ""), config: config, rackAdded: async.NewSignal(), racks: make(map[string]*rackPool)}
}

// GetPool returns the pool whose volumes have a replica in rack. An empty rack is no constraint.
func (s *Set) GetPool(rack string) (*Pool, error) {
	if rack == "" {
		return s.Unconstrained, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pool := s.racks[rack]
	if pool == nil {
		if !slices.ContainsFunc(s.config.State.Servers(), func(server *metadata.Server) bool { return server.Rack == rack }) {
			return nil, ErrUnknownRack
		}
		pool = &rackPool{Pool: newPool(s.config, rack)}
		s.racks[rack] = pool
		s.rackAdded.Notify()
	}
	pool.usedAt = time.Now()
	return pool.Pool, nil
}

// ListRacks returns the racks that have a pool.
func (s *Set) ListRacks() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.racks))
}

// Run keeps the pools filled until ctx ends, and then returns nil.
func (s *Set) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.Unconstrained.run(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.rackAdded:
		case <-time.After(rackIdleTimeout):
		}
		s.updateRackPools(ctx, &group)
	}
}

// updateRackPools starts the new pools in group, and stops the idle ones.
func (s *Set) updateRackPools(ctx context.Context, group *sync.WaitGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for rack, pool := range s.racks {
		if pool.cancel == nil {
			poolCtx, cancel := context.WithCancel(ctx)
			pool.cancel = cancel
			group.Go(func() { pool.run(poolCtx) })
		} else if time.Since(pool.usedAt) >= rackIdleTimeout {
			pool.cancel()
			delete(s.racks, rack)
		}
	}
}
