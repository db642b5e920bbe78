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
	return ignoreAbsence(directory{path: string(d)}.Delete(ctx, name))
}

// List implements Target.
func (d Directory) List(ctx context.Context, prefix string, visit func(name string) error) error {
	return directory{path: string(d)}.List(ctx, prefix, visit)
}

// RequireMarker returns objects with a guard for a Directory, whose path leads to another file system after an unmount.
// Each operation then fails with ErrUnavailable unless the directory that it uses has the object name with content.
func RequireMarker(objects Target, name string, content []byte) Target {
	if d, isDirectory := objects.(Directory); isDirectory {
		return directory{path: string(d), markerName: name, marker: bytes.Clone(content)}
	}
	return objects
}

// directory resolves path once for each operation, so the marker and the objects are on the same file system.
type directory struct {
	path string
	// markerName is empty if any directory at path is accepted.
	markerName string
	marker     []byte
}

func (d directory) runInRoot(operation func(*os.Root) error) error {
	root, err := os.OpenRoot(d.path)
	if err == nil {
		defer root.Close()
		err = d.checkMarker(root)
	}
	if err != nil && d.markerName != "" {
		// The cause is not wrapped, since fs.ErrNotExist would stand for a missing object.
		return fmt.Errorf("%w: %s no longer has its %s; mount its file system: %s", ErrUnavailable, d.path, d.markerName, err.Error())
	} else if err != nil {
		return err
	}
	if err := operation(root); err != nil {
		return fmt.Errorf("%s: %w", d.path, err)
	}
	return nil
}

func (d directory) checkMarker(root *os.Root) error {
	if d.markerName == "" {
		return nil
	}
	content, err := root.ReadFile(d.markerName)
	if err == nil && !bytes.Equal(content, d.marker) {
		return errors.New("the file has other content")
	}
	return err
}

func (d directory) Put(_ context.Context, name string, content []byte) error {
	return convertFullError(d.runInRoot(func(root *os.Root) error { return writeFile(root, name, content, root.Rename) }))
}

func (d directory) Create(_ context.Context, name string, content []byte) error {
	return convertFullError(d.runInRoot(func(root *os.Root) error { return writeFile(root, name, content, root.Link) }))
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

func writeFile(root *os.Root, name string, content []byte, publish func(oldName, newName string) error) error {
	if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return err
	}
	temporaryName := name + "." + rand.Text() + TemporarySuffix
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = root.Remove(temporaryName) }() // It is gone after a rename, and a cleanup deletes what remains.
	_, err = file.Write(content)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(temporaryName, name); err != nil {
		return err
	}
	// This or a concurrent write may have created a parent, and not synced it yet.
	for err == nil && name != "." {
		name = path.Dir(name)
		err = syncDirectory(root, name)
	}
	return err
}

func syncDirectory(root *os.Root, name string) error {
	file, err := root.Open(name)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}

func (d directory) Get(_ context.Context, name string) (content []byte, err error) {
	err = d.runInRoot(func(root *os.Root) (err error) {
		content, err = root.ReadFile(name)
		return err
	})
	return content, err
}

func (d directory) Delete(_ context.Context, name string) error {
	return d.runInRoot(func(root *os.Root) error {
		if err := ignoreAbsence(root.Remove(name)); err != nil {
			return err
		}
		for name = path.Dir(name); path.Dir(name) != "." && root.Remove(name) == nil; {
			name = path.Dir(name)
		}
		return nil
	})
}

func (d directory) List(ctx context.Context, prefix string, visit func(name string) error) error {
	var entries []fs.DirEntry
	err := ignoreAbsence(d.runInRoot(func(root *os.Root) (err error) {
		entries, err = fs.ReadDir(root.FS(), path.Clean(prefix))
		return err
	}))
	for _, entry := range entries {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
		if entry.IsDir() {
			err = d.List(ctx, prefix+entry.Name()+"/", visit)
		} else {
			err = visit(prefix + entry.Name())
		}
	}
	return err
}
