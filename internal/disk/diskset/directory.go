package diskset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	// A directory that does not open is tried again after minRetryDelay. The delay doubles with each
	// failure of an open disk, so that an unreliable one stays out, until it has worked for maxRetryDelay.
	minRetryDelay = 5 * time.Second
	maxRetryDelay = time.Hour
	// A mount or an unmount ends the delay.
	mountPollInterval = time.Second

	spaceInterval = async.TickInterval
	// maxReasonLength bounds a reason, which every heartbeat repeats.
	maxReasonLength = 400

	// newDiskFileName makes an empty directory a new disk, wherever it was mounted before.
	newDiskFileName = "new-disk"
)

var (
	errNotInitialized = errors.New("the directory is empty, and the metadata nodes have not yet said where it was mounted")
	errDuplicate      = errors.New("are copies of one disk")
	errOpenTimeout    = errors.New(protocol.DiskOpeningReason)
	errRefused        = errors.New("the metadata nodes have refused the disk")
)

// directory is one configured path, and the disks that it has in turn.
type directory struct {
	set  *Set
	path string
	// stopped receives the result of run.
	stopped chan error

	// Guarded by Set.mutex. After the first attempt, exactly one of disk and err is set.
	disk  *storage.Disk
	err   error
	space storage.Space
	// guard, diskID and mountPoint are those of the last disk. The latter two may be from an earlier process.
	guard      *diskguard.Guard
	diskID     uint64
	mountPoint string
	// The file system at the last attempt, and at the last successful one.
	attemptedMount, openedMount vfs.Mount
	attemptGuard                *diskguard.Guard
	// abandonedGuards are those of hung disks that another file system has replaced.
	abandonedGuards []*diskguard.Guard
	// wasHung is directoryRecord.IsHung from an earlier process, until the directory opens.
	wasHung bool
	// isErrFromHang is set if a call was hung when err occurred.
	isErrFromHang bool
}

// run keeps the disk open until ctx ends, and returns the error of closing it then.
func (d *directory) run(ctx context.Context) error {
	for failureDelay := minRetryDelay; ; {
		guard, startTime := diskguard.New(vfs.BindOnLock(d.set.options.FS), d.path), time.Now()
		result, isFinished := d.superviseAttempt(ctx, guard)
		delay := minRetryDelay
		switch {
		case ctx.Err() != nil:
			return result.closeErr
		case !isFinished:
			continue
		case errors.Is(guard.Err(), errNotInitialized):
			select {
			case <-d.set.initialized:
				continue
			case <-ctx.Done():
			}
		case errors.Is(guard.Err(), errRefused), errors.Is(guard.Err(), errDuplicate):
			delay = math.MaxInt64
		case time.Since(startTime) > maxRetryDelay:
			failureDelay = minRetryDelay
		case result.wasOpened:
			delay, failureDelay = failureDelay, min(2*failureDelay, maxRetryDelay)
		}
		if !d.waitForRetry(ctx, delay) {
			return nil
		}
	}
}

// attemptResult is the outcome of runAttempt.
type attemptResult struct {
	wasOpened bool
	closeErr  error
}

// superviseAttempt returns the result of runAttempt. It returns false instead if that waits for a failed disk and the path now
// leads to another file system. The abandoned attempt keeps its lock until its calls return, and cannot reach the new directory.
func (d *directory) superviseAttempt(ctx context.Context, guard *diskguard.Guard) (result attemptResult, isFinished bool) {
	d.set.mutex.Lock()
	if isHung(d.attemptGuard) {
		d.abandonedGuards = append(d.abandonedGuards, d.attemptGuard)
	}
	d.attemptGuard = guard
	d.set.mutex.Unlock()
	finished := make(chan attemptResult, 1)
	go func() { finished <- d.runAttempt(ctx, guard) }()
	// This goroutine makes no call meanwhile, so it can report a hang of the others.
	if guard.Watch(ctx, d.set.isStallShared); ctx.Err() != nil {
		return <-finished, true
	}
	d.setError(guard.Cause())
	for {
		select {
		case result = <-finished:
			return result, true
		case <-time.After(mountPollInterval):
			if d.hasMountChanged() {
				return result, false
			}
		}
	}
}

