package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/test/history"
)

// file is a file id and the content that the workload sends to it.
type file struct {
	id     string
	volume uint32
	key    uint64
	// isOld marks a SeaweedFS id.
	isOld bool
	// uploadToken is empty in a cluster without credentials.
	uploadToken string
	content     content
	// otherContent is other content that races for the same id; its size is 0 if
	// there is none, and otherwise that of content.
	otherContent content
	// isDeleting is set when a delete is sent, and isDeleted when one is acknowledged.
	isDeleting, isDeleted atomic.Bool
	// awaitsDelete is set if the last read over HTTP got a 503 with deleteRemedy.
	awaitsDelete atomic.Bool
	// hasFailedUpload and wasSaved follow the answers over HTTP. Only those uploads can fail with a known id.
	hasFailedUpload, wasSaved atomic.Bool
	cookieProbeCount          atomic.Uint64
}

func (f *file) newOperation(kind history.Kind) history.Operation {
	return history.Operation{Kind: kind, Volume: f.volume, Key: f.key}
}

// recordDelete returns outcome, which is that of a delete of f.
func (f *file) recordDelete(outcome history.Outcome) history.Outcome {
	if outcome.IsDefinite() {
		f.isDeleted.Store(true)
	}
	return outcome
}

// isUnresolved reports whether an upload of f has failed, and no answer has shown f as saved or confirmed its delete.
func (f *file) isUnresolved() bool {
	return f.hasFailedUpload.Load() && !f.wasSaved.Load() && !f.isDeleted.Load()
}

// excuseDownload is for a download of f that has ended early. A gateway whose replica fails cannot resume a
// deleted file at another one, and SeaweedFS keeps no deleted file for its readers.
func (f *file) excuseDownload(operation *history.Operation) {
	if f.isDeleting.Load() && (f.isOld || operation.Flags&history.ViaGateway != 0) {
		operation.Flags |= history.Excused
	}
}

func (f *file) listContents() []content {
	if f.otherContent.size == 0 {
		return []content{f.content}
	}
	return []content{f.content, f.otherContent}
}

const keyDigitCount, countDigitCount, signatureDigitCount = 6, 2, 16

// parseFile parses "<volume>,<key><count><signature>[_<offset in a batch>]". The
// count of the batch is no part of the key: it would hide overlapping batches.
func parseFile(id string) (*file, error) {
	volumeText, rest, _ := strings.Cut(id, ",")
	digits, offsetText, hasOffset := strings.Cut(rest, "_")
	if len(digits) != keyDigitCount+countDigitCount+signatureDigitCount || strings.HasPrefix(id, "0") || strings.ContainsAny(digits, "ABCDEF") {
		return nil, fmt.Errorf("malformed file id %q", id)
	}
	if !hasOffset {
		offsetText = "0"
	}
	volume, volumeErr := strconv.ParseUint(volumeText, 10, 32)
	keyAndCount, keyErr := strconv.ParseUint(digits[:keyDigitCount+countDigitCount], 16, 32)
	_, signatureErr := strconv.ParseUint(digits[keyDigitCount+countDigitCount:], 16, 64)
	offset, offsetErr := strconv.ParseUint(offsetText, 10, 8)
	if err := errors.Join(volumeErr, keyErr, signatureErr, offsetErr); err != nil {
		return nil, fmt.Errorf("malformed file id %q: %w", id, err)
	}
	return &file{id: id, volume: uint32(volume), key: keyAndCount>>(4*countDigitCount) + offset}, nil
}

// byteRange is a part of a file; the zero value is the whole file.
type byteRange struct{ offset, length int }

func (f *file) getReadSize(part byteRange) int { return cmp.Or(part.length, f.content.size) }

// identifyContent returns the digest of the whole content of which data is the
// given part. For unknown data it returns a digest that matches no upload.
func (f *file) identifyContent(data []byte, part byteRange) uint64 {
	if part.length == 0 {
		return computeDigest(data)
	}
	matches := slices.DeleteFunc(f.listContents(), func(c content) bool { return !bytes.Equal(data, c.generateRange(part)) })
	switch len(matches) {
	case 0:
		return computeDigest(append(data, "corrupt"...))
	case len(f.listContents()): // right, whichever content was saved
		return 0
	default:
		return computeDigest(matches[0].generateBytes())
	}
}

// identifySize is identifyContent for an answer that has only a size.
func (f *file) identifySize(size int64) uint64 {
	if size == int64(f.content.size) {
		return 0
	}
	return computeDigest(fmt.Appendf(nil, "wrong size %d", size))
}

// fileTable holds every file of one class that the scenarios tried to upload.
type fileTable struct {
	pickContent func(*rand.Rand) content

	mutex     sync.Mutex
	all       []*file // append-only, oldest first
	live      []*file // not known to be deleted, in no order
	liveBytes int64
	// replicas caches each volume's last known replicas. Stale entries are
	// useful: they send requests to servers that a volume has left.
	replicas map[uint32][]string
}

func newFileTable(pickContent func(*rand.Rand) content) *fileTable {
	return &fileTable{pickContent: pickContent, replicas: map[uint32][]string{}}
}

func (t *fileTable) addFile(f *file) {
	t.addDeletedFile(f)
	t.addLiveFile(f)
}

// addDeletedFile makes f a target of reads, but not of deletes.
func (t *fileTable) addDeletedFile(f *file) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.all = append(t.all, f)
}

func (t *fileTable) addLiveFile(f *file) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.live = append(t.live, f)
	t.liveBytes += int64(f.content.size)
}

// takeLiveFile removes a random live file, or returns nil.
func (t *fileTable) takeLiveFile(random *rand.Rand) *file {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.live) == 0 {
		return nil
	}
	last := len(t.live) - 1
	index := random.IntN(len(t.live))
	if random.IntN(4) == 0 {
		index = last - pickRank(random, len(t.live))
	}
	f := t.live[index]
	t.live[index], t.live = t.live[last], t.live[:last]
	t.liveBytes -= int64(f.content.size)
	return f
}

// pickFile returns a file to read, deleted or not, or nil if there is none.
func (t *fileTable) pickFile(random *rand.Rand) *file {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.all) == 0 {
		return nil
	}
	switch draw := random.IntN(10); {
	case draw < 5: // the newest, whose uploads may be in progress
		return t.all[len(t.all)-1-pickRank(random, len(t.all))]
	case draw < 7 && len(t.live) > 0: // popular until deleted
		return t.live[pickRank(random, len(t.live))]
	case draw < 9 && len(t.live) > 0:
		return t.live[random.IntN(len(t.live))]
	default:
		return t.all[random.IntN(len(t.all))]
	}
}

// pickRank draws from [0, count) with Zipf's distribution.
func pickRank(random *rand.Rand, count int) int {
	return int(rand.NewZipf(random, 1.1, 1, uint64(count-1)).Uint64())
}

func (t *fileTable) listFiles() []*file {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.all
}

func (t *fileTable) listLiveFiles() []*file {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.live)
}

func (t *fileTable) getLiveBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.liveBytes
}

func (t *fileTable) getReplicas(volume uint32) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.replicas[volume]
}

func (t *fileTable) setReplicas(volume uint32, replicas []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replicas[volume] = replicas
}

// ParseFileID returns the volume and the key under which a history records id.
func ParseFileID(id string) (volume uint32, key uint64, err error) {
	f, err := parseFile(id)
	if err != nil {
		return 0, 0, err
	}
	return f.volume, f.key, nil
}
