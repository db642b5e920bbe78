package workload

import (
	"bytes"
	"math/rand/v2"
	"sync"

	"github.com/mosaic-lens/smalti/test/history"
)

// The bulk load brings the request rate to its peak with the cheapest requests:
// small files through the Go client. Each is read just before its delete, which
// comes after a random time, so every saved file is verified and few are stored.

const (
	minBulkFileSize, maxBulkFileSize = 16, 512
	// bulkLifetimeSeconds is a file's mean lifetime at the full rate. Lifetimes
	// are exponential, and do not elapse while uploads fail.
	bulkLifetimeSeconds = 5
	// recentSeconds is how long a file, deleted or not, gets further reads.
	recentSeconds = 60
	// One in auditSampleInterval deleted files joins the fileTable, and so is
	// read until the end of the run and by the audit.
	auditSampleInterval = 512
)

// packedFile is a file without pointers, which the garbage collector need not scan.
type packedFile struct {
	id      [40]byte // padded with zeros
	content content
}

func (f *file) pack() packedFile {
	packed := packedFile{content: f.content}
	copy(packed.id[:], f.id)
	return packed
}

func (p *packedFile) unpack() *file {
	f, _ := parseFile(string(bytes.TrimRight(p.id[:], "\x00"))) // it was parsed before
	f.content = p.content
	return f
}

// bulkTable holds the files of the bulk load.
type bulkTable struct {
	maxLiveCount int

	mutex      sync.Mutex
	live       []packedFile // in no order
	recent     []packedFile // a ring
	addedCount int
}

func newBulkTable(rate int) *bulkTable {
	maxLiveCount := rate * bulkLifetimeSeconds
	return &bulkTable{maxLiveCount: maxLiveCount, live: make([]packedFile, 0, maxLiveCount), recent: make([]packedFile, rate*recentSeconds)}
}

// addFile returns the random live file that f replaces, or nil while there is room.
func (t *bulkTable) addFile(f *file, random *rand.Rand) (evicted *file) {
	packed := f.pack()
	t.mutex.Lock()
	t.recent[t.addedCount%len(t.recent)] = packed
	t.addedCount++
	if len(t.live) < t.maxLiveCount {
		t.live = append(t.live, packed)
		t.mutex.Unlock()
		return nil
	}
	index := random.IntN(len(t.live))
	packed, t.live[index] = t.live[index], packed
	t.mutex.Unlock()
	return packed.unpack()
}

// pickFile returns a file to read, deleted or not. The table must not be empty.
func (t *bulkTable) pickFile(random *rand.Rand) *file {
	rank := pickRank(random, t.maxLiveCount)
	t.mutex.Lock()
	var packed packedFile
	switch random.IntN(3) {
	case 0: // the newest
		packed = t.recent[(t.addedCount-1-rank%t.addedCount)%len(t.recent)]
	case 1: // popular until deleted
		packed = t.live[rank%len(t.live)]
	default: // most of these are deleted
		packed = t.recent[random.IntN(min(t.addedCount, len(t.recent)))]
	}
	t.mutex.Unlock()
	return packed.unpack()
}

// takeLiveFiles empties the table.
func (t *bulkTable) takeLiveFiles() []packedFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	live := t.live
	t.live = nil
	return live
}

// replaceBulkFile uploads one file and deletes another.
func (s *scenario) replaceBulkFile() {
	size := minBulkFileSize + s.random.IntN(maxBulkFileSize-minBulkFileSize+1)
	f := s.goClient.upload(content{seed: s.random.Uint64(), size: size})
	if f == nil {
		return
	}
	s.files.savedCount.Add(1)
	evicted := s.bulk.addFile(f, s.random)
	if s.random.IntN(4) == 0 {
		s.goClient.read(s.bulk.pickFile(s.random), byteRange{})
	}
	if evicted != nil {
		s.deleteBulkFile(evicted)
	}
}

// deleteBulkFile leaves a file that it cannot verify and delete to the other
// scenarios and the audit.
func (s *scenario) deleteBulkFile(f *file) {
	if s.goClient.read(f, byteRange{}) != history.OK || s.goClient.delete(f) != history.OK {
		s.files.addFile(f)
		return
	}
	if s.random.IntN(8) == 0 {
		s.goClient.read(f, byteRange{})
	}
	if s.random.IntN(auditSampleInterval) == 0 {
		s.files.addDeletedFile(f)
	}
}
