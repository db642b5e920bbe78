// Package session is a volume server's session with the metadata nodes: its
// registration, heartbeats, change feed, read barrier and calls.
//
// The session does no disk I/O, and waits for none, so no disk can delay it.
package session

import (
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/history"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/version"
)

// Config holds what a Session needs.
type Config struct {
	Location          *protocol.Location
	Rack, Host        string
	MetadataAddresses []string

	Version *version.Active
	// Witness has the history that the metadata nodes must have. The session advances it.
	Witness *history.Witness
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	Peers   *rpc.Pool
}

// Inventory is the server's disks and replicas, which the session reports and keeps
// up to date. No method may wait for a disk. The Apply methods are called one at a time.
type Inventory interface {
	// DescribeDisks returns the working disks.
	DescribeDisks() []*protocol.DiskStatus
	// DescribeReplicas returns the open replicas.
	DescribeReplicas() []ReplicaStatus
	// ListStoredVolumes returns the volumes that have data on a working disk.
	ListStoredVolumes() []uint32

	// ApplyListing replaces changes that the feed has skipped, tombstones included. volumes
	// has those of the server and of ListStoredVolumes; one that never existed is nil.
	ApplyListing(volumes map[uint32]*protocol.Volume)
	// ApplyVolume may get a volume that is older than one it got before.
	ApplyVolume(volume *protocol.Volume)
	// ApplyTombstones takes ownership of keys.
	ApplyTombstones(volume uint32, keys []uint32)
	SetCompactionPaused(isPaused bool)
}

// Session is safe for concurrent use.
type Session struct {
	config    Config
	metadata  metadataClient
	metrics   *metrics
	processID []byte
	inventory Inventory // Set by Run.

	// ctx bounds the calls that requests share, and ends when Run returns.
	ctx    context.Context
	cancel context.CancelFunc
	// started is closed once the replicas and their key floors are known.
	started chan struct{}

	feed       feed
	barriers   async.Coalescer[Barrier]
	heartbeats heartbeatState
	commits    batcher[Commit, protocol.FileState]
	deletes    batcher[uint64, struct{}]
	lookups    batcher[uint64, *protocol.FileRecord]
}

// New returns a session that is not registered until Run.
func New(config Config) *Session {
	s := &Session{
		config:     config,
		metadata:   newMetadataClient(rpc.NewGroup(config.Peers, config.MetadataAddresses), config.Witness),
		processID:  make([]byte, 16),
		started:    make(chan struct{}),
		heartbeats: heartbeatState{wake: async.NewSignal(), reports: reportTable{}},
	}
	rand.Read(s.processID)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.metrics = newMetrics(s)
	s.barriers.MaxInFlight, s.barriers.Process = 1, s.runBarrier
	s.commits.initialize(s.ctx, s.sendCommits)
	s.deletes.initialize(s.ctx, s.sendDeletes)
	s.lookups.initialize(s.ctx, s.sendLookups)
	return s
}

// Run registers the server and sends heartbeats until ctx ends.
func (s *Session) Run(ctx context.Context, inventory Inventory) {
	defer s.cancel()
	s.inventory = inventory
	if s.retryUntilDone(ctx, "register", s.register) && s.retryUntilDone(ctx, "list volumes", s.loadVolumes) {
		close(s.started)
		s.config.Logger.Info("registered", "server", s.ServerID(), "replica_count", len(inventory.DescribeReplicas()))
		s.runHeartbeats(ctx)
	}
}

// retryUntilDone returns false if ctx ends before step succeeds.
func (s *Session) retryUntilDone(ctx context.Context, name string, step func(context.Context) error) bool {
	for attempt := 1; ; attempt++ {
		err := step(ctx)
		if err == nil {
			return true
		}
		if ctx.Err() == nil && attempt&(attempt-1) == 0 {
			s.config.Logger.Warn("waiting for the metadata nodes", "step", name, "attempt", attempt, "error", err)
		}
		if !async.Sleep(ctx, HeartbeatInterval) {
			return false
		}
	}
}

// Address returns the address at which other nodes reach this server.
func (s *Session) Address() string { return s.config.Location.Address }

var errNotStarted = rpc.Errorf(rpc.Unavailable, "this volume server has not yet registered with the metadata nodes")

// IsStarted reports whether the server has registered, and has applied the list of its volumes.
func (s *Session) IsStarted() bool {
	select {
	case <-s.started:
		return true
	default:
		return false
	}
}

// WaitUntilStarted fails with Unavailable if ctx ends before IsStarted holds.
func (s *Session) WaitUntilStarted(ctx context.Context) error {
	select {
	case <-s.started:
		return nil
	case <-ctx.Done():
		return errNotStarted
	}
}

// CheckReady returns why the session cannot confirm a read, or nil.
func (s *Session) CheckReady(ctx context.Context) error {
	if !s.IsStarted() {
		return errNotStarted
	}
	_, err := s.WaitForBarrier(ctx, time.Now().Add(RequestTimeout))
	return err
}
