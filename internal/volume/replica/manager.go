// Package replica is a volume server's view of its replicas. It follows the
// metadata tier, and decides which local copies may be served.
//
// A local copy is not proof that a file is saved: it may be left from an
// abandoned upload, hold content that lost to another, or be deleted. A copy is
// served only if package copystate has verified it. Packages read, repair,
// deletion and reclaim build on this one.
//
// Locks are taken in this order, and none is held during disk or network I/O:
//
//  1. Manager.mutex
//  2. Replica.mutex
//  3. One of the leaves: the mutexes of admission, indexPositionSyncs, intentTable, lineage, missedKeys, openFileShard,
//     readFaultSet, reportQueue, syncQueue and UncommittedSet
//  4. The locks of packages catalog and storage
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/diskset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// Config holds what a Manager needs.
type Config struct {
	Session *metaclient.Session
	// Witness is that of Session.
	Witness *history.Witness
	Disks   *diskset.Set

	Version *version.Active
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	RPC     *rpc.Server
	Peers   *rpc.Pool
	Stripes *stripeclient.Client
}

// Manager holds the replicas of one volume server. It implements session.Inventory.
type Manager struct {
	serverList         atomic.Pointer[protocol.ServerList]
	indexPosition      history.PositionRegister
	indexPositionSyncs indexPositionSyncs

	config  Config
	session *metaclient.Session
	witness *history.Witness
	metrics *metrics
	// startRepair and diskWorkers are set before Run.
	diskWorkers []func(context.Context, *Disk)
	startRepair func(r *Replica, key uint32, localErr error)

	// ctx bounds background work, and ends when Run returns.
	ctx     context.Context
	cancel  context.CancelFunc
	workers async.Tracker

	// incarnation is random, and changes whenever a replica is closed.
	incarnation atomic.Uint64

	changed          async.Signal
	compactionPaused atomic.Bool
	// reserved has the volume ids that are reserved for imports, once a lookup has returned them. They never change.
	reserved atomic.Pointer[protocol.ImportSettings]

	openFiles   [openFileShardCount]openFileShard
	reports     reportQueue
	readFaults  readFaultSet
	uncommitted UncommittedSet
	fences      fenceState

	// mutex is never held during disk I/O.
	mutex     sync.RWMutex
	disks     []*Disk               // The working ones.
	replicas  map[uint32]*Replica   // By volume.
	unopened  map[uint32]*placement // By volume; disjoint from replicas.
	colocated map[uint32][]*Replica // By volume; see OpenColocatedReplicas.
}

// NewManager returns a manager that has no replicas until Run has registered the server.
func NewManager(config Config) *Manager {
	m := &Manager{
		config: config, session: config.Session, witness: config.Witness,
		changed:   async.NewSignal(),
		replicas:  map[uint32]*Replica{},
		unopened:  map[uint32]*placement{},
		colocated: map[uint32][]*Replica{},
	}
	m.fences.wake, m.fences.tokens = async.NewSignal(), map[storage.ReplicaID]uint64{}
	m.incarnation.Store(rand.Uint64())
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.metrics = newMetrics(m)
	m.session.SetInventory(m)
	protocol.PersistImport.Handle(config.RPC, m.persistImport)
	protocol.PersistVolume.Handle(config.RPC, m.persistVolume)
	protocol.FencePredecessors.Handle(config.RPC, m.fencePredecessors)
	protocol.PersistMove.Handle(config.RPC, m.persistMove)
	protocol.ListUncommittedCopies.Handle(config.RPC, m.listUncommittedCopies)
	protocol.ListAcknowledgedKeys.Handle(config.RPC, m.listAcknowledgedKeys)
	protocol.ConfirmReplica.Handle(config.RPC, m.confirmReplica)
	protocol.ListUncommittedHolders.Handle(m.config.RPC, m.listUncommittedHolders)
	protocol.CheckMissedImports.Handle(m.config.RPC, m.checkMissedImports)
	protocol.CheckAnonymousDrops.Handle(m.config.RPC, m.checkAnonymousDrops)
	protocol.ReportAnonymousDrop.Handle(m.config.RPC, m.recordAnonymousDrop)
	protocol.ExchangeIndexPosition.Handle(m.config.RPC, m.exchangeIndexPosition)
	return m
}

// Config returns the argument of NewManager.
func (m *Manager) Config() Config { return m.config }

// Context ends when the session has stopped, before Run returns.
func (m *Manager) Context() context.Context { return m.ctx }

// HandleRepairRequests sets the function that serves Replica.RequestRepair. It must precede Run.
func (m *Manager) HandleRepairRequests(startRepair func(r *Replica, key uint32, localErr error)) {
	m.startRepair = startRepair
}

// AddDiskWorker has run called for each disk after its first grant. It must precede Run, which waits for
// those calls. Their context ends when the disk leaves service.
func (m *Manager) AddDiskWorker(run func(context.Context, *Disk)) {
	m.diskWorkers = append(m.diskWorkers, run)
}

// Run runs the session and the workers of the disks until ctx ends.
func (m *Manager) Run(ctx context.Context) error {
	m.workers.Go(m.runServerListUpdates)
	m.workers.Go(m.runFenceRequests)
	m.session.Run(ctx)
	m.cancel()
	m.workers.Wait(context.Background())
	return nil
}

