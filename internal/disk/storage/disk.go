package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

const (
	// DefaultMaxOpenFiles is the default of Options.MaxOpenFiles.
	DefaultMaxOpenFiles = 1024
	// replicaConcurrency is how many replicas of a disk are opened or closed at once. A replay takes about 1 MiB.
	replicaConcurrency = 8

	segmentSuffix = ".data"
	chunksSuffix  = ".chunks"
	indexSuffix   = ".index"
)

// Options configure a Disk.
type Options struct {
	// inspectReplica, unless nil, is called before the recovery of each replica that has any file.
	inspectReplica func(*ReplicaStore)
	// externalFS is FS without Guard, and so is externalSource by default. They reach external journals.
	externalFS     vfs.FS
	externalSource vfs.Source

	// FS defaults to the operating system's.
	FS vfs.FS
	// Guard makes every call of the disk. The default is a guard of FS that nothing watches.
	Guard *diskguard.Guard
	// Directory is created if it does not exist.
	Directory string
	// ClusterID is recorded on a new disk, and must match on an existing one.
	ClusterID string
	// CapacityBytes limits the disk's files. Zero leaves that to the file system.
	CapacityBytes int64
	// MaxOpenFiles defaults to 1024.
	MaxOpenFiles int
	// MaxQueuedBytes bounds the appends that wait for their sync. It defaults to 256 MiB.
	MaxQueuedBytes int64
	// Buffers counts the memory of writes in progress. The default has no limit.
	Buffers *bufferpool.Budget
	// DisableJournal syncs every batch in its own replica. That writes small
	// files once instead of twice, which matters on flash with little write
	// endurance. It is off because it multiplies the syncs, and so the latency,
	// by the number of replicas being written (journal/group-commit.md).
	DisableJournal bool
	// ExternalJournal, unless it is nil, commits uploads on flash, from which a hard disk saves most of its
	// seeks. It is off because it needs a device that endures every uploaded byte. Turn it on
	// for hard disks without a protected write cache (journal/external-journal.md).
	ExternalJournal *ExternalJournal
	// DirectLargeFiles writes files of over 256 KiB with direct I/O even while the disk has no
	// backlog. That saves 0.5 ms of CPU for each MiB, and leaves the page cache to files that are
	// read. It is off because the first read of a new file then waits for the disk
	// (journal/large-records.md). Turn it on for an archive.
	DirectLargeFiles bool
	Logger           *slog.Logger
	Metrics          *Metrics
}

// Disk is a directory of replicas, locked by this process. Its methods, and
// those of its replicas, are safe for concurrent use.
type Disk struct {
	options  Options
	identity identity // as it was loaded; see getIdentity
	format   diskFormat
	lock     io.Closer
	files    fileCache
	space    spaceAccount
	journal  journal
	cycle    commitCycle
	disposer disposer
	// retainedJournals are the names that load has found or made; see retainedjournal.go.
	retainedJournals []string
	salvagedCount    atomic.Int64
	unusedRings      unusedRings
	// tasks has the timers and the background goroutines of the replicas and the journal.
	tasks async.Tracker

	// chunkWriteMutex keeps streams from having more than one chunk ahead of a sync in the device's queue.
	chunkWriteMutex sync.Mutex

	// syncTombstoneCopies is the argument of SetTombstoneSync, or nil.
	syncTombstoneCopies atomic.Pointer[func() error]

	queuedBytes     atomic.Int64
	checkpointSlots chan struct{}

	// Files are numbered as they are created, so that one directory sync
	// serves every replica that was created before it.
	createdCount       atomic.Int64
	directoryMutex     sync.Mutex
	syncedCreatedCount atomic.Int64

	mutex    sync.Mutex
	replicas map[ReplicaID]*ReplicaStore // nil once the disk is closed
}

