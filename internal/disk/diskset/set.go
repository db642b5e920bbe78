// Package diskset keeps the data directories of a volume server open.
//
// Each directory has a goroutine that opens its disk, watches it through a diskguard.Guard, closes
// it when it fails, and opens it again when it works. Only that goroutine waits for the disk, so a
// directory that is broken, absent or hung affects no other.
package diskset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/descriptors"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// closeTimeout bounds the wait for a hung disk at shutdown. An unclosed disk is recovered at the next start.
const closeTimeout = 10 * time.Second

// openTimeout is how long a start waits for the other directories, once one has opened.
const openTimeout = 20 * time.Second

// stopTimeout bounds the wait for the users of the disks at shutdown, while one is hung.
const stopTimeout = 3 * time.Second

// Set is safe for concurrent use. Only Open, Initialize and Close wait for a disk.
type Set struct {
	options     storage.Options
	directories []*directory
	cancel      context.CancelFunc
	isReopened  bool
	// changed is signaled when an attempt to open a directory has a result.
	changed async.Signal
	// initialized is closed once it is known where the directories were mounted before.
	initialized chan struct{}

	// mutex guards the state of the directories, and is never held during I/O.
	mutex sync.Mutex
}

// Open opens the existing disks in paths, each with options, whose FS and Logger must be set. It fails if
// no directory is usable, or if the paths are misconfigured: one is in use, or two have the same disk.
func Open(paths []string, options storage.Options, registerer prometheus.Registerer) (*Set, error) {
	return open(paths, options, registerer, false)
}

// Reopen is Open in a process that has closed an earlier Set of paths. That may still hold the lock of a hung disk,
// so a directory that is locked or fails is only out of service until it opens, even if it is the last.
func Reopen(paths []string, options storage.Options, registerer prometheus.Registerer) (*Set, error) {
	return open(paths, options, registerer, true)
}

// fitOpenFiles returns storage.Options.MaxOpenFiles for each of diskCount disks, which share budget.
func fitOpenFiles(configuredCount, diskCount int, budget descriptors.Budget) int {
	return min(cmp.Or(configuredCount, storage.DefaultMaxOpenFiles), max(budget.CacheCount/max(diskCount, 1), 1))
}

