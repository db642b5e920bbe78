package target

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// Directory is the Target with one file for each object. Its file system must support hard links.
type Directory string

// Put implements Target.
func (d Directory) Put(ctx context.Context, name string, content []byte) error {
	if err := (vfs.OS{}).MkdirAll(string(d)); err != nil {
		return convertFullError(err)
	}
	return directory{path: string(d)}.Put(ctx, name, content)
}

// Create implements Target.
func (d Directory) Create(ctx context.Context, name string, content []byte) error {
	if err := (vfs.OS{}).MkdirAll(string(d)); err != nil {
		return convertFullError(err)
	}
	return directory{path: string(d)}.Create(ctx, name, content)
}

// Get implements Target.
func (d Directory) Get(ctx context.Context, name string) ([]byte, error) {
	return directory{path: string(d)}.Get(ctx, name)
}

// Delete implements Target. It also removes the directories that it empties, except those at the top.
func (d Directory) Delete(ctx context.Context, name string) error {
	return directory{path: string(d)}.Delete(ctx, name)
}

// List implements Target.
func (d Directory) List(ctx context.Context, prefix string, visit func(name string) error) error {
	return directory{path: string(d)}.List(ctx, prefix, visit)
}

// ListSizes implements Target.
func (d Directory) ListSizes(ctx context.Context, prefix string, visit func(name string, size int64) error) error {
	return directory{path: string(d)}.ListSizes(ctx, prefix, visit)
}

// RequireMarker returns objects with a guard for a Directory, whose path leads to another file system after an unmount.
// Each operation then fails with ErrUnavailable unless the directory that it uses has the object name with content.
func RequireMarker(objects Target, name string, content []byte) Target {
	if d, isDirectory := objects.(Directory); isDirectory {
		return directory{path: string(d), markerName: name, marker: bytes.Clone(content)}
	}
	return objects
}

// directory follows symbolic links, so a subdirectory may be on another disk.
type directory struct {
	path string
	// markerName is empty if any directory at path is accepted.
	markerName string
	marker     []byte
}

func (d directory) getPath(name string) string {
	return filepath.Join(d.path, filepath.FromSlash(name))
}

// runGuarded runs an operation on name. Its result counts only if the marker is present before and after it.
func (d directory) runGuarded(name string, operation func() error) error {
	if err := d.checkMarker(); err != nil {
		return err
	}
	err := operation()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
		err = cmp.Or(d.checkLinks(name), err)
	}
	return cmp.Or(d.checkMarker(), err)
}

func (d directory) checkMarker() error {
	if d.markerName == "" {
		return nil
	}
	content, err := os.ReadFile(d.getPath(d.markerName))
	if err == nil && !bytes.Equal(content, d.marker) {
		err = errors.New("the file has other content")
	}
	if err != nil {
		// The cause is not wrapped, since fs.ErrNotExist would stand for a missing object.
		return fmt.Errorf("%w: %s no longer has its %s; mount its file system: %s", ErrUnavailable, d.path, d.markerName, err.Error())
	}
	return nil
}

// checkLinks fails if name or one of its parents is a dangling symbolic link, which is no evidence that an object is missing.
func (d directory) checkLinks(name string) error {
	for name = path.Clean(name); name != path.Dir(name); name = path.Dir(name) {
		if destination, err := os.Readlink(d.getPath(name)); err == nil {
			if _, err := os.Stat(d.getPath(name)); err != nil {
				return fmt.Errorf("%s is a link to %s; mount its file system: %s", d.getPath(name), destination, err.Error())
			}
		}
	}
	return nil
}

func (d directory) Put(_ context.Context, name string, content []byte) error {
	return convertFullError(d.runGuarded(name, func() error { return d.writeFile(name, content, os.Rename) }))
}

func (d directory) Create(_ context.Context, name string, content []byte) error {
	return convertFullError(d.runGuarded(name, func() error { return d.writeFile(name, content, os.Link) }))
}

func convertFullError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d directory) writeFile(name string, content []byte, publish func(oldPath, newPath string) error) error {
	finalPath := d.getPath(name)
	if err := os.MkdirAll(filepath.Dir(finalPath), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(finalPath+"."+rand.Text()+TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name()) // It is gone after a rename, and a cleanup deletes what remains.
	_, err = file.Write(content)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), finalPath); err != nil {
		return err
	}
	// This or a concurrent write may have created a parent, and not synced it yet.
	for err == nil && name != "." {
		name = path.Dir(name)
		err = (vfs.OS{}).SyncDir(d.getPath(name))
	}
	return err
}

func (d directory) Get(_ context.Context, name string) (content []byte, err error) {
	err = d.runGuarded(name, func() (err error) {
		content, err = os.ReadFile(d.getPath(name))
		return err
	})
	return content, err
}

func (d directory) Delete(_ context.Context, name string) error {
	return ignoreAbsence(d.runGuarded(name, func() error {
		err := os.Remove(d.getPath(name))
		if ignoreAbsence(err) != nil {
			return err
		}
		// os.Remove would also remove a link to a directory that has objects.
		for parent := path.Dir(name); path.Dir(parent) != "." && syscall.Rmdir(d.getPath(parent)) == nil; {
			parent = path.Dir(parent)
		}
		return err
	}))
}

func (d directory) List(ctx context.Context, prefix string, visit func(name string) error) error {
	var entries []fs.DirEntry
	err := ignoreAbsence(d.runGuarded(prefix, func() (err error) {
		entries, err = os.ReadDir(d.getPath(prefix))
		return err
	}))
	for _, entry := range entries {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
		if name := prefix + entry.Name(); !d.isDirectory(name, entry) {
			err = visit(name)
		} else if prefix == "" || strings.Trim(entry.Name(), "0123456789") == "" { // Others, such as lost+found, may be unreadable.
			err = d.List(ctx, name+"/", visit)
		}
	}
	return err
}

func (d directory) ListSizes(ctx context.Context, prefix string, visit func(name string, size int64) error) error {
	return d.List(ctx, prefix, func(name string) error {
		status, err := os.Stat(d.getPath(name))
		if err != nil {
			return visit(name, -1) // Get reports the cause.
		}
		return visit(name, status.Size())
	})
}

// isDirectory is also true of a dangling link, so that its listing fails.
func (d directory) isDirectory(name string, entry fs.DirEntry) bool {
	if entry.Type()&fs.ModeSymlink == 0 {
		return entry.IsDir()
	}
	status, err := os.Stat(d.getPath(name))
	return err != nil || status.IsDir()
}