// OpenDisk locks a directory and recovers its replicas. It reads only the
// records that were written after each replica's last checkpoint.
func OpenDisk(options Options) (*Disk, error) {
	if options.FS == nil {
		options.FS = vfs.OS{}
	}
	options.externalFS, options.externalSource = options.FS, cmp.Or[vfs.Source](options.externalSource, options.FS)
	if options.Guard == nil {
		options.Guard = diskguard.New(options.FS, options.Directory)
	}
	options.FS = options.Guard
	if options.Metrics == nil {
		options.Metrics = NewMetrics(nil)
	}
	options.MaxQueuedBytes = cmp.Or(options.MaxQueuedBytes, defaultMaxQueuedBytes)
	options.Buffers = cmp.Or(options.Buffers, bufferpool.NewBudget(bufferpool.Unlimited))
	options.Logger = cmp.Or(options.Logger, slog.Default()).With("disk", options.Directory)
	d := &Disk{
		options:         options,
		files:           fileCache{limit: cmp.Or(options.MaxOpenFiles, DefaultMaxOpenFiles)},
		space:           spaceAccount{fs: options.FS, directory: options.Directory, capacityBytes: options.CapacityBytes},
		checkpointSlots: make(chan struct{}, checkpointConcurrency),
		replicas:        map[ReplicaID]*ReplicaStore{},
		unusedRings:     unusedRings{slot: semaphore.NewWeighted(1)},
	}
	d.journal.disk = d
	if err := d.load(); err != nil {
		for _, replica := range d.replicas {
			replica.close()
		}
		if d.lock != nil {
			err = errors.Join(err, d.lock.Close())
		}
		return nil, fmt.Errorf("open disk %s: %w", options.Directory, err)
	}
	for _, replica := range d.replicas {
		replica.retryCheckpoint()
	}
	for _, name := range d.retainedJournals {
		d.salvageJournal(name, minSalvageDelay)
	}
	return d, nil
}

func (d *Disk) load() (err error) {
	system, directory := d.options.FS, d.options.Directory
	if err := system.MkdirAll(directory); err != nil {
		return err
	}
	if d.lock, err = system.Lock(filepath.Join(directory, lockFileName)); err != nil {
		return err
	}
	// After a process crash, entries can be visible that are not yet durable.
	if err := system.SyncDir(directory); err != nil {
		return err
	}
	names, err := system.ReadDir(directory)
	if err == nil {
		d.identity, err = loadIdentity(&d.options, names)
	}
	if err == nil {
		names, err = system.ReadDir(directory) // the files may have been orphaned
	}
	if err != nil {
		return err
	}
	d.format.isCurrent.Store(d.identity.FormatVersion == currentFormatVersion)
	segments := map[ReplicaID][]uint32{}
	for _, name := range names {
		if id, segment, ok := parseFileName(name); ok {
			segments[id] = append(segments[id], segment)
		} else if strings.HasPrefix(name, retainedJournalPrefix) {
			d.retainedJournals = append(d.retainedJournals, name)
		} else if isTemporaryFile(name) {
			if err := system.Remove(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	journaled, err := d.journal.readEntries()
	var isJournalNeeded atomic.Bool
	if errors.Is(err, ErrUnreadable) {
		isJournalNeeded.Store(true)
	} else if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(replicaConcurrency)
	for id, numbers := range segments {
		numbers = slices.DeleteFunc(numbers, func(number uint32) bool { return number == 0 })
		slices.Sort(numbers)
		replica := d.newReplica(id, slices.Compact(numbers))
		if d.options.inspectReplica != nil {
			d.options.inspectReplica(replica)
		}
		if len(numbers) == 0 {
			group.Go(replica.index.remove) // left by an interrupted Erase
			continue
		}
		d.replicas[id] = replica
		group.Go(func() error { return replica.recover(journaled[id], func() { isJournalNeeded.Store(true) }) })
	}
	if err := group.Wait(); err != nil || journaled == nil {
		return err
	}
	// Recovery may have truncated a log, so the journal must be gone before the next append.
	if isJournalNeeded.Load() {
		err = d.retainJournal()
	} else {
		err = d.releaseJournal(journalFileName)
	}
	if err != nil {
		return err
	}
	return system.SyncDir(directory)
}

// isTemporaryFile recognizes what a crash leaves of the replacement of an index, the identity or a journal link.
func isTemporaryFile(name string) bool {
	finalName, isTemporary := strings.CutSuffix(name, vfs.TemporarySuffix)
	return isTemporary && (strings.HasSuffix(finalName, indexSuffix) || slices.Contains([]string{identityFileName, identityCopyName, journalFileName}, finalName))
}

func formatSegmentName(id ReplicaID, segment uint32, suffix string) string {
	return id.String() + "." + strconv.FormatUint(uint64(segment), 10) + suffix
}

// parseFileName recognizes the files of replicas. An index has segment number 0.
func parseFileName(name string) (id ReplicaID, segment uint32, ok bool) {
	if strings.HasSuffix(name, indexSuffix) {
		_, err := fmt.Sscanf(name, "%d-%d", &id.Volume, &id.Replica)
		return id, 0, err == nil && name == id.String()+indexSuffix
	}
	_, err := fmt.Sscanf(name, "%d-%d.%d", &id.Volume, &id.Replica, &segment)
	return id, segment, err == nil && (name == formatSegmentName(id, segment, segmentSuffix) || name == formatSegmentName(id, segment, chunksSuffix))
}

// ID returns the random number that was drawn when the directory was last empty.
func (d *Disk) ID() uint64 { return d.identity.DiskID }

// Directory returns the path of the disk.
func (d *Disk) Directory() string { return d.options.Directory }

// GetSpace returns the disk's size and free space. If the file system cannot
// be queried, no space is free.
func (d *Disk) GetSpace() Space {
	space, _ := d.space.measure(forUpload)
	return space
}

// Guard returns the guard that has the disk's health.
func (d *Disk) Guard() *diskguard.Guard { return d.options.Guard }

// Err returns nil while the disk is in service, and then an ErrDiskFailed.
func (d *Disk) Err() error { return d.options.Guard.Err() }

// fail takes the disk out of service. A sync is never retried, whatever its error,
// because the kernel may have dropped the pages that it could not write.
func (d *Disk) fail(cause error) error { return d.options.Guard.Fail(cause) }

// checkWrite classifies the result of a write.
func (d *Disk) checkWrite(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrDiskFailed):
		return err
	case errors.Is(err, ErrUnreadable):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case isOutOfSpace(err):
		d.space.adjust(0) // the next reservation measures the free space
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	case vfs.ClassifyError(err) == vfs.ClassShortage:
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	default:
		return d.fail(err)
	}
}

// syncDirectory makes the names of the first createdCount files durable.
func (d *Disk) syncDirectory(createdCount int64) error {
	if d.isDirectorySynced(createdCount) {
		return nil
	}
	d.directoryMutex.Lock()
	defer d.directoryMutex.Unlock()
	if err := d.Err(); err != nil || d.isDirectorySynced(createdCount) {
		return err
	}
	createdCount = d.createdCount.Load()
	if err := d.options.FS.SyncDir(d.options.Directory); err != nil {
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			return err // the directory could not be opened, so nothing was lost
		}
		return d.fail(err)
	}
	d.syncedCreatedCount.Store(createdCount)
	return nil
}

