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
type catalog struct {
	mutex     sync.RWMutex
	pages     []*catalogPage
	fileCount int
}

const filesPerPage = 4096

type catalogPage struct {
	text    []byte // The id and the address of each entry.
	entries [filesPerPage]struct {
		content                    content
		idStart, addressStart, end int32
		state                      atomic.Int32
	}
}

func (c *catalog) add(f *file) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fileCount%filesPerPage == 0 {
		c.pages = append(c.pages, new(catalogPage))
	}
	page := c.pages[len(c.pages)-1]
	entry := &page.entries[c.fileCount%filesPerPage]
	entry.content, entry.idStart, entry.addressStart = f.content, int32(len(page.text)), int32(len(page.text)+len(f.id))
	page.text = append(append(page.text, f.id...), f.address...)
	entry.end = int32(len(page.text))
	c.fileCount++
}

func (c *catalog) countFiles() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.fileCount
}

func (c *catalog) get(index int) *file {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	page := c.pages[index/filesPerPage]
	entry := &page.entries[index%filesPerPage]
	return &file{
		id: string(page.text[entry.idStart:entry.addressStart]), address: string(page.text[entry.addressStart:entry.end]),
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
