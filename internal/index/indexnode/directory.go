package indexnode

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	logDirectoryName = "log"
	statePrefix      = "state-"
	incompleteSuffix = ".incomplete"
)

func (c Config) lockDirectory() (io.Closer, error) {
	if err := c.FS.MkdirAll(c.Directory); err != nil {
		return nil, err
	}
	return c.FS.Lock(filepath.Join(c.Directory, "lock"))
}

func (c Config) formatStatePath(generation int) string {
	return filepath.Join(c.Directory, statePrefix+strconv.Itoa(generation))
}

// selectGeneration returns the highest generation with a complete state, or 0. It removes the
// incomplete generations, and those below minGeneration.
func (c Config) selectGeneration(minGeneration int) (selected int, err error) {
	// A process that crashed may have left the completion of a state unsynced.
	if err := c.FS.SyncDir(c.Directory); err != nil {
		return 0, err
	}
	entries, err := c.FS.ReadDir(c.Directory)
	if err != nil {
		return 0, err
	}
	var generations []int
	for _, entry := range entries {
		name := strings.TrimSuffix(entry, incompleteSuffix)
		generation, err := strconv.Atoi(strings.TrimPrefix(name, statePrefix))
		if err != nil || name != filepath.Base(c.formatStatePath(generation)) || slices.Contains(generations, generation) {
			continue
		}
		generations = append(generations, generation)
		if generation >= minGeneration && !slices.Contains(entries, name+incompleteSuffix) {
			selected = max(selected, generation)
		} else if err := c.changeState(generation, c.removeTree); err != nil {
			return 0, err
		}
	}
	return selected, nil
}

// changeState marks a generation as incomplete until change has succeeded.
func (c Config) changeState(generation int, change func(path string) error) error {
	path := c.formatStatePath(generation)
	if err := vfs.WriteFileAtomic(c.FS, path+incompleteSuffix, nil); err != nil {
		return err
	}
	if err := change(path); err != nil {
		return err
	}
	if err := c.FS.SyncDir(c.Directory); err != nil {
		return err
	}
	return errors.Join(c.FS.Remove(path+incompleteSuffix), c.FS.SyncDir(c.Directory))
}

func (c Config) removeTree(path string) error {
	if err := c.FS.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	entries, err := c.FS.ReadDir(path)
	for _, entry := range entries {
		err = errors.Join(err, c.removeTree(filepath.Join(path, entry)))
	}
	return errors.Join(err, c.FS.Remove(path))
}
