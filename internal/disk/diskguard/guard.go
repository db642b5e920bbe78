// Package diskguard makes a disk a failure domain inside a process.
//
// A Guard is the vfs.FS through which every call to one disk goes. It bounds the threads that the
// disk can block, classifies every error, and measures how long calls take. From that and from a
// periodic probe it derives the disk's health:
//
//	healthy ◀──▶ slow     a call has stalled, or the disk does little work while it is busy
//	   └────┬─────┘
//	        ▼
//	     failed           an error, a failed probe, a hang, or a file that has vanished
//
// Failure is final for a Guard: it refuses every later call. A disk returns to service with a new one.
//
// A system call cannot be interrupted, so a caller that must not hang makes it in another goroutine.
package diskguard

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	// Reads have threads of their own, so that a backlog of them delays no sync.
	readThreadLimit  = 128
	writeThreadLimit = 32
	// A read is refused if this many wait for a thread. Other calls are bounded by their callers,
	// and are never refused: a sync that fails cannot be repeated.
	readQueueLimit     = 4096
	slowReadQueueLimit = 64

	// A disk fails once reads have failed in this many regions. One bad sector affects only its file.
	badRegionLimit = 100
	badRegionSize  = 1 << 20
)

// Errors, to be matched with errors.Is.
var (
	ErrFailed    = errors.New("disk is out of service")
	ErrQueueFull = errors.New("read queue of the disk is full")
)

// Guard is the file system of one disk. It is safe for concurrent use.
type Guard struct {
	system    vfs.FS
	directory string
	startTime time.Time
	names     nameSet

	failure atomic.Pointer[failure]
	failed  chan struct{}
	// slowReason is nil unless the disk is slow.
	slowReason     atomic.Pointer[string]
	probeRequested async.Signal
	// probeSlot serializes the probes, which share a file.
	probeSlot chan struct{}

	// mutex is never held across a call.
	mutex                 sync.Mutex
	reads, writes, probes threadPool
	// tick counts the wake-ups of Watch. Unlike a clock, it stops while the process is paused.
	tick           int64
	lastProbeTick  int64
	idleSince      time.Duration // since startTime
	endedCallCount int64
	load           load
	badRegions     map[region]struct{}
	stats          Stats
}

type failure struct{ err, cause error }

type region struct {
	path  string
	index int64
}

// Stats are the measurements of a Guard.
type Stats struct {
	CallsInFlight int
	// StallTime is the age of the oldest call in flight.
	StallTime time.Duration
	// BusyTime is the total time with a call in flight.
	BusyTime time.Duration
	// Slowness is the time that the latest calls took, divided by what a 7,200 rpm disk needs for them. It is at least 1.
	Slowness         float64
	ErrorCounts      [vfs.ErrorClassCount]int64
	RefusedReadCount int64
}

// New returns the guard of a directory of system. It detects errors; hangs and slowness need Watch.
func New(system vfs.FS, directory string) *Guard {
	g := &Guard{
		system: system, directory: directory, startTime: time.Now(),
		failed: make(chan struct{}), probeRequested: async.NewSignal(), probeSlot: make(chan struct{}, 1),
		badRegions: map[region]struct{}{}, stats: Stats{Slowness: 1},
	}
	g.reads.initialize(&g.mutex, readThreadLimit)
	g.writes.initialize(&g.mutex, writeThreadLimit)
	g.probes.initialize(&g.mutex, 1)
	return g
}

// Err returns nil while the disk is in service, and then an ErrFailed.
func (g *Guard) Err() error {
	if f := g.failure.Load(); f != nil {
		return f.err
	}
	return nil
}

// Cause returns the argument of the first Fail, or nil.
func (g *Guard) Cause() error {
	if f := g.failure.Load(); f != nil {
		return f.cause
	}
	return nil
}

// Failed is closed when the disk fails.
func (g *Guard) Failed() <-chan struct{} { return g.failed }

// Fail takes the disk out of service, releases the calls that wait for a thread, and returns Err.
func (g *Guard) Fail(cause error) error {
	if errors.Is(cause, ErrBadSector) {
		cause = errors.New(cause.Error()) // ErrBadSector means that the disk is in service.
	}
	if g.failure.CompareAndSwap(nil, &failure{fmt.Errorf("%w: %w", ErrFailed, cause), cause}) {
		close(g.failed)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		for _, pool := range g.listPools() {
			pool.released.Broadcast()
		}
	}
	return g.Err()
}

