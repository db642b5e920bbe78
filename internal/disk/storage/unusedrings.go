package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// An external ring that no disk uses still has whole files. A disk removes its own, and reports those of other disks:
// only the operator knows whether such a disk will return and need its ring.
const (
	// releasedLinkPrefix and the name of a ring are the name of its link until the ring is removed, which journal-dir may no longer lead to.
	releasedLinkPrefix = journalFileName + "-released-"
	ringRemovalTimeout = 10 * time.Second
)

var errRingSearchRunning = errors.New("a search for unused external journals is running")

type unusedRings struct {
	// slot is held to create a ring or to search for unused ones, so a device that hangs blocks one goroutine.
	slot               *semaphore.Weighted
	isRemovalPermitted atomic.Bool
}

// PermitRingRemoval states that the cluster has accepted this copy of the disk, so that no other copy needs its external journals.
func (d *Disk) PermitRingRemoval(ctx context.Context) {
	d.unusedRings.isRemovalPermitted.Store(true)
	ctx, cancel := context.WithTimeout(ctx, ringRemovalTimeout)
	defer cancel()
	d.logRingRemoval(d.runRingSearch(ctx, d.removeUnusedRings))
}

func (d *Disk) logRingRemoval(err error) {
	if err != nil && d.Err() == nil {
		d.options.Logger.Warn("cannot remove an external journal that is no longer needed", "error", err)
	}
}

// runRingSearch returns when search does, or when ctx ends.
func (d *Disk) runRingSearch(ctx context.Context, search func() error) error {
	if d.unusedRings.slot.Acquire(ctx, 1) == nil {
		done := make(chan error, 1)
		go func() { // Close does not wait for a device that hangs.
			defer d.unusedRings.slot.Release(1)
			done <- search()
		}()
		select {
		case err := <-done:
			return err
		case <-ctx.Done():
		}
	}
	return fmt.Errorf("the device of the external journals has not answered: %w", ctx.Err())
}

// checkNoUnusedRings removes the unused rings of d, and fails if any unused ring remains. It requires unusedRings.slot.
func (d *Disk) checkNoUnusedRings() error {
	if err := d.removeUnusedRings(); err != nil {
		return err
	}
	paths, err := d.listUnusedRings()
	if len(paths) > 0 && !d.isOwnRing(paths[0]) && d.options.ExternalJournal.mayHaveUnlockedRings() {
		return fmt.Errorf("a server of release 0.4.0 may use the journal %s; keep that file, and finalize the upgrade", paths[0])
	}
	if len(paths) > 0 {
		return fmt.Errorf("no open disk uses the journal %s; remove that file if its disk is gone for good", paths[0])
	}
	return err
}

// listUnusedRings returns the rings in the journal directory that no process has locked, and those of the released links.
// The latter may be absent. It continues after an error.
func (d *Disk) listUnusedRings() (paths []string, err error) {
	if external := d.options.ExternalJournal; external != nil {
		var names []string
		names, err = d.options.externalFS.ReadDir(external.Directory)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, externalRingSuffix) }) {
			path := filepath.Join(external.Directory, name)
			if openErr := d.probeRing(path); !errors.Is(openErr, vfs.ErrLocked) && !errors.Is(openErr, fs.ErrNotExist) {
				paths = append(paths, path)
			}
		}
	}
	names, listErr := d.options.FS.ReadDir(d.Directory())
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, releasedLinkPrefix) }) {
		path, readErr := d.readJournalLink(name)
		if err = errors.Join(err, readErr); path != "" {
			paths = append(paths, path)
		}
	}
	return paths, errors.Join(err, listErr)
}

// probeRing fails with vfs.ErrLocked if a disk uses the ring.
func (d *Disk) probeRing(path string) error {
	file, err := d.options.externalFS.OpenFile(path, vfs.SharedLock)
	if err == nil {
		closeFile(file)
	}
	return err
}

// readJournalLink returns "" if the disk's file of that name is absent, or is a ring.
func (d *Disk) readJournalLink(name string) (ringPath string, err error) {
	file, err := d.options.FS.OpenFile(filepath.Join(d.Directory(), name), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer closeFile(file)
	size, err := file.Size()
	content := make([]byte, min(size, vfs.PageSize))
	if err != nil || !isJournalLink(content) {
		return "", err
	}
	if _, err := file.ReadAt(content, 0); err != nil {
		return "", err
	}
	return string(content), nil
}

// removeUnusedRings removes those of d. It requires unusedRings.slot.
func (d *Disk) removeUnusedRings() error {
	if !d.unusedRings.isRemovalPermitted.Load() || d.CheckJournalsReplayed() != nil {
		return nil
	}
	paths, listErr := d.listUnusedRings()
	linkedPath, err := d.readJournalLink(journalFileName) // A link stays if its logs could not be synced.
	paths = slices.DeleteFunc(paths, func(path string) bool { return path == linkedPath || !d.isOwnRing(path) })
	if err == nil && len(paths) > 0 {
		err = d.syncDirectory(d.createdCount.Add(1)) // The absence of their links must be durable first.
	}
	if err != nil {
		return err
	}
	for _, path := range paths {
		err = errors.Join(err, d.removeRing(path))
	}
	return errors.Join(err, listErr)
}

func (d *Disk) isOwnRing(path string) bool {
	return strings.HasPrefix(filepath.Base(path), d.getExternalRingPrefix()) && strings.HasSuffix(path, externalRingSuffix)
}

func (d *Disk) getReleasedLinkPath(ringPath string) string {
	return filepath.Join(d.Directory(), releasedLinkPrefix+filepath.Base(ringPath))
}

// releaseJournalLink renames the link with that name, so that no recovery follows it. The caller syncs the directory.
// It removes the file instead if ringPath is empty, or if the disk has no space for the new name.
func (d *Disk) releaseJournalLink(name, ringPath string) error {
	path := filepath.Join(d.Directory(), name)
	if d.isOwnRing(ringPath) {
		if err := d.options.FS.Rename(path, d.getReleasedLinkPath(ringPath)); !isOutOfSpace(err) {
			return err
		}
	}
	return d.options.FS.Remove(path)
}

// releaseJournal is releaseJournalLink for a replayed journal, which is a link or a ring.
func (d *Disk) releaseJournal(name string) error {
	ringPath, err := d.readJournalLink(name)
	if err != nil {
		return err
	}
	return d.releaseJournalLink(name, ringPath)
}

// removeRing durably removes a ring, and then any released link to it.
func (d *Disk) removeRing(path string) error {
	linkPath := d.getReleasedLinkPath(path)
	err := d.options.externalFS.Remove(path)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = d.options.externalFS.SyncDir(filepath.Dir(path))
	}
	if err != nil {
		// The cause is text only, since it says nothing about this disk.
		return fmt.Errorf("%s; if the journal's device is wiped, remove %s", err.Error(), linkPath)
	}
	if err := d.options.FS.Remove(linkPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
