package indexnode

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
)

// formatVersion covers the directory's layout, the journal and the store's files.
const formatVersion = 1

// errUnusableState reports a state that only a peer's checkpoint can replace.
var errUnusableState = errors.New("index state is unusable")

func needsCheckpoint(err error) bool {
	return errors.Is(err, errUnusableState) || errors.Is(err, pebblestore.ErrCorrupt) ||
		errors.Is(err, journal.ErrCorrupt) || errors.Is(err, journal.ErrTrimmed)
}

// isReadFault reports whether an error for which needsCheckpoint holds comes from the device, and so may be transient.
func isReadFault(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && vfs.ClassifyError(errno) == vfs.ClassFault
}

// state is an open generation.
type state struct {
	store   *pebblestore.Store
	journal *journal.Journal
}

func (s state) close() error { return errors.Join(s.store.Close(), s.journal.Close()) }

func (c Config) newStoreConfig(statePath string) pebblestore.Config {
	return pebblestore.Config{
		FS: c.FS, Directory: filepath.Join(statePath, "store"), Logger: c.Logger,
		MemtableBytes: c.Limits.MemtableBytes, CacheBytes: c.Limits.CacheBytes,
	}
}

// createState writes a generation whose rows are those that fill adds.
func (c Config) createState(generation int, fill func(*pebblestore.Store) error) error {
	return c.changeState(generation, func(path string) error {
		store, err := pebblestore.Create(c.newStoreConfig(path))
		if err != nil {
			return err
		}
		fillErr := fill(store)
		flushed, err := pebblestore.ReadFlushed(store, names.ReadState)
		if err := cmp.Or(fillErr, err, store.Close()); err != nil {
			return err
		}
		if err := journal.Create(c.FS, filepath.Join(path, "journal"), flushed.Sequence+1); err != nil {
			return err
		}
		identity := []byte(c.formatIdentity())
		return vfs.WriteFileAtomic(c.FS, filepath.Join(path, "identity"), binary.BigEndian.AppendUint32(identity, crc32.ChecksumIEEE(identity)))
	})
}

func (c Config) openState(generation int) (opened state, err error) {
	path := c.formatStatePath(generation)
	identity, err := vfs.ReadFile(c.FS, filepath.Join(path, "identity"))
	if isReadFault(err) {
		return state{}, fmt.Errorf("%w: %w", errUnusableState, err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return state{}, err
	}
	if err := c.checkIdentity(identity); err != nil {
		return state{}, fmt.Errorf("open %s: %w", path, err)
	}
	if opened.store, err = pebblestore.Open(c.newStoreConfig(path)); err != nil {
		return state{}, err
	}
	if opened.journal, err = journal.Open(c.FS, filepath.Join(path, "journal"), c.Limits.SegmentBytes); err != nil {
		return state{}, errors.Join(err, opened.store.Close())
	}
	return opened, nil
}

func (c Config) formatIdentity() string {
	return fmt.Sprintf("format %d of cluster %s", formatVersion, c.formatIndexID())
}

func (c Config) checkIdentity(encoded []byte) error {
	end := len(encoded) - crc32.Size
	if end <= 0 || binary.BigEndian.Uint32(encoded[end:]) != crc32.ChecksumIEEE(encoded[:end]) {
		return fmt.Errorf("%w: its identity file is missing or damaged", errUnusableState)
	}
	if identity := string(encoded[:end]); identity != c.formatIdentity() {
		return fmt.Errorf("index state has %q, expected %q", identity, c.formatIdentity())
	}
	return nil
}
