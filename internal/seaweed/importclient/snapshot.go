package importclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// partLookupTimeout bounds the retries for a part, whose absence gets the same code as an outage.
const partLookupTimeout = 3 * time.Second

// Stamp is stored with an entry, for the importer to describe its source.
type Stamp = needlemap.Stamp

// State says whether an entry has a file.
type State uint8

const (
	// Live entries have a file.
	Live State = iota
	// Removed entries were deleted at the source. Session.Save makes them live again.
	Removed
	// Deleted entries were deleted through this cluster, which is final for their cookie.
	Deleted
)

// Entry is one key of a SeaweedFS volume.
type Entry struct {
	Key    uint64
	Cookie uint32
	State  State
	Stamp  Stamp
}

// tombstones are the deletes through this cluster that were known at some time.
type tombstones struct {
	// recorded has the deletes of ImportState, and of its first archiveCount archives.
	recorded     map[recordedDelete]bool
	archiveCount uint32
	// parts has the deleted keys of each part that is not dropped.
	parts map[uint32]bitmap.Bitmap
	// lastPart is the newest part. Later ones have no known tombstone.
	lastPart uint32
}

type recordedDelete struct {
	key    uint64
	cookie uint32
}

func newTombstones(response *protocol.LookupImportResponse) tombstones {
	t := tombstones{recorded: map[recordedDelete]bool{}, parts: map[uint32]bitmap.Bitmap{}}
	t.addRecorded(response.State)
	for _, part := range response.Parts {
		t.parts[part.Volume], t.lastPart = part.Deleted, part.Volume
	}
	return t
}

func (t *tombstones) addRecorded(lists ...*protocol.ImportState) {
	for _, list := range lists {
		for index, key := range list.GetDeletedKeys() {
			t.recorded[recordedDelete{key, list.DeletedCookies[index]}] = true
		}
		if list.GetIsArchive() {
			t.archiveCount++
		}
	}
}

// readRecordedDeletes returns state, and its archives from firstIndex on.
func (c *Cluster) readRecordedDeletes(ctx context.Context, state *protocol.ImportState, firstIndex uint32) ([]*protocol.ImportState, error) {
	lists := []*protocol.ImportState{state}
	for index := firstIndex; index < state.GetArchiveCount(); index++ {
		response, err := callMetadata(ctx, c, protocol.LookupImport, &protocol.LookupImportRequest{Source: state.Source, ArchiveIndex: &index})
		if err != nil {
			return nil, fmt.Errorf("read the recorded deletes of volume %d: %w", state.Source, err)
		}
		lists = append(lists, response.Archive)
	}
	return lists, nil
}

func (t *tombstones) hasFile(file uint64) bool {
	part, key := protocol.UnpackFile(file)
	deleted, found := t.parts[part]
	return file != 0 && part <= t.lastPart && (!found || deleted.Contains(key))
}

// isDeleteUnproven reports whether entry counts as deleted only because one of its parts is absent.
// A waiver or a restore also removes a part, whose files nobody has deleted.
func (t *tombstones) isDeleteUnproven(entry needlemap.Entry) bool {
	hasTombstone := func(file uint64) bool {
		part, key := protocol.UnpackFile(file)
		return t.parts[part].Contains(key)
	}
	return t.describe(entry).State == Deleted && !hasTombstone(entry.File) && !hasTombstone(entry.Superseded) && !t.recorded[recordedDelete{entry.Key, entry.Cookie}]
}

func (t *tombstones) describe(entry needlemap.Entry) Entry {
	described := Entry{Key: entry.Key, Cookie: entry.Cookie, Stamp: entry.Stamp}
	if t.hasFile(entry.File) || t.hasFile(entry.Superseded) || entry.File != 0 && t.recorded[recordedDelete{entry.Key, entry.Cookie}] {
		described.State = Deleted
	} else if entry.File == 0 {
		described.State = Removed
	}
	return described
}

