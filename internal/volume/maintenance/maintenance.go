// Package maintenance is the background work of a volume server. It brings each
// replica in line with the metadata tier's bitmaps, scrubs the stored files,
// and compacts under a grant, each at a limited rate and in its disk's idle time.
//
// It keeps no durable state and decides no placement. Everything that it does
// follows from comparing a replica with the metadata, so an interruption at any
// point only delays it.
package maintenance

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// Default rates, in bytes per second and disk.
const (
	DefaultRepairRate     = 32 << 20
	DefaultCompactionRate = 12 << 20
	DefaultScrubRate      = 8 << 20
)

// minScheduleGap limits how often the list of replicas is examined.
const minScheduleGap = 100 * time.Millisecond

// Config sets the rates, in bytes per second and disk. Zero selects the default.
type Config struct {
	RepairRate     int64
	CompactionRate int64
	ScrubRate      int64
}

// Replica is a *replica.Replica, and identifies its task.
type Replica interface {
	Store() *storage.ReplicaStore
}

// Target has the operations that maintenance needs for a Replica.
type Target interface {
	Replica
	Volume() *protocol.Volume
	LoadStates(ctx context.Context) (*protocol.GetFileStatesResponse, error)
	SyncManifest(ctx context.Context) (keys bitmap.Bitmap, err error)
	Repair(ctx context.Context, keys []uint32, throttle storage.Throttle) error
	RepairCorrupt(ctx context.Context, key uint32, throttle storage.Throttle) error
	TakeRepairHint() bool
	TakeCorruptKeys() bitmap.Bitmap
	TakeMissedKeys() []uint32
	IsDeleted(key uint32) bool
	DeferOpenFiles(keys []uint32) []uint32
	IsMissingCountKnown() bool
	SetMissingCount(count uint32)
	FinishCompaction(grant uint64, hasFailed bool)
	RecordComparison(uncommitted bitmap.Bitmap, isComplete bool) error
}

// Manager is what maintenance uses of a *replica.Manager.
type Manager[R Replica] interface {
	ListReplicas() []R
	Changed() <-chan struct{}
	IsCompactionPaused() bool
}

// Service maintains the replicas of one volume server.
type Service struct {
	config  Config
	logger  *slog.Logger
	metrics *metrics

	listReplicas       func() []Replica
	newTarget          func(Replica) Target
	changed            <-chan struct{}
	isCompactionPaused func() bool

	wake       async.Signal
	checkSlots slots
	checkRate  *limiter
	workers    sync.WaitGroup

	// mutex guards the maps, and the scheduling fields of the tasks.
	mutex sync.Mutex
	round uint64 // counts the calls of schedule
	tasks map[Replica]*task
	disks map[*storage.Disk]*diskLimits
}

// task is the maintenance state of one replica.
type task struct {
	replica     Target
	limits      *diskLimits
	listedRound uint64
	// ctx ends when the replica is retired.
	ctx    context.Context
	cancel context.CancelFunc

	reconciliation   reconciliation
	compaction       compaction
	isFetchingMissed bool
}

// New returns a service that does nothing until Run.
func New[R Replica](manager Manager[R], newTarget func(R) Target, config Config, logger *slog.Logger, registerer prometheus.Registerer) *Service {
	return &Service{
		config: Config{
			RepairRate:     cmp.Or(config.RepairRate, DefaultRepairRate),
			CompactionRate: cmp.Or(config.CompactionRate, DefaultCompactionRate),
			ScrubRate:      cmp.Or(config.ScrubRate, DefaultScrubRate),
		},
		logger:  logger,
		metrics: newMetrics(registerer),
		listReplicas: func() (replicas []Replica) {
			for _, replica := range manager.ListReplicas() {
				replicas = append(replicas, replica)
			}
			return replicas
		},
		newTarget:          func(replica Replica) Target { return newTarget(replica.(R)) },
		changed:            manager.Changed(),
		isCompactionPaused: manager.IsCompactionPaused,
		wake:               async.NewSignal(),
		checkSlots:         make(slots, checkConcurrency),
		checkRate:          newLimiter(checksPerSecond),
		tasks:              map[Replica]*task{},
		disks:              map[*storage.Disk]*diskLimits{},
	}
}

// Run works until ctx ends, and returns nil once all work has stopped.
func (s *Service) Run(ctx context.Context) error {
	defer s.workers.Wait()
	for {
		next := s.schedule(ctx)
		if !async.Sleep(ctx, minScheduleGap) {
			return nil
		}
		select {
		case <-time.After(time.Until(next)):
		case <-s.changed:
		case <-s.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// schedule starts the work that is due, and returns when more will be.
func (s *Service) schedule(ctx context.Context) time.Time {
	replicas, now := s.listReplicas(), time.Now()
	next := now.Add(time.Hour)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.round++
	missingCount := 0
	for _, replica := range replicas {
		t := s.tasks[replica]
		if t == nil {
			t = s.newTask(ctx, replica, now)
			s.tasks[replica] = t
		}
		t.listedRound = s.round
		s.scheduleCompaction(t)
		s.scheduleMissedFiles(t)
		if due := s.scheduleReconciliation(t, now); !due.IsZero() && due.Before(next) {
			next = due
		}
		missingCount += t.reconciliation.missingCount
	}
	for replica, t := range s.tasks {
		if t.listedRound != s.round {
			t.cancel()
			delete(s.tasks, replica)
		}
	}
	s.metrics.missingFiles.Set(float64(missingCount))
	return next
}

func (s *Service) newTask(ctx context.Context, replica Replica, now time.Time) *task {
	disk := replica.Store().Disk()
	if limits := s.getLimitsLocked(disk); !limits.isScrubbed {
		limits.isScrubbed = true
		s.workers.Go(func() { s.runScrubs(ctx, disk, limits) })
	}
	t := &task{replica: s.newTarget(replica), limits: s.disks[disk]}
	t.ctx, t.cancel = context.WithCancel(ctx)
	t.reconciliation.due = now.Add(recheckInterval) // a sealed replica is due at once
	return t
}

// getLimitsLocked also forgets the disks that have failed.
func (s *Service) getLimitsLocked(disk *storage.Disk) *diskLimits {
	if s.disks[disk] == nil {
		maps.DeleteFunc(s.disks, func(other *storage.Disk, _ *diskLimits) bool { return other.Err() != nil })
		s.disks[disk] = newDiskLimits(s.config, disk.Guard())
	}
	return s.disks[disk]
}

// GetThrottlesFunc is the type of Service.GetThrottles.
type GetThrottlesFunc = func(disk *storage.Disk) (repairRate, scrubRate storage.Throttle)

// GetThrottles returns the rates that other background work on disk shares with this service.
func (s *Service) GetThrottles(disk *storage.Disk) (repairRate, scrubRate storage.Throttle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limits := s.getLimitsLocked(disk)
	return limits.repairRate.wait, limits.scrubRate.wait
}

// GetCompactionThrottle is like GetThrottles.
func (s *Service) GetCompactionThrottle(disk *storage.Disk) storage.Throttle {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getLimitsLocked(disk).compactionRate.wait
}

// update changes scheduling state, and has it examined.
func (s *Service) update(change func()) {
	s.mutex.Lock()
	change()
	s.mutex.Unlock()
	s.wake.Notify()
}
