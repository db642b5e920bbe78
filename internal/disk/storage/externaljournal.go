package storage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// An external journal has its ring on another device, and takes photos too. The disk's own journal
// file is then a link: the path of the ring. See journal/external-journal.md.
//
//   - The link is durable before the first frame, and is removed only after the logs are synced. So a
//     disk without a link needs no other device, and a disk with one does not open without its ring.
//   - A ring's name is never reused, so it has no frames from before a recovery truncated a log.
//   - A copy of the disk has the same id and link. So rings that this process has not created stay until PermitRingRemoval.
//   - A ring is locked while its disk uses it. See unusedrings.go for the others.
//   - A fault or a stall of the other device fails no batch: that syncs its log instead.
const (
	externalRingSuffix = ".journal"
	// externalWriteTimeout is about the time that a busy hard disk takes for a sync.
	externalWriteTimeout = 100 * time.Millisecond
)

// externalLayout holds over a second of a disk's peak uploads in each half.
var externalLayout = &ringLayout{
	size: 128 << 20, maxFrameLength: 16 << 20, maxBatchLength: 15 << 20, writebackLength: 4 << 20,
	minBatchCount: 4, maxIdlePeriodCount: 10,
}

var errExternalJournal = errors.New("the external journal has not stored the frame")

// ExternalJournal says where a disk keeps its journal instead of its own directory.
type ExternalJournal struct {
	// Directory is an absolute path, which the disks of a server share.
	Directory string
	// IsPermitted reports whether no earlier release will open the disk, which would ignore the link.
	IsPermitted func() bool
	// MayHaveUnlockedRings, unless nil, reports whether a server of release 0.4.0, which locks no ring, may use Directory.
	MayHaveUnlockedRings func() bool
}

func (e *ExternalJournal) mayHaveUnlockedRings() bool {
	return e != nil && e.MayHaveUnlockedRings != nil && e.MayHaveUnlockedRings()
}

// externalRingFile is a ringFile on another device.
type externalRingFile struct {
	disk *Disk
	path string
	file vfs.File
	// isFailed is set by an error or a timeout, and has the ring removed.
	isFailed atomic.Bool
}

func (d *Disk) getExternalRingPrefix() string { return fmt.Sprintf("%016x-", d.ID()) }

func createExternalRingFile(d *Disk) (ringFile, error) {
	directory := d.options.ExternalJournal.Directory
	f := &externalRingFile{disk: d, path: filepath.Join(directory, d.getExternalRingPrefix()+rand.Text()+externalRingSuffix)}
	if !d.unusedRings.slot.TryAcquire(1) {
		return nil, errRingSearchRunning
	}
	defer d.unusedRings.slot.Release(1)
	var err error
	if f.file, err = d.options.externalFS.OpenFile(f.path, os.O_CREATE|os.O_EXCL|vfs.Direct|vfs.ExclusiveLock); err != nil {
		return nil, err
	}
	if err = errors.Join(f.file.Allocate(0, externalLayout.size), f.file.Sync(), d.options.externalFS.SyncDir(directory)); err == nil {
		err = vfs.WriteFileAtomic(d.options.FS, filepath.Join(d.options.Directory, journalFileName), []byte(f.path))
	}
	if err != nil {
		return nil, errors.Join(err, f.remove())
	}
	d.logRingRemoval(d.removeUnusedRings())
	return f, nil
}

func (f *externalRingFile) isWritable() bool { return !f.isFailed.Load() }

func (f *externalRingFile) writeFrame(offset int64, frame []byte, release func()) error {
	done := make(chan error, 1)
	f.disk.tasks.Go(func() {
		defer release()
		_, err := f.file.WriteAt(frame, offset)
		if err == nil {
			err = f.file.Sync()
		}
		if err == nil {
			err = f.checkLinked()
		}
		done <- err
	})
	err := os.ErrDeadlineExceeded
	select {
	case err = <-done:
		if err == nil {
			return nil
		}
	case <-time.After(externalWriteTimeout):
	}
	f.isFailed.Store(true)
	f.disk.options.Logger.Warn("closing the external journal", "path", f.path, "error", err)
	f.disk.options.Metrics.journalFaults.Inc()
	return errExternalJournal
}

// checkLinked fails if the ring was removed, so that no recovery would find its frames.
func (f *externalRingFile) checkLinked() error {
	isLinked, err := f.file.IsLinked()
	if err == nil && !isLinked {
		return errors.New("another process has removed the file")
	}
	return err
}

func (f *externalRingFile) close() { closeFile(f.file) }

func (f *externalRingFile) remove() error {
	defer f.close()
	d := f.disk
	if err := d.releaseJournalLink(journalFileName, f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The removal of the link must be durable first.
	if err := d.syncDirectory(d.createdCount.Add(1)); err != nil {
		return err
	}
	d.logRingRemoval(d.removeRing(f.path))
	return nil
}

// isJournalLink recognizes the content of a link. A ring is empty or has whole pages.
func isJournalLink(content []byte) bool { return len(content) > 0 && len(content) < vfs.PageSize }

// followJournalLink returns the ring that the content of the journal file at path stands for.
func (d *Disk) followJournalLink(path string, content []byte) ([]byte, error) {
	if !isJournalLink(content) {
		return content, nil
	}
	ring := make([]byte, externalLayout.size)
	file, err := d.options.externalSource.OpenFile(string(content), 0)
	if err == nil {
		defer file.Close()
		_, err = io.ReadFull(io.NewSectionReader(file, 0, externalLayout.size), ring)
	}
	if err != nil {
		// The cause is text only, since it says nothing about this disk or its journal file.
		return nil, fmt.Errorf("the disk's last uploads are in the external journal %q, which cannot be read: %s; make that file available or, "+
			"if it is lost, remove %s, after which repair fetches those uploads from other replicas", content, err.Error(), path)
	}
	return ring, nil
}
