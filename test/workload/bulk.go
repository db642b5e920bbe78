package workload

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/test/history"
)

// The bulk load brings the request rate to its peak with the cheapest requests:
// small files, through the Go client or over HTTP. Each is read just before its delete, which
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

func (t *bulkTable) listLiveFiles() []*file {
	t.mutex.Lock()
	live := slices.Clone(t.live)
	t.mutex.Unlock()
	files := make([]*file, len(live))
	for i := range live {
		files[i] = live[i].unpack()
	}
	return files
}

// takeLiveFiles empties the table. The bulk load must have ended.
func (t *bulkTable) takeLiveFiles() []*file {
	files := t.listLiveFiles()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.live = nil
	return files
}

// bulkClient is the Go client, or an application that speaks HTTP.
type bulkClient interface {
	// upload returns nil on failure.
	upload(content) *file
	read(*file, byteRange) history.Outcome
	delete(*file) history.Outcome
}

// httpApplication repeats a failed request at the next replica.
type httpApplication struct{ *scenario }

func (a httpApplication) tryReplicas(replicas []string, send func(address string) history.Outcome) history.Outcome {
	first := a.random.IntN(len(replicas))
	if outcome := send(replicas[first]); outcome.IsDefinite() {
		return outcome
	}
	return send(replicas[(first+1)%len(replicas)])
}

func (a httpApplication) upload(c content) *file {
	files, replicas := a.assignFiles(1)
	if files == nil {
		return nil
	}
	f := files[0]
	f.content = c
	if a.tryReplicas(replicas, func(address string) history.Outcome { return a.http.upload(address, f, c, false) }) != history.OK {
		a.files.addFile(f) // it may still be saved
		return nil
	}
	return f
}

func (a httpApplication) read(f *file, part byteRange) history.Outcome {
	return a.tryReplicas(a.findReplicas(f), func(address string) history.Outcome { return a.http.read(address, f, part) })
}

func (a httpApplication) delete(f *file) history.Outcome {
	return a.tryReplicas(a.findReplicas(f), func(address string) history.Outcome { return a.http.delete(address, f) })
}

func (s *scenario) pickBulkClient() bulkClient {
	if s.config.BulkHTTPPercent == 0 || s.random.IntN(100) >= s.config.BulkHTTPPercent {
		return s.goClient
	}
	s.pickRoute()
	s.http.omitsReplicas = true
	return httpApplication{s}
}

// replaceBulkFile uploads one file and deletes another.
func (s *scenario) replaceBulkFile() {
	client := s.pickBulkClient()
	size := minBulkFileSize + s.random.IntN(maxBulkFileSize-minBulkFileSize+1)
	f := client.upload(content{seed: s.random.Uint64(), size: size})
	if f == nil {
		return
	}
	s.savedCount.Add(1)
	evicted := s.bulk.addFile(f, s.random)
	if s.random.IntN(4) == 0 {
		client.read(s.bulk.pickFile(s.random), byteRange{})
	}
	if evicted != nil {
		s.deleteBulkFile(client, evicted)
	}
}

// deleteBulkFile leaves a file that it cannot verify and delete to the other
// scenarios and the audit.
func (s *scenario) deleteBulkFile(client bulkClient, f *file) {
	if client.read(f, byteRange{}) != history.OK || client.delete(f) != history.OK {
		s.files.addFile(f)
		return
	}
	if s.random.IntN(8) == 0 {
		client.read(f, byteRange{})
	}
	if s.random.IntN(auditSampleInterval) == 0 {
		s.files.addDeletedFile(f)
	}
}
