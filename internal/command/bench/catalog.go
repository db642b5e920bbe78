package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

var (
	errWrongAnswer = errors.New("wrong answer")
	// errNotFound is a driver's report that a file does not exist.
	errNotFound = errors.New("not found")
)

func newWrongAnswer(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errWrongAnswer, fmt.Sprintf(format, arguments...))
}

// A file's state only grows. After a failed delete it stays at deleting, in
// which either answer is right.
const (
	saved = iota
	deleting
	deleted
)

type file struct {
	id      string
	address string // The server that took the upload; empty for the Go client.
	content content
	state   *atomic.Int32 // In the catalog.
}

// checkExistence runs a query, and compares its answer with the file's state.
func (f *file) checkExistence(query func() error) error {
	stateBefore := f.state.Load()
	err := query()
	switch {
	case err == nil && stateBefore == deleted:
		return newWrongAnswer("the deleted file %s exists", f.id)
	case !errors.Is(err, errNotFound):
		return err
	case f.state.Load() == saved:
		return newWrongAnswer("the saved file %s is missing: %v", f.id, err)
	}
	return nil
}

// catalog lists the saved files, the most popular first. Its entries hold no pointers
// and never move: marking or copying millions of them would delay the requests being timed.
// Readers take no lock: fileCount publishes an entry.
type catalog struct {
	addMutex  sync.Mutex
	pages     atomic.Pointer[[]*catalogPage]
	fileCount atomic.Int64
}

const filesPerPage = 4096

type catalogPage struct {
	text    atomic.Pointer[[]byte] // The id and the address of each entry.
	entries [filesPerPage]struct {
		content                    content
		idStart, addressStart, end int32
		state                      atomic.Int32
	}
}

// appendShared appends to a slice that others read, and returns the result.
func appendShared[T any](shared *atomic.Pointer[[]T], elements ...T) (result []T) {
	if current := shared.Load(); current != nil {
		result = *current
	}
	result = append(result, elements...)
	shared.Store(&result)
	return result
}

func (c *catalog) add(f *file) {
	text := []byte(f.id + f.address)
	c.addMutex.Lock()
	defer c.addMutex.Unlock()
	index := c.countFiles()
	if index%filesPerPage == 0 {
		appendShared(&c.pages, new(catalogPage))
	}
	page := (*c.pages.Load())[index/filesPerPage]
	entry := &page.entries[index%filesPerPage]
	entry.content, entry.end = f.content, int32(len(appendShared(&page.text, text...)))
	entry.idStart, entry.addressStart = entry.end-int32(len(text)), entry.end-int32(len(f.address))
	c.fileCount.Add(1)
}

func (c *catalog) countFiles() int { return int(c.fileCount.Load()) }

func (c *catalog) get(index int) *file {
	page := (*c.pages.Load())[index/filesPerPage]
	entry, text := &page.entries[index%filesPerPage], *page.text.Load()
	return &file{
		id: string(text[entry.idStart:entry.addressStart]), address: string(text[entry.addressStart:entry.end]),
		content: entry.content, state: &entry.state,
	}
}

// claimForDelete returns a random saved file, or nil if it finds none. It spares
// the most popular, whose reads would otherwise become cheap "not found" answers.
func (c *catalog) claimForDelete(random *rand.Rand) *file {
	const maxProbes, maxSpared = 64, 1000
	fileCount := c.countFiles()
	sparedCount := min(fileCount/2, maxSpared)
	for range min(fileCount-sparedCount, maxProbes) {
		if f := c.get(sparedCount + random.IntN(fileCount-sparedCount)); f.state.CompareAndSwap(saved, deleting) {
			return f
		}
	}
	return nil
}

// idSet detects a (volume, key) pair that is issued twice, whatever its suffix.
type idSet struct {
	// suffixLength is the number of hex digits that follow the key.
	suffixLength int
	shards       [256]struct {
		mutex sync.Mutex
		words map[[2]uint64]uint64
	}
}

func (s *idSet) add(id string) error {
	volumeText, digits, _ := strings.Cut(id, ",")
	volume, volumeErr := strconv.ParseUint(volumeText, 10, 32)
	key, keyErr := strconv.ParseUint(digits[:max(len(digits)-s.suffixLength, 0)], 16, 64)
	if volumeErr != nil || keyErr != nil {
		return newWrongAnswer("the assigned id %q is malformed", id)
	}
	// Consecutive keys go to different shards, since they arrive together.
	shard, position := &s.shards[key%256], key/256
	word, bit := [2]uint64{volume, position / 64}, uint64(1)<<(position%64)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.words == nil {
		shard.words = map[[2]uint64]uint64{}
	}
	if shard.words[word]&bit != 0 {
		return newWrongAnswer("the key of %s was assigned twice", id)
	}
	shard.words[word] |= bit
	return nil
}
