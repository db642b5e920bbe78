// Package replica is a volume server's view of its replicas. It follows the
// metadata tier, and decides which local copies may be served.
//
// A local copy is not proof that a file is saved: it may be left from an
// abandoned upload, hold content that lost to another, or be deleted. A copy is
// served only if it is verified, which means known to be the committed content,
// and only after a barrier: a Sync call that started after the read arrived.
package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/readcache"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// Config holds what a Manager needs.
type Config struct {
	Location          *protocol.Location
	Rack, Host        string
	MetadataAddresses []string
	Disks             []*storage.Disk
	ReadCache         *readcache.Cache

	Logger  *slog.Logger
	Metrics prometheus.Registerer
	RPC     *rpc.Server
	Peers   *rpc.Pool
}

// Manager holds the replicas of one volume server.
type Manager struct {
	config    Config
	metadata  metadataClient
	metrics   *metrics
	processID []byte

	// ctx bounds background work, and ends when Run returns.
	ctx    context.Context
	cancel context.CancelFunc

	// started is closed once the replicas and their key floors are known.
	started          chan struct{}
	changed          async.Signal
	compactionPaused atomic.Bool

	feed       feed
	barriers   async.Coalescer[barrier]
	heartbeats heartbeatState
	commits    batcher[commitItem, protocol.FileState]
	deletes    batcher[uint64, struct{}]
	lookups    batcher[uint64, *protocol.FileRecord]
	reports    reportQueue
	repairs    repairSet
	copyHedger rpc.Hedger

	mutex    sync.RWMutex
	replicas map[uint32]*Replica // By volume.
	// unopened has the volumes whose replica on this server has no storage: its
	// disk is gone, or it could not be created.
	unopened map[uint32]*protocol.Volume
}

// NewManager returns a manager that has no replicas until Run has registered the server.
func NewManager(config Config) *Manager {
	m := &Manager{
		config:     config,
		metadata:   newMetadataClient(rpc.NewGroup(config.Peers, config.MetadataAddresses)),
		processID:  make([]byte, 16),
		started:    make(chan struct{}),
		changed:    async.NewSignal(),
		heartbeats: heartbeatState{wake: async.NewSignal()},
		copyHedger: rpc.Hedger{MinDelay: minCopyHedgeDelay},
		replicas:   map[uint32]*Replica{},
		unopened:   map[uint32]*protocol.Volume{},
	}
	rand.Read(m.processID)
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.metrics = newMetrics(m)
	m.barriers.MaxInFlight, m.barriers.Process = 1, m.runBarrier
	m.commits.initialize(m.ctx, m.sendCommits)
	m.deletes.initialize(m.ctx, m.sendDeletes)
	m.lookups.initialize(m.ctx, m.sendLookups)
	protocol.ReadCopy.HandleInline(config.RPC, m.handleReadCopy)
	return m
}

// Run registers the server and sends heartbeats until ctx ends.
func (m *Manager) Run(ctx context.Context) error {
	defer m.cancel()
	if m.retryUntilDone(ctx, "register", m.register) && m.retryUntilDone(ctx, "list volumes", m.loadVolumes) {
		close(m.started)
		m.config.Logger.Info("registered", "server", m.feed.getServer(), "replica_count", len(m.ListReplicas()))
		m.runHeartbeats(ctx)
	}
	return nil
}

// retryUntilDone returns false if ctx ends before step succeeds.
func (m *Manager) retryUntilDone(ctx context.Context, name string, step func(context.Context) error) bool {
	for attempt := 1; ; attempt++ {
		err := step(ctx)
		if err == nil {
			return true
		}
		if ctx.Err() == nil && attempt&(attempt-1) == 0 {
			m.config.Logger.Warn("waiting for the metadata nodes", "step", name, "attempt", attempt, "error", err)
		}
		if !async.Sleep(ctx, heartbeatInterval) {
			return false
		}
	}
}

// CheckReady returns why the server cannot serve files, or nil.
func (m *Manager) CheckReady(ctx context.Context) error {
	if len(m.listWorkingDisks()) == 0 {
		return rpc.Errorf(rpc.Unavailable, "every disk has failed")
	}
	if !m.isStarted() {
		return errNotStarted
	}
	_, err := m.waitForBarrier(ctx, m.startBarrier(), time.Now().Add(metadataTimeout))
	return err
}

func (m *Manager) isStarted() bool {
	select {
	case <-m.started:
		return true
	default:
		return false
	}
}

var errNotStarted = rpc.Errorf(rpc.Unavailable, "this volume server has not yet registered with the metadata nodes")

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
var ErrDropped = errors.New("all its files are deleted")

// MisdirectedError is the cause of Resolve's error for a volume on other servers.
type MisdirectedError struct {
	Volume   uint32
	Location *protocol.Location
}

func (e *MisdirectedError) Error() string {
	return fmt.Sprintf("this server has no replica of volume %d; %s has", e.Volume, e.Location.PublicAddress)
}

// Resolve is Get for a replica that the server may not have learned of yet. It
// fails with Misdirected, with NotFound on the metadata tier's word, or with Unavailable.
func (m *Manager) Resolve(ctx context.Context, volume uint32) (*Replica, error) {
	if replica := m.Get(volume); replica != nil {
		return replica, nil
	}
	deadline := time.Now().Add(metadataTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case <-m.started:
	case <-ctx.Done():
		return nil, errNotStarted
	}
	for {
		if _, err := m.waitForBarrier(ctx, m.startBarrier(), deadline); err != nil {
			return nil, err
		}
		if replica := m.Get(volume); replica != nil {
			return replica, nil
		}
		if err := m.locateElsewhere(ctx, volume); err != nil {
			return nil, err
		}
		// The node that serves this server's Sync calls has not applied the placement yet.
		async.Sleep(ctx, time.Millisecond)
	}
}

// locateElsewhere returns nil if this server is about to learn of a replica of the volume.
func (m *Manager) locateElsewhere(ctx context.Context, volume uint32) error {
	response, err := m.metadata.lookup.call(ctx, &protocol.LookupRequest{Volume: volume})
	if err != nil {
		return err
	}
	if response.Dropped {
		return rpc.Errorf(rpc.NotFound, "volume %d was dropped: %w", volume, ErrDropped)
	}
	isLocal := func(location *protocol.Location) bool { return location.Address == m.config.Location.Address }
	m.mutex.RLock()
	_, isUnopened := m.unopened[volume]
	m.mutex.RUnlock()
	if !isUnopened && slices.ContainsFunc(response.Locations, isLocal) {
		return nil
	}
	others := slices.DeleteFunc(response.Locations, isLocal)
	if len(others) == 0 {
		return rpc.Errorf(rpc.Unavailable, "volume %d has no working replica", volume)
	}
	return rpc.Errorf(rpc.Misdirected, "%w", &MisdirectedError{Volume: volume, Location: others[0]})
}

// Assign returns one new file id, as the first id of the run.
func (m *Manager) Assign(ctx context.Context) (*protocol.AssignedRun, error) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	response, err := m.metadata.assign.call(ctx, &protocol.AssignRequest{IdCount: 1, BatchCount: 1})
	if err != nil {
		return nil, err
	}
	return response.Runs[0], nil
}

func (m *Manager) listWorkingDisks() []*storage.Disk {
	return slices.DeleteFunc(slices.Clone(m.config.Disks), func(disk *storage.Disk) bool { return disk.Err() != nil })
}
