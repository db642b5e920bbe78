package catalog

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

// ListDeletedMarks returns, by volume, the keys that have both a mark and a tombstone.
func (c *Catalog) ListDeletedMarks() map[uint32]bitmap.Bitmap {
	keysByVolume := map[uint32]bitmap.Bitmap{}
	for _, volume := range c.ListMarkedVolumes() {
		if deleted := c.ListTombstonesExcept(volume, nil); deleted.Count() > 0 {
			keysByVolume[volume] = bitmap.New(slices.DeleteFunc(c.marks.listKeys(volume), func(key uint32) bool { return !deleted.Contains(key) }))
		}
	}
	return keysByVolume
}

// DropDeletedMarks forgets the marks in a result of ListDeletedMarks, except those whose tombstone
// was voided since. The file has them until its next rewrite.
func (c *Catalog) DropDeletedMarks(keysByVolume map[uint32]bitmap.Bitmap) {
	for volume, keys := range keysByVolume {
		for key := range keys.Intersect(c.ListTombstonesExcept(volume, nil)).Keys() {
			c.marks.removeMark(volume, key)
		}
	}
}

func (s *markSet) removeMark(volume, key uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getLocked(volume, key) == 0 {
		return
	}
	s.count--
	s.countByVolume[volume]--
	page := s.pages[volume][key/marksPerPage]
	page[key%marksPerPage] = 0
	if *page == (markPage{}) {
		delete(s.pages[volume], key/marksPerPage)
	}
}