// listSupersededRemovals returns the keys of the Removed entries that still have a superseded file.
func (t *tombstones) listSupersededRemovals(entries []needlemap.Entry) (keys []uint64) {
	for _, entry := range entries {
		if entry.Superseded != 0 && t.describe(entry).State == Removed {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

// Snapshot is the published map of a volume, with the deletes that preceded Load.
type Snapshot struct {
	IsSwitched bool
	Progress   []byte

	entries    []needlemap.Entry
	tombstones tombstones
	// lossErr is set if an entry has a file in a lost part. Such a file counts as deleted.
	lossErr error
}

// Load returns a snapshot, which is empty if nothing was committed. It needs no lease.
func (c *Cluster) Load(ctx context.Context, volume uint32) (*Snapshot, error) {
	for {
		response, err := c.lookUp(ctx, volume, true)
		if err == nil {
			err = importphase.Classify(volume, response).CheckResumed()
		}
		if err != nil {
			return nil, err
		}
		snapshot, readErr := c.readSnapshot(ctx, response)
		// The importer of a later map deletes this one, and the files that it replaced.
		later, err := c.lookUp(ctx, volume, false)
		if err != nil || later.State.GetMapVersion() == response.State.GetMapVersion() {
			return snapshot, cmp.Or(err, readErr)
		}
	}
}

func (c *Cluster) readSnapshot(ctx context.Context, response *protocol.LookupImportResponse) (*Snapshot, error) {
	state := response.State
	snapshot := &Snapshot{IsSwitched: state.GetIsSwitched(), tombstones: newTombstones(response)}
	lists, err := c.readRecordedDeletes(ctx, state, 0)
	if snapshot.tombstones.addRecorded(lists...); err != nil || state.GetMapFile() == 0 {
		return snapshot, err
	}
	encoded, err := c.readFile(ctx, protocol.NewPartSigners(response.Parts), state.MapFile)
	if err == nil {
		snapshot.entries, snapshot.Progress, err = needlemap.Decode(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("read the map of volume %d: %w", state.Source, err)
	}
	return snapshot, c.checkMissingParts(ctx, snapshot)
}

// checkMissingParts fails unless each part that the entries name and the volume lacks is dropped or lost.
func (c *Cluster) checkMissingParts(ctx context.Context, snapshot *Snapshot) error {
	isChecked := map[uint32]bool{0: true}
	for _, entry := range snapshot.entries {
		for _, file := range [...]uint64{entry.File, entry.Superseded, entry.ChunkList} {
			part, _ := protocol.UnpackFile(file)
			if _, isListed := snapshot.tombstones.parts[part]; isListed || isChecked[part] {
				continue
			}
			isChecked[part] = true
			if err := c.requireDropped(ctx, part); errors.Is(err, protocol.ErrPartLost) {
				snapshot.lossErr = err
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// hasUncommittedFile reports whether a file that an entry needs has lost its commit, as in a rebuild, or its whole part.
func (s *Snapshot) hasUncommittedFile(parts []*protocol.ImportPart) bool {
	return slices.ContainsFunc(s.entries, func(entry needlemap.Entry) bool {
		id, key := protocol.UnpackFile(entry.File)
		return s.tombstones.isDeleteUnproven(entry) || slices.ContainsFunc(parts, func(part *protocol.ImportPart) bool {
			return part.Volume == id && !bitmap.Bitmap(part.Committed).Contains(key) && !bitmap.Bitmap(part.Deleted).Contains(key)
		})
	})
}

func (c *Cluster) requireDropped(ctx context.Context, part uint32) error {
	ctx, cancel := context.WithTimeout(ctx, partLookupTimeout)
	defer cancel()
	response, err := callMetadata(ctx, c, protocol.Lookup, &protocol.LookupRequest{Volume: part})
	if err := protocol.CheckPartDropped(part, response, err); err != nil {
		return fmt.Errorf("%w: %w", ErrPartUnavailable, err)
	}
	return nil
}

func (c *Cluster) readFile(ctx context.Context, signers protocol.PartSigners, packed uint64) ([]byte, error) {
	id, err := signers.Sign(packed)
	if err != nil {
		part, _ := protocol.UnpackFile(packed)
		return nil, cmp.Or(c.requireDropped(ctx, part), err)
	}
	file, err := c.store.Get(ctx, id.String())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, file.Size)
	_, err = io.ReadFull(file, content)
	return content, err
}

// Entries yields the entries in key order.
func (s *Snapshot) Entries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, entry := range s.entries {
			if !yield(s.tombstones.describe(entry)) {
				return
			}
		}
	}
}

// Find returns the entry of key.
func (s *Snapshot) Find(key uint64) (Entry, bool) {
	entry, found := findEntry(s.entries, key)
	return s.tombstones.describe(entry), found
}

func findEntry(entries []needlemap.Entry, key uint64) (needlemap.Entry, bool) {
	index, found := slices.BinarySearchFunc(entries, key, func(entry needlemap.Entry, key uint64) int { return cmp.Compare(entry.Key, key) })
	if !found {
		return needlemap.Entry{Key: key}, false
	}
	return entries[index], true
}
