package importer

import (
	"context"
	"io"
	"iter"
	"maps"
	"path/filepath"
	"sync"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// session is the part of importclient.Session that a pass uses.
type session interface {
	IsSwitched() bool
	Progress() []byte
	SetProgress(progress []byte)
	Find(key uint64) (importclient.Entry, bool)
	IsDeleted(key uint64, cookie uint32) bool
	IsDeleteUnproven(key uint64) bool
	NeedsCopy(key uint64) bool
	CountMissingFiles() int
	MayHaveExpired(key uint64, cookie uint32, hasTTL bool) bool
	FindExpiry(key uint64) (expiresAtUnix int64)
	Entries() iter.Seq[importclient.Entry]
	SetExpectedBytes(byteCount uint64)
	Save(ctx context.Context, key uint64, cookie uint32, stamp importclient.Stamp, content *io.SectionReader,
		attributes importclient.Attributes, verify func(client.FileInfo) error, chunks ...fileid.Needle) (client.FileInfo, error)
	SetStamp(key uint64, stamp importclient.Stamp)
	Delete(key uint64, stamp importclient.Stamp)
	Commit(ctx context.Context, options importclient.CommitOptions) error
	Close() error
}

func (im *Importer) openClusterSession(ctx context.Context, j *job) (session, error) {
	// The name must not depend on the plan, so that a restarted importer takes its lease over at once.
	directory := j.sources[0].BasePath
	for _, source := range j.sources {
		directory = min(directory, source.BasePath)
	}
	name, err := collection.ParseName(j.result.Collection)
	if err != nil {
		im.Report(Warning{Volume: j.volumeID, Path: directory, Cause: "its files go to the default collection, because the " + err.Error()})
	}
	return im.cluster.Open(ctx, j.volumeID, importclient.Options{
		Owner: im.host + ":" + filepath.Dir(directory) + j.ownerSuffix, ExpectedBytes: uint64(j.size), Collection: name,
	})
}

// drySession keeps a map in memory, and saves no content.
type drySession struct {
	mutex    sync.Mutex
	entries  map[uint64]importclient.Entry
	progress []byte
}

func openDrySession(context.Context, *job) (session, error) {
	return &drySession{entries: map[uint64]importclient.Entry{}}, nil
}

func (*drySession) IsSwitched() bool              { return false }
func (s *drySession) Progress() []byte            { return s.progress }
func (s *drySession) SetProgress(progress []byte) { s.progress = progress }
func (*drySession) IsDeleted(uint64, uint32) bool { return false }
func (*drySession) IsDeleteUnproven(uint64) bool  { return false }
func (*drySession) CountMissingFiles() int        { return 0 }
func (*drySession) NeedsCopy(uint64) bool         { return false }
func (*drySession) SetExpectedBytes(uint64)       {}
func (*drySession) Close() error                  { return nil }

func (*drySession) MayHaveExpired(uint64, uint32, bool) bool { return false }
func (*drySession) FindExpiry(uint64) int64                  { return 0 }

func (s *drySession) Commit(_ context.Context, options importclient.CommitOptions) error {
	s.progress = options.Progress
	return nil
}

func (s *drySession) Find(key uint64) (importclient.Entry, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, found := s.entries[key]
	return entry, found
}

func (s *drySession) Entries() iter.Seq[importclient.Entry] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Values(maps.Clone(s.entries))
}

func (s *drySession) Save(_ context.Context, key uint64, cookie uint32, stamp importclient.Stamp, _ *io.SectionReader,
	attributes importclient.Attributes, _ func(client.FileInfo) error, _ ...fileid.Needle,
) (client.FileInfo, error) {
	s.put(importclient.Entry{Key: key, Cookie: cookie, Stamp: stamp})
	return client.FileInfo{Attributes: attributes.Attributes, ModifiedAt: attributes.Timestamp}, nil
}

func (s *drySession) SetStamp(key uint64, stamp importclient.Stamp) {
	entry, _ := s.Find(key)
	entry.Stamp = stamp
	s.put(entry)
}

func (s *drySession) Delete(key uint64, stamp importclient.Stamp) {
	s.put(importclient.Entry{Key: key, State: importclient.Removed, Stamp: stamp})
}

func (s *drySession) put(entry importclient.Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries[entry.Key] = entry
}