// runAttempt opens the disk, and closes it when guard fails or ctx ends.
func (d *directory) runAttempt(ctx context.Context, guard *diskguard.Guard) attemptResult {
	stopCancellation := context.AfterFunc(ctx, func() { _ = guard.Fail(ctx.Err()) }) // A slow disk may take minutes to open.
	disk, err := d.openDisk(guard)
	stopCancellation()
	if err != nil {
		_ = guard.Fail(err) // The caller reads guard.Err.
		return attemptResult{}
	}
	file := &recordsFile{records: d.loadRecords(disk)}
	if err := d.publishDisk(disk, file.records); err != nil {
		_ = guard.Fail(err)
		return attemptResult{closeErr: closeDisk(disk)}
	}
	var probes sync.WaitGroup
	probes.Go(func() { guard.RunProbes(ctx) })
	for isRunning := true; isRunning && guard.Err() == nil; {
		isRunning = async.SleepUntilTick(ctx, spaceInterval)
		d.measureSpace(disk)
		d.storeRecords(disk, file)
	}
	probes.Wait() // A probe needs the lock that Close releases.
	return attemptResult{true, closeDisk(disk)}
}

// closeDisk ignores the error of a disk that had already failed. It keeps the lock while a call hangs, since that may still write.
func closeDisk(disk *storage.Disk) error {
	for disk.Err() == nil && isHung(disk.Guard()) {
		time.Sleep(spaceInterval)
	}
	hadFailed := disk.Err() != nil
	if hadFailed {
		disk.Guard().WaitForCalls()
	}
	if err := disk.Close(); !hadFailed {
		return err
	}
	return nil
}

// isHung reports whether guard, which may be nil, has a call in flight although it has stalled or failed.
func isHung(guard *diskguard.Guard) bool {
	return guard != nil && guard.GetStats().CallsInFlight > 0 && (guard.IsStalled() || guard.Err() != nil)
}

