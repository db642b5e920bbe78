package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// The journal file holds frames, each at a multiple of the page size.
// Integers are little-endian.
//
//	frame                                    entry
//	0  salted hash of its offset (4)          0  volume (4)
//	4  CRC-32C from byte 8 to its end (4)     4  replica (4)
//	8  length, without padding (4)            8  location in the log (8)
//	12 entries                               16  length of the records (4)
//	                                         20  records
//
// No range of a log is written twice, so frames need no order: recovery
// repeats every entry of every intact frame, including those of earlier laps.
const (
	journalFileName        = "journal"
	journalSize            = 8 << 20
	frameHeaderSize        = 12
	journalEntryHeaderSize = 20
)

// journalEntry is a write to a log.
type journalEntry struct {
	location location
	records  []byte
}

// ring is the open journal file. It belongs to journal.run.
type ring struct {
	disk   *Disk
	layout *ringLayout
	file   ringFile
	// frame is being filled, and will be written at offset. It is nil while it has no entry, so an idle journal keeps no memory.
	frame       []byte
	frameBuffer *[]byte
	offset      int64
	half        int64
	// replicas have entries in the current half.
	replicas map[*ReplicaStore]struct{}

	// otherReplicas have entries in the other half, which is in use until their logs are synced.
	otherReplicas    map[*ReplicaStore]struct{}
	isOtherHalfInUse atomic.Bool
	reclaiming       sync.WaitGroup
}

func createRing(d *Disk, layout *ringLayout) (r *ring, err error) {
	if d.GetSpace().FreeBytes < minJournalFreeBytes {
		return nil, ErrNoSpace
	}
	// Disks that share a device and have equal load reclaim at different times, because of the random offset.
	r = &ring{disk: d, layout: layout, replicas: map[*ReplicaStore]struct{}{}, offset: alignDown(rand.Int64N(layout.size / 2))}
	if layout == externalLayout {
		r.file, err = createExternalRingFile(d)
	} else {
		r.file, err = createLocalRingFile(d)
	}
	return r, err
}

// remove syncs the logs that have entries, and then removes the file. If the
// file reappears after a crash, recovery only repeats writes that are durable.
func (r *ring) remove() error {
	r.reclaiming.Wait()
	if err := errors.Join(syncLogs(r.otherReplicas), syncLogs(r.replicas)); err != nil {
		r.file.close()
		return err
	}
	return r.file.remove()
}

// makeRoom reports whether the frame can take an entry of the given length.
func (r *ring) makeRoom(length int) bool {
	frameLength := int64(max(len(r.frame), frameHeaderSize) + length)
	if frameLength > int64(r.layout.maxFrameLength) || !r.file.isWritable() {
		return false
	}
	if r.offset+frameLength <= (r.half+1)*r.layout.size/2 {
		return true
	}
	if len(r.frame) > frameHeaderSize || r.isOtherHalfInUse.Load() {
		return false
	}
	r.half ^= 1
	r.offset = r.half * r.layout.size / 2
	r.otherReplicas, r.replicas = r.replicas, map[*ReplicaStore]struct{}{}
	r.isOtherHalfInUse.Store(true)
	r.reclaiming.Go(func() { r.isOtherHalfInUse.Store(syncLogs(r.otherReplicas) != nil) })
	return true
}

// addEntry copies the records of a written batch to the frame.
func (r *ring) addEntry(b *batch) {
	if r.frame == nil {
		r.frameBuffer = r.layout.getFrameBuffer()
		r.frame = (*r.frameBuffer)[:frameHeaderSize]
	}
	r.frame = binary.LittleEndian.AppendUint32(r.frame, b.replica.id.Volume)
	r.frame = binary.LittleEndian.AppendUint32(r.frame, b.replica.id.Replica)
	r.frame = binary.LittleEndian.AppendUint64(r.frame, uint64(b.start))
	r.frame = binary.LittleEndian.AppendUint32(r.frame, uint32(b.length))
	for _, part := range b.buffers {
		r.frame = append(r.frame, part...)
	}
	r.replicas[b.replica] = struct{}{}
}

func (d *Disk) getFrameMarker(offset int64) uint32 {
	return salt(salt(^d.identity.Salt).hash(uint64(offset))).marker()
}

// commitFrame makes the frame durable, and starts the next one.
func (r *ring) commitFrame() error {
	if r.frame == nil {
		return nil
	}
	binary.LittleEndian.PutUint32(r.frame, r.disk.getFrameMarker(r.offset))
	binary.LittleEndian.PutUint32(r.frame[8:], uint32(len(r.frame)))
	binary.LittleEndian.PutUint32(r.frame[4:], crc32.Checksum(r.frame[8:], castagnoli))
	padded := r.frame[:alignUp(int64(len(r.frame)))]
	clear(padded[len(r.frame):])
	buffer := r.frameBuffer
	err := r.file.writeFrame(r.offset, padded, func() { r.layout.frames.Put(buffer) })
	r.disk.options.Metrics.journaledBytes.Add(float64(len(padded)))
	r.frame, r.frameBuffer, r.offset = nil, nil, r.offset+int64(len(padded))
	return err
}

// readEntries returns the entries of the journal file by replica, or nil if there is no such file.
// With an ErrUnreadable, it returns the entries of the readable frames.
func (j *journal) readEntries() (map[ReplicaID][]journalEntry, error) {
	path := filepath.Join(j.disk.options.Directory, journalFileName)
	content, err := j.disk.Guard().ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		content, err = j.disk.followJournalLink(path, content)
	}
	return j.disk.parseJournal(content), err
}

func (d *Disk) parseJournal(content []byte) map[ReplicaID][]journalEntry {
	entries := map[ReplicaID][]journalEntry{}
	for offset := 0; offset+frameHeaderSize <= len(content); offset += vfs.PageSize {
		frame := content[offset:]
		length := int(binary.LittleEndian.Uint32(frame[8:]))
		if binary.LittleEndian.Uint32(frame) != d.getFrameMarker(int64(offset)) || length < frameHeaderSize || length > len(frame) ||
			binary.LittleEndian.Uint32(frame[4:]) != crc32.Checksum(frame[8:length], castagnoli) {
			continue
		}
		for rest := frame[frameHeaderSize:length]; len(rest) >= journalEntryHeaderSize; {
			id := ReplicaID{binary.LittleEndian.Uint32(rest), binary.LittleEndian.Uint32(rest[4:])}
			end := min(journalEntryHeaderSize+int(binary.LittleEndian.Uint32(rest[16:])), len(rest))
			entries[id] = append(entries[id], journalEntry{location(binary.LittleEndian.Uint64(rest[8:])), rest[journalEntryHeaderSize:end]})
			rest = rest[end:]
		}
	}
	return entries
}
