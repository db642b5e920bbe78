// Package metaclient is a volume server's session with the metadata nodes: its
// registration, heartbeats, change feed, read barrier and calls.
//
// The session does no disk I/O, and waits for none, so no disk can delay it.
package metaclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Config holds what a Session needs.
type Config struct {
	Location          *protocol.Location
	Rack, Host        string
	MachineID         uint64
	MetadataAddresses []string
	// GetCertificateExpiry returns a Unix time, or 0 without TLS.
	GetCertificateExpiry func() int64
	// DescribeAuditProblem is as in clientlinks.Reporter.
	DescribeAuditProblem func() string
	// GetLeaseWait is as in clientlinks.Reporter.
	GetLeaseWait func() time.Duration
	// OutageReads lets the replicas of a volume decide reads for each other while the barrier fails.
	OutageReads bool
	// OutageReadLease ends those reads that long after the start of the last successful barrier. With 0 they never
	// end, and replicas that were replaced while they kept running may serve a deleted file.
	OutageReadLease time.Duration

	Version *version.Active
	// Witness has the history that the metadata nodes must have. The session advances it.
	Witness *history.Witness
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	Peers   *rpc.Pool
}

// Inventory is the server's disks and replicas, which the session reports and keeps
// up to date. No method may wait for a disk. Listings, volumes and tombstones are applied one at a time.
type Inventory interface {
	// DescribeDisks includes the failed ones.
	DescribeDisks() []*protocol.DiskStatus
	// OfferDisks returns new offers of the working disks, and whether every one has stored its generation and is among them.
	OfferDisks() (offers []*protocol.DiskOffer, isComplete bool)
	// RefuseDisk takes a disk that belongs to another server out of service.
	RefuseDisk(id uint64, reason error)
	// FenceDisk keeps a disk from all but a rebuild, until it gets a grant.
	FenceDisk(fenced *protocol.FencedDisk)
	// ApplyGrants closes the replicas on the disks whose generation is not in grants. Those
	// of a new grant may be opened once ApplyListing has got an index of at least listingIndex.
	ApplyGrants(grants map[uint64]*protocol.DiskGrant, listingIndex uint64)
	// MarkDisksOutdated makes every disk an outdated copy for the next process that opens it.
	MarkDisksOutdated()

	// DescribeReplicas returns the open replicas.
	DescribeReplicas() []ReplicaStatus
	// ListStoredVolumes returns the volumes that have data on a disk with a grant.
	ListStoredVolumes() []uint32
	// ListUploadPeers returns the addresses of the other servers of the writable volumes, by server id.
	ListUploadPeers() map[uint32]string

	// ApplyListing replaces changes that the feed has skipped, tombstones included. volumes
	// has those of the server and of ListStoredVolumes; one that never existed is nil.
	ApplyListing(volumes map[uint32]*protocol.Volume, index uint64)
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
	// Run sets these two.
	inventory       Inventory
	endRegistration context.CancelFunc

	// ctx bounds the calls that requests share, and ends when Run returns.
	ctx    context.Context
	cancel context.CancelFunc
	// started is closed once the replicas and their key floors are known.
	started chan struct{}
	// refusal, unless nil, is why the metadata nodes refuse this process.
	refusal atomic.Pointer[error]

	registration registrationState
	feed         feed
	barriers     async.Coalescer[Barrier]
	pacer        *barrierPacer
	// isBarrierLate is set from a barrier that failed or outlasted barrierHedgeDelay, until one succeeds.
	isBarrierLate atomic.Bool
	// peerReadsEndTime is nil before the first EndPeerReads.
	peerReadsEndTime atomic.Pointer[time.Time]
	// leaseStartTime is the start of the last barrier that has succeeded, or nil.
	leaseStartTime atomic.Pointer[time.Time]
	clock          *async.Lease[*protocol.ClockBounds]
	heartbeats     heartbeatState
	commits        batcher[Commit, protocol.FileState]
	deletes        batcher[pendingDelete, string]
	lookups        batcher[uint64, *protocol.FileRecord]
}

// New returns a session that is not registered until Run.
func New(config Config) *Session {
	s := &Session{
		config:       config,
		metadata:     newMetadataClient(rpc.NewGroup(config.Peers, config.MetadataAddresses), config.Witness),
		processID:    make([]byte, 16),
		started:      make(chan struct{}),
		registration: registrationState{wake: async.NewSignal(), offers: map[uint64]offerState{}},
		feed:         feed{reloadSlot: make(chan struct{}, 1)},
		heartbeats:   heartbeatState{wake: async.NewSignal(), reports: reportTable{}},
	}
	rand.Read(s.processID)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.metrics = newMetrics(s)
	s.barriers.MaxInFlight, s.barriers.Process, s.pacer = 1, s.runBarrier, newBarrierPacer()
	s.clock = async.NewLease(clockLeaseLifetime, s.fetchClock)
	s.commits.initialize(s.ctx, s.sendCommits)
	s.deletes.initialize(s.ctx, s.sendDeletes)
	s.lookups.initialize(s.ctx, s.sendLookups)
	return s
}

// SetInventory must precede every other call. A request can start a barrier before Run does.
func (s *Session) SetInventory(inventory Inventory) { s.inventory = inventory }

// Run registers the server and sends heartbeats until ctx ends.
func (s *Session) Run(ctx context.Context) {
	registrationCtx, endRegistration := context.WithCancel(ctx)
	defer endRegistration()
	s.endRegistration = endRegistration
	var workers sync.WaitGroup
	workers.Go(func() { s.runRegistration(registrationCtx) })
	workers.Go(func() { s.runHeartbeats(registrationCtx) })
	if s.GetOutageReadLease() > 0 {
		workers.Go(func() { s.runLeaseRenewals(registrationCtx) })
	}
	s.runRefusalReports(ctx)
	s.cancel()
	workers.Wait()
	s.barriers.Wait()
	s.commits.queue.Wait()
	s.deletes.queue.Wait()
	s.lookups.queue.Wait()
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
	if err := s.checkRefusal(); err != nil {
		return err
	}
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
		return cmp.Or(s.checkRefusal(), errNotStarted)
	}
	_, err := s.WaitForBarrier(ctx, time.Now().Add(RequestTimeout))
	return err
}
