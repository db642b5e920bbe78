package importclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// Options describe a session.
type Options struct {
	// Owner names the importer. It takes a lease of the same owner over at once.
	Owner string
	// ExpectedBytes is the size of the files to save, for which space is reserved.
	ExpectedBytes uint64
	// Collection gets the files, unless the volume has a collection already or is cut over.
	Collection string
}

// Attributes are stored with a file.
type Attributes struct {
	client.Attributes
	// ExpiresAtUnix is 0 for a file that does not expire. Each distinct value takes a range of keys.
	ExpiresAtUnix int64
}

// ErrExpiringOverwrite refuses a version that would be deleted with the one that it supersedes.
var ErrExpiringOverwrite = errors.New("the file has a TTL, and was overwritten at SeaweedFS after the cutover")

// Session changes the map of one volume. Its changes take effect at a commit. It is safe for
// concurrent use, except for calls on the same key.
type Session struct {
	lease  *lease
	writer partWriter
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// commitMutex is taken before mutex, and guards the fields up to that.
	commitMutex sync.Mutex
	mapFile     uint64
	mapVersion  uint64
	// pending is a map that may or may not have been published.
	pending *publication

	mutex sync.Mutex
	// entries is in key order, and is replaced but never modified. changes override it.
	entries    []needlemap.Entry
	changes    map[uint64]needlemap.Entry
	tombstones tombstones
	// lostParts are those with ImportPart.IsLost when the session was opened. tombstones has all their deletes.
	lostParts []uint32
	// missingFiles has the files that the map named, and that the cluster lacked outside of lostParts, when the session was opened.
	missingFiles map[uint64]bool
	progress     []byte
	// isSwitched is set from the start of the commit that switches the volume.
	isSwitched bool
	isDirty    bool
	// unpublishedBytes and unpublishedCount describe the files that a kill would lose.
	unpublishedBytes int64
	unpublishedCount int
	// garbage has the files that the next map will not refer to.
	garbage []uint64
}

// Open takes the lease of a volume, and deletes the files that earlier sessions saved and did not commit.
// It fails with ErrBusy while another owner renews the lease, and then for LeaseTimeout. The caller closes the session.
func (c *Cluster) Open(ctx context.Context, volume uint32, options Options) (*Session, error) {
	acquired, err := c.acquireLease(ctx, volume, options)
	if err != nil {
		return nil, err
	}
	s := &Session{lease: acquired, writer: partWriter{lease: acquired, grants: map[int64]*grant{}, expiryMarks: map[uint32]collection.Marks{}}, changes: map[uint64]needlemap.Entry{}}
	s.SetExpectedBytes(options.ExpectedBytes)
	background, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s.cancel = cancel
	s.tasks.Go(func() { acquired.renew(background) })
	if err := s.load(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.tasks.Go(func() { s.runCheckpoints(background) })
	return s, nil
}

func (s *Session) load(ctx context.Context) error {
	response, err := s.lease.cluster.lookUp(ctx, s.lease.volume, true)
	if err != nil {
		return err
	}
	s.writer.openedState = response.State.CloneWithoutDeletes()
	// Keys that were granted while the lease was still held are no successor's.
	if _, err := s.lease.change(ctx, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RENEW}); err != nil {
		return err
	}
	snapshot, err := s.lease.cluster.readSnapshot(ctx, response)
	if err == nil {
		err = snapshot.lossErr
	}
	if !response.State.IsSwitched && (errors.Is(err, protocol.ErrPartLost) || err == nil && snapshot.hasUncommittedFile(response.Parts)) {
		s.discardMap(response)
		return nil
	} else if err != nil {
		return err
	}
	s.entries, s.tombstones, s.progress, s.isSwitched = snapshot.entries, snapshot.tombstones, snapshot.Progress, snapshot.IsSwitched
	s.mapFile, s.mapVersion, s.writer.part = response.State.MapFile, response.State.MapVersion, s.tombstones.lastPart
	s.isDirty = len(s.tombstones.listSupersededRemovals(s.entries)) > 0
	s.loadExpiries(response.Parts)
	s.missingFiles = findMissingFiles(s.entries, response.Parts)
	for _, part := range response.Parts {
		if part.IsLost {
			s.lostParts = append(s.lostParts, part.Volume)
		}
	}
	garbage := s.listUnreferencedFiles(response.Parts)
	if len(garbage) > 0 && s.mapFile != 0 {
		// The last session may have ended before its map reached the catalogs.
		if _, err := s.publish(ctx, &publication{file: s.mapFile}, s.mapVersion); err != nil {
			return err
		}
	}
	return s.deleteFiles(ctx, garbage)
}