func (d *Disk) isDirectorySynced(createdCount int64) bool {
	return createdCount <= d.syncedCreatedCount.Load()
}

// ListReplicas returns the replicas in no particular order.
func (d *Disk) ListReplicas() []*ReplicaStore {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Values(d.replicas))
}

// CreateReplica returns the replica with the given id, and creates it if
// needed. It does not sync: an empty replica may vanish in a power loss. The
// id of an erased replica must not be used again.
func (d *Disk) CreateReplica(id ReplicaID) (*ReplicaStore, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.replicas == nil {
		return nil, ErrClosed
	}
	if replica := d.replicas[id]; replica != nil {
		return replica, nil
	}
	replica := d.newReplica(id, []uint32{1})
	if err := replica.segments[0].records.create(); err != nil {
		return nil, fmt.Errorf("create replica %v: %w", id, err)
	}
	replica.creationNumber = d.createdCount.Add(1)
	d.replicas[id] = replica
	return replica, nil
}

// Tasks returns the owner of the goroutines that use the disk and may outlive their request. Close waits for them.
func (d *Disk) Tasks() *async.Tracker { return &d.tasks }

// Close checkpoints and closes the replicas, and unlocks the directory.
func (d *Disk) Close() error {
	d.mutex.Lock()
	replicas := d.replicas
	d.replicas = nil
	d.mutex.Unlock()
	if replicas == nil {
		return nil
	}
	journalErr := d.journal.close()
	d.disposer.close()
	var group errgroup.Group
	group.SetLimit(replicaConcurrency)
	for _, replica := range replicas {
		group.Go(func() error {
			defer replica.close()
			replica.committer.stop()
			// Without a checkpoint, the next start only reads more of the log.
			if err := replica.checkpoint(); !errors.Is(err, ErrNoSpace) && !errors.Is(err, ErrClosed) {
				return err
			}
			return nil
		})
	}
	closeErr := group.Wait()
	d.tasks.Stop()
	return errors.Join(journalErr, closeErr, d.lock.Close())
}