// GetSlowReason returns why the disk is slow, or "" if it is not.
func (g *Guard) GetSlowReason() string {
	if reason := g.slowReason.Load(); reason != nil {
		return *reason
	}
	return ""
}

// IsSlow reports whether work should go to another disk if it can.
func (g *Guard) IsSlow() bool { return g.slowReason.Load() != nil }

// GetStats returns the current measurements.
func (g *Guard) GetStats() Stats {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.stats
}

// WaitForCalls returns once no call is in flight. The disk must have failed.
func (g *Guard) WaitForCalls() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, pool := range g.listPools() {
		for len(pool.freeIndexes) < len(pool.calls) {
			pool.released.Wait()
		}
	}
}

func (g *Guard) listPools() [3]*threadPool { return [3]*threadPool{&g.reads, &g.writes, &g.probes} }

// call describes one call of the underlying file system.
type call struct {
	operation, path string
	// referenceTime is what the call takes on the reference disk, without writtenBytes, which may reach the device later.
	referenceTime time.Duration
	writtenBytes  int

	startTick int64
	startTime time.Duration // since Guard.startTime
}

// threadPool is a semaphore that knows the calls that hold it. It is guarded by Guard.mutex.
type threadPool struct {
	calls       []call // the zero value at freeIndexes
	freeIndexes []int
	queueLength int
	released    sync.Cond
}

func (p *threadPool) initialize(mutex *sync.Mutex, threadLimit int) {
	p.calls, p.released.L = make([]call, threadLimit), mutex
	for index := range threadLimit {
		p.freeIndexes = append(p.freeIndexes, index)
	}
}

// run makes a call with a thread of pool. A fault fails the disk, except in a read.
func (g *Guard) run(pool *threadPool, c call, action func() error) error {
	index, err := g.beginCall(pool, &c)
	if err != nil {
		return err
	}
	err = action()
	class := vfs.ClassifyError(err)
	g.endCall(pool, index, class)
	if class == vfs.ClassFault && pool != &g.reads {
		return g.Fail(err)
	}
	return err
}

func (g *Guard) beginCall(pool *threadPool, c *call) (index int, err error) {
	c.startTime = time.Since(g.startTime)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for len(pool.freeIndexes) == 0 && g.Err() == nil {
		if pool == &g.reads && (pool.queueLength >= readQueueLimit || g.IsSlow() && pool.queueLength >= slowReadQueueLimit) {
			g.stats.RefusedReadCount++
			return 0, ErrQueueFull
		}
		pool.queueLength++
		pool.released.Wait()
		pool.queueLength--
		c.startTime = time.Since(g.startTime)
	}
	if err := g.Err(); err != nil {
		return 0, err
	}
	c.startTick = g.tick
	last := len(pool.freeIndexes) - 1
	index, pool.freeIndexes = pool.freeIndexes[last], pool.freeIndexes[:last]
	pool.calls[index] = *c
	g.addBusyTimeLocked(c.startTime)
	g.stats.CallsInFlight++
	return index, nil
}

func (g *Guard) endCall(pool *threadPool, index int, class vfs.ErrorClass) {
	now := time.Since(g.startTime)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addBusyTimeLocked(now)
	g.load.addCall(&pool.calls[index], now, pool == &g.probes)
	g.idleSince = now
	g.endedCallCount++
	g.stats.CallsInFlight--
	g.stats.ErrorCounts[class]++
	pool.calls[index], pool.freeIndexes = call{}, append(pool.freeIndexes, index)
	pool.released.Signal()
}

// recordReadFault counts a failed read against its region, and has the probe decide whether the whole disk is affected.
func (g *Guard) recordReadFault(path string, offset int64, err error) error {
	g.probeRequested.Notify()
	g.mutex.Lock()
	g.badRegions[region{path, offset / badRegionSize}] = struct{}{}
	regionCount := len(g.badRegions)
	g.mutex.Unlock()
	if regionCount >= badRegionLimit {
		return g.Fail(fmt.Errorf("reads have failed in %d regions; the last: %w", regionCount, err))
	}
	if failure := g.Err(); failure != nil {
		return failure
	}
	return fmt.Errorf("%w: %w", ErrBadSector, err)
}
