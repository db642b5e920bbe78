package catalog

import (
	"bytes"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// PinDigest adds to Entry.PinnedDigests of a volume that the catalog has. The next sync stores it.
func (c *Catalog) PinDigest(volume, key uint32, digest []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[volume].setPin(key, digest) {
		c.unsyncedPins = append(c.unsyncedPins, protocol.PackFile(volume, key))
	}
}

func (e *Entry) setPin(key uint32, digest []byte) (hasChanged bool) {
	if e == nil || bitmap.Bitmap(e.Deleted).Contains(key) || bytes.Equal(e.PinnedDigests[key], digest) {
		return false
	}
	if e.PinnedDigests == nil {
		e.PinnedDigests = map[uint32][]byte{}
	}
	e.PinnedDigests[key] = bytes.Clone(digest)
	return true
}

// loadPins runs in Open.
func (c *Catalog) loadPins(pins map[uint64][]byte) {
	for file, digest := range pins {
		volume, key := protocol.UnpackFile(file)
		c.entries[volume].setPin(key, digest)
	}
}

func (c *Catalog) takeUnsyncedPinsLocked() map[uint64][]byte {
	if len(c.unsyncedPins) == 0 {
		return nil
	}
	pins := map[uint64][]byte{}
	for _, file := range c.unsyncedPins {
		volume, key := protocol.UnpackFile(file)
		if digest, isPinned := c.entries[volume].GetPinnedDigests()[key]; isPinned {
			pins[file] = digest
		}
	}
	c.unsyncedPins = nil
	return pins
}
