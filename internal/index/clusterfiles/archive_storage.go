package clusterfiles

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/archive"
)

// maxRecheckCount is the number of known files of each volume that a listing examines again, unless one of them fails.
const maxRecheckCount = 128

// archiveStorage implements archive.Storage.
type archiveStorage struct {
	files *client.Client
	// lastListing bounds the calls of a listing. The files are immutable, but may become unavailable.
	lastListing atomic.Pointer[map[fileid.ID]listedFile]
}

type listedFile struct {
	archive.File
	// checkTime is zero unless the last examination has found the file available.
	checkTime time.Time
}

// NewArchiveStorage returns the storage of the index's archive.
func NewArchiveStorage(cluster *client.Client) archive.Storage {
	s := &archiveStorage{files: cluster.WithCollection(protocol.IndexCollection)}
	s.lastListing.Store(new(map[fileid.ID]listedFile))
	return s
}

func (s *archiveStorage) ListFiles(ctx context.Context) (files []archive.File, _ error) {
	var listed []*listedFile
	if _, err := visitCollection(ctx, s.files, protocol.IndexCollection, func(id fileid.ID) {
		file := (*s.lastListing.Load())[id]
		file.ID = id
		listed = append(listed, &file)
	}); err != nil {
		return nil, err
	}
	var failedVolumes volumeFailures
	due, deferred := splitDueFiles(listed)
	if err := s.examineFiles(ctx, due, &failedVolumes); err != nil {
		return nil, err
	}
	deferred = slices.DeleteFunc(deferred, func(file *listedFile) bool { return len(failedVolumes.byVolume[file.ID.Volume]) == 0 })
	if err := s.examineFiles(ctx, deferred, &failedVolumes); err != nil {
		return nil, err
	}
	listing := make(map[fileid.ID]listedFile, len(listed))
	for _, file := range listed {
		if !errors.Is(file.Err, client.ErrNotFound) { // Such a file was deleted after the listing.
			files, listing[file.ID] = append(files, file.File), *file
		}
	}
	s.lastListing.Store(&listing)
	return files, nil
}

// splitDueFiles returns as due the files that are not known to be available, and the least recently examined ones of each volume.
func splitDueFiles(files []*listedFile) (due, deferred []*listedFile) {
	recheckCounts := map[uint32]int{}
	byCheckTime := func(a, b *listedFile) int { return a.checkTime.Compare(b.checkTime) }
	for _, file := range slices.SortedStableFunc(slices.Values(files), byCheckTime) {
		switch {
		case file.checkTime.IsZero():
			due = append(due, file)
		case recheckCounts[file.ID.Volume] < maxRecheckCount:
			recheckCounts[file.ID.Volume]++
			due = append(due, file)
		default:
			deferred = append(deferred, file)
		}
	}
	return due, deferred
}

func (s *archiveStorage) examineFiles(ctx context.Context, files []*listedFile, failedVolumes *volumeFailures) error {
	var stats errgroup.Group
	stats.SetLimit(maxConcurrentStats)
	for _, file := range files {
		stats.Go(func() error {
			if described := s.describeFile(ctx, file.ID, failedVolumes); described.Err == nil {
				*file = listedFile{described, time.Now()}
			} else {
				file.Err, file.checkTime = described.Err, time.Time{}
			}
			return ctx.Err()
		})
	}
	return stats.Wait()
}

func (s *archiveStorage) describeFile(ctx context.Context, id fileid.ID, failedVolumes *volumeFailures) archive.File {
	if err := failedVolumes.checkVolume(id.Volume); err != nil {
		return archive.File{ID: id, Err: err}
	}
	ctx, cancel := context.WithTimeout(ctx, statTimeout)
	defer cancel()
	info, err := s.files.Stat(ctx, id.String())
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		failedVolumes.addFailure(id.Volume, err)
	}
	return archive.File{ID: id, Name: info.Name, Size: info.Size, ModifyTime: info.ModifiedAt, Err: err}
}

// volumeFailures keeps an unavailable volume from costing a listing one statTimeout for each of its files.
type volumeFailures struct {
	mutex    sync.Mutex
	byVolume map[uint32][]error
}

func (f *volumeFailures) addFailure(volume uint32, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byVolume == nil {
		f.byVolume = map[uint32][]error{}
	}
	f.byVolume[volume] = append(f.byVolume[volume], err)
}

func (f *volumeFailures) checkVolume(volume uint32) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if failures := f.byVolume[volume]; len(failures) >= maxConcurrentStats {
		return failures[0]
	}
	return nil
}

func (s *archiveStorage) SaveFile(ctx context.Context, name string, content []byte) error {
	_, err := s.files.Upload(ctx, bytes.NewReader(content), client.Attributes{Name: name})
	return err
}

func (s *archiveStorage) ReadFile(ctx context.Context, id fileid.ID) ([]byte, error) {
	file, err := s.files.Get(ctx, id.String())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, file.Size)
	_, err = io.ReadFull(file, content)
	return content, err
}

func (s *archiveStorage) DeleteFile(ctx context.Context, id fileid.ID) error {
	return s.files.Delete(ctx, id.String())
}
