package target

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// Directory is the Target with one file for each object. Its file system must support hard links.
type Directory string

func (d Directory) getPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// Put implements Target.
func (d Directory) Put(_ context.Context, name string, content []byte) error {
	return d.writeFile(name, content, os.Rename)
}

// Create implements Target.
func (d Directory) Create(_ context.Context, name string, content []byte) error {
	return d.writeFile(name, content, os.Link)
}

func (d Directory) writeFile(name string, content []byte, publish func(oldPath, newPath string) error) (err error) {
	defer func() {
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = fmt.Errorf("%w: %w", ErrFull, err)
		}
	}()
	finalPath := d.getPath(name)
	if err := (vfs.OS{}).MkdirAll(filepath.Dir(finalPath)); err != nil {
		return err
	}
	file, err := os.OpenFile(finalPath+"."+rand.Text()+TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), finalPath); err != nil {
		return err
	}
	// A concurrent write may have created a parent, and not synced it yet.
	for err == nil && name != "." {
		name = path.Dir(name)
		err = (vfs.OS{}).SyncDir(d.getPath(name))
	}
	return err
}

// Get implements Target.
func (d Directory) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(d.getPath(name))
}

// Delete implements Target. It also removes the directories that it empties, except those at the top.
func (d Directory) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for name = path.Dir(name); path.Dir(name) != "." && os.Remove(d.getPath(name)) == nil; {
		name = path.Dir(name)
	}
	return nil
}

// List implements Target.
func (d Directory) List(ctx context.Context, directory string, visit func(name string) error) error {
	entries, err := os.ReadDir(d.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
		if entry.IsDir() {
			err = d.List(ctx, directory+entry.Name()+"/", visit)
		} else {
			err = visit(directory + entry.Name())
		}
	}
	return err
}