// Leave stops the assigns to this server, and reports its last copies.
func (m *Manager) Leave(ctx context.Context) {
	m.session.Leave(ctx)
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	m.flushReports(ctx)
}

// CheckReady returns why the server cannot serve files, or nil.
func (m *Manager) CheckReady(ctx context.Context) error {
	if err := m.session.CheckReady(ctx); err != nil {
		return err
	}
	if len(m.config.Disks.ListDisks()) == 0 {
		return rpc.Errorf(rpc.Unavailable, "every disk has failed")
	}
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	for _, replica := range m.ListReplicas() {
		// Until then it refuses the uploads that were assigned before a restart.
		if replica.hasFencedEarlierVotes() && !replica.WaitUntilLoaded(ctx) {
			return rpc.Errorf(rpc.Unavailable, "the file states of volume %d are not loaded", replica.volumeID)
		}
	}
	return nil
}

// ListReplicas returns the server's replicas, in no particular order.
func (m *Manager) ListReplicas() []*Replica {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Collect(maps.Values(m.replicas))
}

// Changed is signaled when a replica appears, its volume changes, it gets
// tombstones, or it gets a repair hint. It has one receiver.
func (m *Manager) Changed() <-chan struct{} { return m.changed }

// IsCompactionPaused reports whether an operator has paused compaction.
func (m *Manager) IsCompactionPaused() bool { return m.compactionPaused.Load() }

// Get returns the server's replica of a volume, or nil if it knows of none. It does not block.
func (m *Manager) Get(volume uint32) *Replica {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.replicas[volume]
}

// ErrDropped is the cause of Resolve's error for a volume that no longer exists.
var ErrDropped = errors.New("it had no live file, so " + rpc.DeletedMarker)

// MisdirectedError is the cause of Resolve's error for a volume on other servers.
type MisdirectedError struct {
	Volume   uint32
	Location *protocol.Location
}

func (e *MisdirectedError) Error() string {
	return fmt.Sprintf("this server has no replica of volume %d; %s has", e.Volume, e.Location.PublicAddress)
}

// Resolve is Get for a replica that the server may not have learned of yet. It
// fails with Misdirected, with NotFound if a linearizable lookup finds no volume, with ErrReserved, or with Unavailable.
func (m *Manager) Resolve(ctx context.Context, volume uint32) (*Replica, error) {
	if replica := m.Get(volume); replica != nil {
		return replica, nil
	}
	if m.reserved.Load().IsReserved(volume) {
		return nil, ErrReserved
	}
	deadline := time.Now().Add(metaclient.RequestTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := m.session.WaitUntilStarted(ctx); err != nil {
		return nil, err
	}
	for {
		if _, err := m.session.WaitForBarrier(ctx, deadline); err != nil {
			return nil, err
		}
		isUnopened, err := m.waitForCreation(ctx, volume)
		if replica := m.Get(volume); replica != nil {
			return replica, nil
		}
		if err == nil {
			err = m.locateElsewhere(ctx, volume, isUnopened)
		}
		if err != nil {
			return nil, err
		}
		// The node that serves this server's Sync calls has not applied the placement yet.
		async.Sleep(ctx, time.Millisecond)
	}
}

// waitForCreation waits for the first attempt to create the storage of the server's replica of volume, if it has none.
func (m *Manager) waitForCreation(ctx context.Context, volume uint32) (isUnopened bool, err error) {
	m.mutex.RLock()
	placed := m.unopened[volume]
	// In these cases the other replicas probably have their storage already.
	prefersRedirect := placed != nil && placed.disk != nil &&
		(placed.disk.Guard().IsSlow() || placed.volume.State != protocol.VolumeState_VOLUME_STATE_WRITABLE)
	m.mutex.RUnlock()
	if placed == nil {
		return false, nil
	}
	var redirect <-chan time.Time
	if prefersRedirect {
		redirect = time.After(DiskHedgeDelay)
	}
	select {
	case <-redirect:
		return true, nil
	case <-placed.attempted:
		return true, nil
	case <-ctx.Done():
		return true, rpc.Errorf(rpc.Unavailable, "the disk has not yet created the replica of volume %d", volume)
	}
}

// locateElsewhere returns nil if this server is about to learn of a replica of the volume.
func (m *Manager) locateElsewhere(ctx context.Context, volume uint32, isUnopened bool) error {
	response, err := m.session.LookupVolume(ctx, volume)
	if err != nil {
		return err
	}
	if response.EndReserved != 0 {
		m.reserved.Store(&protocol.ImportSettings{FirstReserved: response.FirstReserved, EndReserved: response.EndReserved})
		return ErrReserved
	}
	if response.Dropped {
		return rpc.Errorf(rpc.NotFound, "volume %d was dropped: %w", volume, ErrDropped)
	}
	isLocal := func(location *protocol.Location) bool { return location.Address == m.session.Address() }
	if !isUnopened && slices.ContainsFunc(response.Locations, isLocal) {
		// Another server may have had this address.
		if isPlacedHere, err := m.session.MayHaveReplica(ctx, volume); isPlacedHere || err != nil {
			return err
		}
	}
	others := slices.DeleteFunc(response.Locations, isLocal)
	if len(others) == 0 {
		return rpc.Errorf(rpc.Unavailable, "volume %d has no working replica", volume)
	}
	return rpc.Errorf(rpc.Misdirected, "%w", &MisdirectedError{Volume: volume, Location: others[0]})
}
