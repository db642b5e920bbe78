package catalog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

// file is a file that need not exist until it is written. It holds no descriptor between calls.
type file struct {
	system        vfs.FS
	path          string
	isNameDurable bool
}

func (f *file) read() ([]byte, error) {
	content, err := vfs.ReadFile(f.system, f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (f *file) writeAt(data []byte, offset int64, shouldSync bool) error {
	handle, err := f.system.OpenFile(f.path, os.O_CREATE)
	if err != nil {
		return err
	}
	if _, err = handle.WriteAt(data, offset); err == nil && shouldSync {
		err = handle.Sync()
	}
	if err == nil && shouldSync && !f.isNameDurable {
		err = f.system.SyncDir(filepath.Dir(f.path))
		f.isNameDurable = err == nil
	}
	return errors.Join(err, handle.Close())
}
