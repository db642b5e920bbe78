package cli

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/descriptors"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const parallelDownloadCount = 128

// downloadFiles writes the files that listing names into directory.
func downloadFiles(ctx context.Context, store *client.Client, listing io.Reader, directory string) error {
	output, err := openOutputDirectory(directory)
	if err != nil {
		return err
	}
	defer output.root.Close()
	bar := newProgressBar(-1, withBytes)
	defer bar.Close()
	input := newLineReader(listing)
	outages, limiter := &outageTracker{store: store}, newTransferLimiter()
	downloadFile := func(ctx context.Context, id fileid.ID, line string) error {
		file, err := store.GetRangeAsOwner(ctx, id.String(), 0, -1)
		if err != nil {
			return err
		}
		defer file.Close()
		name, err := extractRelativePath(line, id.String())
		if err != nil {
			return err
		}
		return output.createFile(name, id.String(), io.TeeReader(file, progressWriter{bar}), file.Size)
	}
	streamLimiter := newTransferLimiter()
	downloadBySize := func(ctx context.Context, id fileid.ID, line string) error {
		info, err := store.StatAsOwner(ctx, id.String())
		if err != nil {
			return err
		}
		return streamLimiter.limitIfStreamed(info.Size, func() error { return downloadFile(ctx, id, line) })
	}
	err = runBatch(ctx, input.listRows, min(parallelDownloadCount, descriptors.GetBudget().TransferCount), func(ctx context.Context, row listRow) error {
		id, err := parseRowID(row.text)
		if err == nil {
			err = checkJoinedRow(row.text, id)
		}
		if err == nil {
			err = limiter.run(func() error {
				return outages.processFile(ctx, id, func() error { return downloadBySize(ctx, id, row.text) })
			})
		}
		return row.annotateError(err)
	})
	return joinErrors(joinErrors(err, input.Err()), output.syncDirectories())
}

// outputDirectory writes files that stay inside it, and never replaces one of them with another.
type outputDirectory struct {
	root *os.Root
	seed maphash.Seed
	// renameMutex is held for reading while a file is created and recorded, and for writing while one is replaced.
	renameMutex sync.RWMutex
	mutex       sync.Mutex
	// idHashes has the hash of each written file's id, under the hashes of its path and of its inode. Links and
	// case folding give a file several paths, and some file systems have no stable inode numbers.
	idHashes map[uint64]uint64
	// changedDirectories has the path of each directory that may have an unsynced entry.
	changedDirectories map[string]bool
}

func openOutputDirectory(path string) (*outputDirectory, error) {
	if err := createDirectories(path); err != nil {
		return nil, err
	}
	path, err := filepath.EvalSymlinks(path) // filepath.Join removes ".." as text, which names another directory after a link.
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(path)
	return &outputDirectory{root: root, seed: maphash.MakeSeed(), idHashes: map[uint64]uint64{}, changedDirectories: map[string]bool{}}, err
}

// createFile writes a new file directly. Its name is durable after syncDirectories. A temporary
// name would take the lock of the directory three more times.
func (d *outputDirectory) createFile(name, id string, content io.Reader, size int64) error {
	name = filepath.Clean(name)
	if err := d.root.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	d.recordDirectories(name)
	file, err := d.openNewFile(name, id)
	if errors.Is(err, fs.ErrExist) {
		return d.replaceOldFile(name, id, content)
	} else if err != nil {
		return err
	}
	// The limit sizes the buffer of the copy.
	if _, err = io.Copy(file, io.LimitReader(content, size)); err == nil {
		err = syncFile(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", file.Name(), err), d.root.Remove(name))
	}
	return nil
}

// recordDirectories adds the directories from the root down to the file name to changedDirectories.
func (d *outputDirectory) recordDirectories(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name != "." {
		name = filepath.Dir(name)
		d.changedDirectories[filepath.Join(d.root.Name(), name)] = true
	}
}

// syncDirectories must follow the last createFile.
func (d *outputDirectory) syncDirectories() error {
	var group errgroup.Group
	group.SetLimit(min(parallelDownloadCount, descriptors.GetBudget().TransferCount))
	for path := range d.changedDirectories {
		group.Go(func() error { return syncDirectory(path) })
	}
	return group.Wait()
}

func (d *outputDirectory) openNewFile(name, id string) (*os.File, error) {
	d.renameMutex.RLock()
	defer d.renameMutex.RUnlock()
	file, err := d.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, err
	}
	if err := d.recordFile(name, id); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// replaceOldFile replaces a file unless it has the content of another id of this run.
func (d *outputDirectory) replaceOldFile(name, id string, content io.Reader) error {
	if err := d.checkReplaceable(name, id); err != nil {
		return err
	}
	return replaceFileWith(filepath.Join(d.root.Name(), name), content, func(temporaryPath, path string) error {
		d.renameMutex.Lock()
		defer d.renameMutex.Unlock()
		if err := d.checkReplaceable(name, id); err != nil {
			return err
		}
		if err := os.Rename(temporaryPath, path); err != nil {
			return err
		}
		return d.recordFile(name, id)
	})
}

// computeKeys returns a file's keys in idHashes. It fails for a link that leaves the directory.
func (d *outputDirectory) computeKeys(name string) ([]uint64, error) {
	status, err := d.root.Stat(name)
	if err != nil {
		return nil, err
	}
	system := status.Sys().(*syscall.Stat_t)
	return []uint64{maphash.String(d.seed, name), maphash.Comparable(d.seed, [2]any{system.Dev, system.Ino})}, nil
}

func (d *outputDirectory) recordFile(name, id string) error {
	keys, err := d.computeKeys(name)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, key := range keys {
		d.idHashes[key] = maphash.String(d.seed, id)
	}
	return err
}

func (d *outputDirectory) checkReplaceable(name, id string) error {
	keys, err := d.computeKeys(name)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, key := range keys {
		if idHash, found := d.idHashes[key]; found && idHash != maphash.String(d.seed, id) {
			return rpc.Errorf(rpc.InvalidArgument, "%s is not written, since another file of this list has the path %q", id, name)
		}
	}
	return err
}