func open(paths []string, options storage.Options, registerer prometheus.Registerer, isReopened bool) (*Set, error) {
	options.MaxOpenFiles = fitOpenFiles(options.MaxOpenFiles, len(paths), descriptors.GetBudget())
	s := &Set{options: options, isReopened: isReopened, changed: async.NewSignal(), initialized: make(chan struct{})}
	for _, path := range paths {
		path, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		if !utf8.ValidString(path) {
			return nil, fmt.Errorf("the data directory %q is not valid UTF-8", path)
		}
		s.directories = append(s.directories, &directory{set: s, path: path, stopped: make(chan error, 1)})
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	for _, d := range s.directories {
		go func() { d.stopped <- d.run(ctx) }()
	}
	if err := s.waitForAttempts(ctx, func(d *directory) bool { return d.disk == nil && d.err == nil }); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if registerer != nil {
		registerer.MustRegister(collector{s})
	}
	return s, nil
}

// Initialize turns the empty directories into new disks, except those whose file system is not mounted.
// listPrevious returns the disks that the server reported before it started, and is called unless all are open.
func (s *Set) Initialize(ctx context.Context, listPrevious func(ctx context.Context, openDiskIDs []uint64) ([]*protocol.DiskStatus, error)) error {
	var openDiskIDs []uint64
	for _, disk := range s.ListDisks() {
		openDiskIDs = append(openDiskIDs, disk.ID())
	}
	if len(openDiskIDs) < len(s.directories) {
		previous, err := listPrevious(ctx, openDiskIDs)
		if err != nil {
			return err
		}
		s.restoreDirectories(previous)
	}
	close(s.initialized)
	return s.waitForAttempts(ctx, func(d *directory) bool { return errors.Is(d.err, errNotInitialized) })
}

func (s *Set) isInitialized() bool {
	select {
	case <-s.initialized:
		return true
	default:
		return false
	}
}

func (s *Set) restoreDirectories(previous []*protocol.DiskStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.directories {
		for _, status := range previous {
			if d.guard == nil && status.Path == d.path {
				d.diskID = cmp.Or(d.diskID, status.Disk)
				d.restoreMountPointLocked(int(status.MountPointLength))
			}
		}
	}
}

// waitForAttempts waits until no directory is pending, and returns why the server cannot start, or nil.
func (s *Set) waitForAttempts(ctx context.Context, isPending func(*directory) bool) error {
	var timeout <-chan time.Time
	for {
		if timeout == nil && len(s.ListDisks()) > 0 {
			timeout = time.After(openTimeout)
		}
		s.mutex.Lock()
		isDone, err := !slices.ContainsFunc(s.directories, isPending), s.checkUsableLocked()
		s.mutex.Unlock()
		if isDone {
			return err
		}
		select {
		case <-s.changed:
		case <-timeout:
			s.markTimedOut(isPending)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// markTimedOut reports the pending directories as failed until they open.
func (s *Set) markTimedOut(isPending func(*directory) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.directories {
		if isPending(d) {
			s.options.Logger.Warn("starting without a disk that is still being opened", "disk", d.path, "timeout", openTimeout)
			d.err = errOpenTimeout
		}
	}
}

func (s *Set) checkUsableLocked() error {
	var failures []error
	for _, d := range s.directories {
		isInUse := errors.Is(d.err, vfs.ErrLocked) && !d.wasHung && !s.isReopened
		if isInUse || errors.Is(d.err, errDuplicate) {
			return d.err
		}
		if d.err != nil && !errors.Is(d.err, errNotInitialized) {
			failures = append(failures, d.err)
		}
	}
	if len(failures) < len(s.directories) || s.isReopened {
		return nil
	}
	return errors.Join(failures...)
}

// ListDisks returns the disks that are in service. A disk that returns after a failure is a new value with the same id.
func (s *Set) ListDisks() (disks []*storage.Disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.directories {
		if d.getFailureLocked() == nil {
			disks = append(disks, d.disk)
		}
	}
	return disks
}

// HasOpeningDisk reports whether this process has yet to read a directory that is slow or hung, and has returned no error.
func (s *Set) HasOpeningDisk() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.directories, func(d *directory) bool {
		return d.guard == nil && (errors.Is(d.err, errOpenTimeout) || d.isErrFromHang)
	})
}

// DescribeDisks returns the status of every directory.
func (s *Set) DescribeDisks() []*protocol.DiskStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statuses := make([]*protocol.DiskStatus, len(s.directories))
	for index, d := range s.directories {
		statuses[index] = d.describeLocked()
	}
	return statuses
}

// RefuseDisk takes a disk out of service until another file system is mounted in its place.
func (s *Set) RefuseDisk(id uint64, reason error) {
	for _, disk := range s.ListDisks() {
		if disk.ID() == id {
			_ = disk.Guard().Fail(fmt.Errorf("%w: %w", errRefused, reason)) // Its directory's goroutine handles the failure.
		}
	}
}

// isStallShared reports whether so many disks are stalled that the cause is not in them.
func (s *Set) isStallShared() bool {
	stalledCount := 0
	for _, disk := range s.ListDisks() {
		if disk.Guard().IsStalled() {
			stalledCount++
		}
	}
	return protocol.IsFaultShared(stalledCount, len(s.directories))
}

// WaitForUsers returns true when stopped is closed. It returns false earlier if a disk is hung, since its users cannot stop.
func (s *Set) WaitForUsers(stopped <-chan struct{}) bool {
	for {
		select {
		case <-stopped:
			return true
		case <-time.After(stopTimeout):
		}
		s.mutex.Lock()
		hasHungDisk := slices.ContainsFunc(s.directories, func(d *directory) bool {
			return isHung(d.attemptGuard) || slices.ContainsFunc(d.abandonedGuards, isHung)
		})
		s.mutex.Unlock()
		if hasHungDisk {
			return false
		}
	}
}

// Close closes the disks. It reports the errors of those that were in service.
func (s *Set) Close() (err error) {
	s.cancel()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	for _, d := range s.directories {
		select {
		case closeErr := <-d.stopped:
			err = errors.Join(err, closeErr)
		case <-ctx.Done():
			s.options.Logger.Warn("stopping without waiting for a disk", "disk", d.path)
			return err
		}
	}
	return err
}
