package client

import (
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

const (
	hotFileSlotBits = 12
	// A file is hot once it has had hotRequestCount more requests than the other files of its slot together.
	// Until then it stays at one replica, because each further one has to read it from a disk.
	hotRequestCount, maxRequestCount = 8, 15
)

// hotFiles finds the files that a client requests most often, with a majority vote in each slot of a hash table.
type hotFiles struct {
	// slots have a file's hash, with its count in the low bits.
	slots [1 << hotFileSlotBits]atomic.Uint32
}

// recordRequest counts a request for id, and reports whether that file is hot. A race loses a count.
func (h *hotFiles) recordRequest(id fileid.ID) (isHot bool) {
	hash := (uint64(id.Volume)<<32 | uint64(id.Key())) * 0x9E3779B97F4A7C15
	slot, tag := &h.slots[hash>>(64-hotFileSlotBits)], uint32(hash>>(32-hotFileSlotBits))&^maxRequestCount
	value := slot.Load()
	count := value & maxRequestCount
	switch {
	case count == 0:
		slot.Store(tag + 1)
	case value-count != tag:
		slot.Store(value - 1)
		return false
	case count < maxRequestCount:
		slot.Store(value + 1)
	}
	return count >= hotRequestCount
}