// discardMap starts the import of a volume again. Before the switch, its parts have no tombstone that is not recorded too.
func (s *Session) discardMap(response *protocol.LookupImportResponse) {
	s.tombstones = newTombstones(response)
	s.mapVersion, s.writer.part, s.isDirty = response.State.MapVersion, s.tombstones.lastPart, true
	s.garbage = s.listUnreferencedFiles(response.Parts)
}

func (s *Session) listUnreferencedFiles(parts []*protocol.ImportPart) (files []uint64) {
	referenced := map[uint32]*bitmap.Bitmap{}
	for _, part := range parts {
		referenced[part.Volume] = new(bitmap.Bitmap)
	}
	add := func(file uint64) {
		if part, key := protocol.UnpackFile(file); referenced[part] != nil {
			referenced[part].Add(key)
		}
	}
	add(s.mapFile)
	for _, entry := range s.entries {
		if s.tombstones.describe(entry).State != Deleted || s.tombstones.isDeleteUnproven(entry) {
			add(entry.File)
			add(entry.Superseded)
			add(entry.ChunkList)
		}
	}
	for _, part := range parts {
		// An upload that was interrupted may have left copies without a commit.
		used := bitmap.Bitmap(part.Committed)
		for key := range countGrantedKeys(part) {
			used.Add(key)
		}
		for key := range used.Subtract(part.Deleted).Subtract(*referenced[part.Volume]).Keys() {
			files = append(files, protocol.PackFile(part.Volume, key))
		}
	}
	return files
}

// countGrantedKeys returns 0 for a part of a rebuild or a restore, which set NextKey to one of the two highest values without a grant.
func countGrantedKeys(part *protocol.ImportPart) uint32 {
	if part.NextKey >= fileid.KeyLimit-1 {
		return 0
	}
	return part.NextKey
}

// Close releases the lease. It does not commit.
func (s *Session) Close() error {
	s.cancel()
	s.tasks.Wait()
	return s.lease.release()
}

// SetExpectedBytes replaces Options.ExpectedBytes, for a part that is added later.
func (s *Session) SetExpectedBytes(byteCount uint64) { s.writer.remainingBytes.Store(int64(byteCount)) }

// IsSwitched reports whether this cluster serves the volume.
func (s *Session) IsSwitched() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isSwitched
}

// Progress returns the last CommitOptions.Progress of any session.
func (s *Session) Progress() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}

// SetProgress sets the progress of the next commit, which may be a checkpoint.
func (s *Session) SetProgress(progress []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setProgressLocked(progress)
}

func (s *Session) setProgressLocked(progress []byte) {
	if progress != nil && !bytes.Equal(progress, s.progress) {
		s.progress, s.isDirty = slices.Clone(progress), true
	}
}

// Find returns the entry of key. It may miss a delete through this cluster, which holds regardless.
func (s *Session) Find(key uint64) (Entry, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, found := s.findLocked(key)
	return s.tombstones.describe(entry), found
}

func (s *Session) findLocked(key uint64) (needlemap.Entry, bool) {
	if entry, found := s.changes[key]; found {
		return entry, true
	}
	return findEntry(s.entries, key)
}

// Entries yields the entries as of the call, in key order.
func (s *Session) Entries() iter.Seq[Entry] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := &Snapshot{entries: s.mergeChangesLocked(), tombstones: s.tombstones}
	snapshot.tombstones.recorded = maps.Clone(s.tombstones.recorded)
	return snapshot.Entries()
}

// mergeChangesLocked returns all entries.
func (s *Session) mergeChangesLocked() []needlemap.Entry {
	if len(s.changes) == 0 {
		return s.entries
	}
	merged, earlier := make([]needlemap.Entry, 0, len(s.entries)+len(s.changes)), s.entries
	for _, key := range slices.Sorted(maps.Keys(s.changes)) {
		for ; len(earlier) > 0 && earlier[0].Key <= key; earlier = earlier[1:] {
			if earlier[0].Key < key {
				merged = append(merged, earlier[0])
			}
		}
		merged = append(merged, s.changes[key])
	}
	s.entries, s.changes = append(merged, earlier...), map[uint64]needlemap.Entry{}
	return s.entries
}

