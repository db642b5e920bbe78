package catalog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

// file is a file that need not exist until it is written. It holds no descriptor between calls.
type file struct {
	system        *diskguard.Guard
	path          string
	isNameDurable bool
	// hasBadSector is set if read has returned zeros for unreadable pages.
	hasBadSector bool
}

func (f *file) read() ([]byte, error) {
	content, err := f.system.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if f.hasBadSector = errors.Is(err, diskguard.ErrBadSector); f.hasBadSector {
		return content, nil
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
