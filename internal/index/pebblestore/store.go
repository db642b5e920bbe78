// Package pebblestore keeps the rows of the name index in Pebble, on a vfs.FS.
//
// Pebble's write-ahead log is off. After a crash or Close, the store has a prefix of its transactions,
// and the caller repeats the rest from its journal.
//
// A checkpoint is transferred as pages of rows in ascending key order, which do not depend on
// Pebble's file format. Sizes are uvarints, and the little-endian CRC-32C covers all rows:
//
//	page  | row | row | ... | checksum 4 |
//	row   | key size | key | value size | value |
package pebblestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/mosaic-lens/smalti/internal/base/descriptors"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// ErrCorrupt reports damaged or missing files.
var ErrCorrupt = errors.New("index store is corrupt")

var errClosed = errors.New("index store is closed")

// noWriteStall disables Pebble's write stalls, which no error or context ends. waitForCompactions replaces them.
const noWriteStall = 1 << 20

// maxOpenTables covers the tables of 4 billion names. Pebble's default is 1,000.
const maxOpenTables = 16 << 10

// Config describes a store.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// MemtableBytes defaults to 16 MiB, and CacheBytes to 256 MiB.
	MemtableBytes uint64
	CacheBytes    int64
}

// Store allows one Update at a time, and any number of concurrent views and checkpoints.
type Store struct {
	config  Config
	options *pebble.Options
	db      *pebble.DB
	// failure ends with the first error that leaves the store unusable.
	failure    context.Context
	setFailure context.CancelCauseFunc
	// uncheckedBytes were committed since the last check of waitForCompactions.
	uncheckedBytes uint64

	mutex    sync.Mutex
	isClosed bool
	readers  sync.WaitGroup
}

// Create durably creates an empty store.
func Create(config Config) (*Store, error) { return openStore(config, true) }

// Open opens an existing store.
func Open(config Config) (*Store, error) {
	store, err := openStore(config, false)
	// Pebble marks only some of its errors for invalid files as corruption.
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err != nil && !errors.Is(err, vfs.ErrLocked) && (!isSystemError || errno == syscall.ENOENT) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return store, err
}

func openStore(config Config, isNew bool) (_ *Store, err error) {
	s := &Store{config: config}
	s.failure, s.setFailure = context.WithCancelCause(context.Background())
	s.options = &pebble.Options{
		FS:                          &fileSystem{config.FS, s}, // Pebble compares file systems.
		Logger:                      logger{s},
		ErrorIfExists:               isNew,
		ErrorIfNotExists:            !isNew,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MemTableSize:                cmp.Or(config.MemtableBytes, 16<<20),
		CacheSize:                   cmp.Or(config.CacheBytes, 256<<20),
		MaxOpenFiles:                min(maxOpenTables, descriptors.GetBudget().CacheCount),
		MemTableStopWritesThreshold: noWriteStall,
		L0StopWritesThreshold:       noWriteStall,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, 4 },
		EventListener: &pebble.EventListener{
			BackgroundError: s.reportError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.setFailure(fmt.Errorf("%w: %w", ErrCorrupt, info.Details)) },
		},
	}
	s.options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // The other levels inherit it.
	s.options.EnsureDefaults()
	if !isNew {
		err = s.prepareFiles()
	}
	if err == nil {
		s.db, err = pebble.Open(config.Directory, s.options)
	}
	if err != nil {
		return nil, fmt.Errorf("open index store in %s: %w", config.Directory, cmp.Or(s.Err(), err))
	}
	return s, nil
}

// prepareFiles makes durable the last flush of a process that crashed, since ReadFlushed will report it. It also
// removes the empty write-ahead logs. Pebble's Open would flush them, and repeats a failing flush forever.
func (s *Store) prepareFiles() error {
	names, err := s.config.FS.ReadDir(s.config.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if filepath.Ext(name) == ".log" {
			if err := s.config.FS.Remove(filepath.Join(s.config.Directory, name)); err != nil {
				return err
			}
		}
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		manifest, err := s.config.FS.OpenFile(filepath.Join(s.config.Directory, name), 0)
		if err != nil {
			return err
		}
		if err := errors.Join(manifest.Sync(), manifest.Close()); err != nil {
			return err
		}
	}
	return s.config.FS.SyncDir(s.config.Directory)
}

func (s *Store) reportError(err error) {
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if !errors.Is(err, pebble.ErrCancelledCompaction) {
		s.setFailure(err)
	}
}

// Failed is closed once the store has found corruption, or a flush or compaction has failed. The caller must then close it.
func (s *Store) Failed() <-chan struct{} { return s.failure.Done() }

// Err returns the cause of Failed, or nil.
func (s *Store) Err() error { return context.Cause(s.failure) }

// MeasureDiskBytes returns the size of the store's files.
func (s *Store) MeasureDiskBytes() int64 { return int64(s.db.Metrics().DiskSpaceUsage()) }

// Flush makes the committed transactions durable.
func (s *Store) Flush() error {
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-s.Failed():
	}
	return s.Err()
}

// addReader delays Close until s.readers.Done.
func (s *Store) addReader() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return errClosed
	}
	s.readers.Add(1)
	return nil
}

// Close waits until all views and checkpoints are closed, and discards the unflushed transactions.
func (s *Store) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.readers.Wait()
	return s.db.Close()
}

type logger struct{ store *Store }

func (l logger) Infof(format string, arguments ...any) {
	l.store.config.Logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l logger) Errorf(format string, arguments ...any) {
	l.store.config.Logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf fails the store instead of the process. No file changes afterwards, and every view fails.
func (l logger) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if err, isError := argument.(error); isError {
			l.store.reportError(err)
		}
	}
	l.store.setFailure(fmt.Errorf(format, arguments...))
}