// Save adds or overwrites a file, and returns once its content is saved. It fails with ErrDeleted
// if the id is known to be deleted through this cluster. If verify, which may be nil, refuses the saved content, the entry stays as it was.
// chunks are the files from which content was joined, which a delete of the id deletes too.
func (s *Session) Save(
	ctx context.Context, key uint64, cookie uint32, stamp Stamp, content *io.SectionReader, attributes Attributes,
	verify func(client.FileInfo) error, chunks ...fileid.Needle,
) (client.FileInfo, error) {
	if s.IsDeleted(key, cookie) {
		return client.FileInfo{}, ErrDeleted
	}
	if s.supersedesExpiringFile(key, cookie) {
		return client.FileInfo{}, ErrExpiringOverwrite
	}
	file, info, err := s.writer.upload(ctx, content, attributes, s.addGarbage)
	if err != nil {
		return info, err
	}
	info.ID = fileid.Needle{Volume: s.lease.volume, Key: key, Cookie: cookie}.String()
	entry := needlemap.Entry{Key: key, Cookie: cookie, File: file, Stamp: stamp}
	if verify != nil {
		err = verify(info)
	}
	if list := needlemap.EncodeChunkList(chunks); err == nil && len(list) > 0 {
		entry.ChunkList, _, err = s.writer.upload(ctx, io.NewSectionReader(bytes.NewReader(list), 0, int64(len(list))), Attributes{}, s.addGarbage)
	}
	if err != nil {
		s.addGarbage(file)
		return info, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous, _ := s.findLocked(key); s.isSwitched && previous.Cookie == cookie {
		entry.Superseded = cmp.Or(s.omitLostFile(previous.Superseded), s.omitLostFile(previous.File))
	}
	s.putLocked(entry)
	s.unpublishedBytes += content.Size()
	s.unpublishedCount++
	return info, nil
}

// omitLostFile returns 0 instead of a file in a lost part, whose drop will count as its delete.
func (s *Session) omitLostFile(file uint64) uint64 {
	if part, _ := protocol.UnpackFile(file); slices.Contains(s.lostParts, part) {
		return 0
	}
	return file
}

// NeedsCopy reports whether key is live, and gets 503 until it is saved again, because a lost part has one of its files.
func (s *Session) NeedsCopy(key uint64) bool {
	if len(s.lostParts) == 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, _ := s.findLocked(key)
	hasLostFile := s.omitLostFile(entry.File) != entry.File || s.omitLostFile(entry.Superseded) != entry.Superseded
	return hasLostFile && s.tombstones.describe(entry).State == Live
}

// IsDeleted reports whether an id is known to be deleted through this cluster.
func (s *Session) IsDeleted(key uint64, cookie uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, _ := s.findLocked(key)
	return s.tombstones.recorded[recordedDelete{key, cookie}] || entry.Cookie == cookie && s.tombstones.describe(entry).State == Deleted
}

// IsDeleteUnproven reports whether the file of key gets 404, and may be lost instead of deleted. Another delete of its id ends that.
func (s *Session) IsDeleteUnproven(key uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, _ := s.findLocked(key)
	return s.tombstones.isDeleteUnproven(entry)
}

// SetStamp changes the stamp of an existing entry.
func (s *Session) SetStamp(key uint64, stamp Stamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry, found := s.findLocked(key); found {
		entry.Stamp = stamp
		s.putLocked(entry)
	}
}

// Delete records that the source has deleted a key, which need not have an entry.
func (s *Session) Delete(key uint64, stamp Stamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, _ := s.findLocked(key)
	if entry.Stamp = stamp; s.tombstones.describe(entry).State != Deleted {
		if s.isSwitched { // Until releaseSupersededFiles, a delete through the cluster may reach only that file.
			entry.Superseded = cmp.Or(entry.Superseded, entry.File)
		}
		entry.File, entry.ChunkList = 0, 0
	}
	s.putLocked(entry)
}

// putLocked replaces an entry, and makes garbage of the files that only the previous one had.
func (s *Session) putLocked(entry needlemap.Entry) {
	previous, found := s.findLocked(entry.Key)
	if found && previous == entry {
		return
	}
	for _, file := range previous.ListFiles() {
		if !slices.Contains(entry.ListFiles(), file) {
			s.garbage = append(s.garbage, file)
		}
	}
	s.changes[entry.Key], s.isDirty = entry, true
}

func (s *Session) addGarbage(file uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.garbage = append(s.garbage, file)
}
