package indexcopy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// addedObjectsPerTransaction bounds the memory of AddAbsentObjects.
const addedObjectsPerTransaction = 256

// savedArchive is the archive.Storage of a backup. The MAC of a file's id is its index in files.
type savedArchive struct {
	archive.Storage // nil: a reader only lists and reads.
	repository      *repository.Repository
	files           []*repository.IndexFile
}

func (a savedArchive) ListFiles(context.Context) (files []archive.File, _ error) {
	for index, file := range a.files {
		files = append(files, archive.File{ID: fileid.ID{MAC: uint64(index)}, Name: file.Name, Size: int64(file.Object.GetLength())})
	}
	return files, nil
}

func (a savedArchive) ReadFile(ctx context.Context, id fileid.ID) ([]byte, error) {
	return a.repository.ReadObject(ctx, a.files[id.MAC].Object)
}

// Snapshot is a state of the index from a backup, in a temporary directory.
type Snapshot struct {
	// OmitsBucketConfigs makes a load create the buckets without a configuration.
	OmitsBucketConfigs bool

	store     *pebblestore.Store
	directory string
}

// OpenSnapshot rebuilds point below os.TempDir. It returns nil if point is nil. The caller closes the result, which may be nil.
func OpenSnapshot(ctx context.Context, source *repository.Repository, saved *repository.IndexBackup, point *repository.IndexPoint) (*Snapshot, error) {
	if point == nil {
		return nil, nil
	}
	files := savedArchive{repository: source, files: listPointFiles(saved, point)}
	reader, err := archive.NewReader(ctx, files, archive.Point{HistoryID: point.HistoryId, Sequence: point.Sequence})
	if err != nil {
		return nil, err
	}
	s := new(Snapshot)
	if s.directory, err = os.MkdirTemp("", "smalti-index-"); err != nil {
		return nil, err
	}
	if s.store, err = pebblestore.Create(pebblestore.Config{FS: vfs.OS{}, Directory: s.directory, Logger: slog.New(slog.DiscardHandler)}); err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.directory))
	}
	if err := indexnode.LoadArchive(ctx, reader, s.store); err != nil {
		s.Close()
		return nil, fmt.Errorf("rebuild the name index in %s: %w", s.directory, err)
	}
	return s, nil
}

// Close removes the temporary directory.
func (s *Snapshot) Close() {
	if s != nil {
		_ = s.store.Close() // Its files are discarded.
		_ = os.RemoveAll(s.directory)
	}
}

func (s *Snapshot) read(read func(names.Reader) error) error {
	_, err := pebblestore.Read(s.store, func(reader names.Reader) (any, error) { return nil, read(reader) })
	return err
}

// VisitObjects is names.VisitObjects. The receiver may be nil.
func (s *Snapshot) VisitObjects(isSelected func(bucketName string) bool, prefix string, visit func(*names.StoredObject) error) error {
	if s == nil {
		return nil
	}
	return s.read(func(reader names.Reader) error { return names.VisitObjects(reader, isSelected, prefix, visit) })
}

// VisitFiles calls visit with each file of each object. The receiver may be nil.
func (s *Snapshot) VisitFiles(ctx context.Context, visit func(*names.StoredObject, fileid.ID)) error {
	return s.VisitObjects(func(string) bool { return true }, "", func(object *names.StoredObject) error {
		for _, encoded := range object.ListFileIDs() {
			id, err := schema.DecodeFileID(encoded)
			if err != nil {
				return err
			}
			visit(object, id)
		}
		return ctx.Err()
	})
}

// AddAbsentObjects is names.AddAbsentObjects for the objects of other for which isSelected holds.
func (s *Snapshot) AddAbsentObjects(ctx context.Context, other *Snapshot, isSelected func(*names.StoredObject) bool) error {
	return other.read(func(reader names.Reader) error {
		state, err := names.ReadState(reader)
		if err != nil {
			return err
		}
		var pending []*names.StoredObject
		writePending := func() error {
			defer func() { pending = nil }()
			return s.store.Update(ctx, nil, func(store names.Store) error { return names.AddAbsentObjects(store, pending, state.LastId) })
		}
		err = names.VisitObjects(reader, func(string) bool { return true }, "", func(object *names.StoredObject) error {
			if isSelected(object) {
				pending = append(pending, object)
			}
			if len(pending) < addedObjectsPerTransaction {
				return ctx.Err()
			}
			return writePending()
		})
		if err != nil {
			return err
		}
		return writePending()
	})
}