func (d *directory) openDisk(guard *diskguard.Guard) (disk *storage.Disk, err error) {
	mount, err := guard.GetMount(d.path)
	d.set.mutex.Lock()
	if d.attemptGuard == guard {
		d.attemptedMount = mount
	}
	wasOpened := d.guard != nil
	d.set.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	names, err := guard.ReadDir(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isMarkedNew := slices.Contains(names, newDiskFileName)
	if !storage.ContainsDisk(names) && !isMarkedNew {
		if err := d.checkNewDisk(); err != nil {
			return nil, err
		}
	}
	options := d.set.options
	options.Directory, options.Guard = d.path, guard
	if disk, err = storage.OpenDisk(options); err == nil && wasOpened {
		guard.Probe() // Opening may have read only the cache of a disk that has failed before.
	}
	return disk, err
}

// checkNewDisk returns why the directory, which is empty, must not become a new disk.
func (d *directory) checkNewDisk() error {
	d.set.mutex.Lock()
	defer d.set.mutex.Unlock()
	markerPath := filepath.Join(d.path, newDiskFileName)
	switch {
	case !d.set.isInitialized():
		return errNotInitialized
	case len(d.attemptedMount.Point) < len(d.mountPoint):
		return fmt.Errorf("no file system is mounted at %s; mount one, or create the file %s to do without", d.mountPoint, markerPath)
	case d.attemptedMount == d.openedMount:
		return fmt.Errorf("the files in %s were removed; restart the server or create the file %s to make it a new disk", d.path, markerPath)
	}
	return nil
}

// publishDisk puts disk into service.
func (d *directory) publishDisk(disk *storage.Disk, records []directoryRecord) error {
	d.measureSpace(disk)
	d.set.mutex.Lock()
	defer d.set.mutex.Unlock()
	if disk.Err() != nil {
		return disk.Err()
	}
	if other := d.set.findDirectoryLocked(disk.ID()); other != nil {
		return fmt.Errorf("directories %s and %s %w", other.path, d.path, errDuplicate)
	}
	if d.err != nil && !errors.Is(d.err, errNotInitialized) {
		d.set.options.Logger.Info("disk is in service", "disk", d.path, "is_new", disk.ID() != d.diskID)
	}
	d.set.restoreRecordsLocked(records)
	d.openedMount, d.wasHung = d.attemptedMount, false
	d.disk, d.err, d.guard, d.diskID, d.mountPoint = disk, nil, disk.Guard(), disk.ID(), d.openedMount.Point
	d.set.changed.Notify()
	return nil
}

// findDirectoryLocked returns the directory in which a disk is open, or nil.
func (s *Set) findDirectoryLocked(diskID uint64) *directory {
	for _, d := range s.directories {
		if d.disk != nil && d.diskID == diskID {
			return d
		}
	}
	return nil
}

func (d *directory) measureSpace(disk *storage.Disk) {
	space := disk.GetSpace()
	d.set.mutex.Lock()
	defer d.set.mutex.Unlock()
	if disk.Err() == nil {
		d.space = space
	}
}

func (d *directory) setError(err error) {
	d.set.mutex.Lock()
	defer d.set.mutex.Unlock()
	if !errors.Is(err, errNotInitialized) && (d.err == nil || d.err.Error() != err.Error()) {
		d.set.options.Logger.Error("disk is out of service", "disk", d.path, "error", err)
		d.isErrFromHang = isHung(d.attemptGuard)
	}
	d.disk, d.err = nil, err
	d.set.changed.Notify()
}

// waitForRetry returns after delay, or earlier if the directory's file system changes. It returns false if ctx ends.
func (d *directory) waitForRetry(ctx context.Context, delay time.Duration) bool {
	for startTime := time.Now(); async.Sleep(ctx, mountPollInterval); {
		if d.hasMountChanged() || time.Since(startTime) >= delay {
			return true
		}
	}
	return false
}

func (d *directory) hasMountChanged() bool {
	mount, err := d.set.options.FS.GetMount(d.path)
	d.set.mutex.Lock()
	defer d.set.mutex.Unlock()
	return err == nil && mount != d.attemptedMount
}

// getFailureLocked returns why the directory has no disk in service, or nil.
func (d *directory) getFailureLocked() error {
	if d.disk == nil {
		return cmp.Or(d.err, errNotInitialized)
	}
	return d.guard.Cause()
}

func (d *directory) describeLocked() *protocol.DiskStatus {
	status := &protocol.DiskStatus{Disk: d.diskID, Path: d.path, MountPointLength: uint32(len(d.mountPoint))}
	if d.disk == nil && d.set.findDirectoryLocked(d.diskID) != nil {
		status.Disk = 0 // The disk has moved to another directory.
	}
	if err := d.getFailureLocked(); err != nil {
		reason := err.Error()
		status.Health, status.Reason = protocol.DiskHealth_DISK_HEALTH_FAILED, strings.ToValidUTF8(reason[:min(len(reason), maxReasonLength)], "")
		return status
	}
	status.CapacityBytes, status.FreeBytes = uint64(d.space.CapacityBytes), uint64(d.space.FreeBytes)
	status.ReserveBytes = uint64(d.space.ReserveBytes)
	status.FileSystemDevice, status.FileSystemFreeBytes = d.openedMount.Device, uint64(d.space.FileSystemFreeBytes)
	if status.Reason = d.guard.GetSlowReason(); status.Reason != "" {
		status.Health = protocol.DiskHealth_DISK_HEALTH_SLOW
	}
	return status
}
