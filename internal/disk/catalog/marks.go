package catalog

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
)

const (
	marksPerPage = 64
	// maxMarksPerFrame bounds what one damaged byte takes.
	maxMarksPerFrame = 4096
	// frameOverheadMarkCount marks take about as much space as the rest of their frame.
	frameOverheadMarkCount = 2
	// minRewriteMarkCount is the number of obsolete marks below which the file is not rewritten.
	minRewriteMarkCount = 32 << 10
	// marksPerEntry take about as much space as the frame of an entry, or of a few tombstones.
	marksPerEntry = 16
)

// Mark is a commit mark: it says that a key was committed, and with which content. That stays true in every
// copy of the disk, whatever files the copy has. The zero value is no mark.
type Mark uint32

// ComputeMark takes a keyed digest, so an uploader cannot choose two contents with one mark.
func ComputeMark(digest []byte) Mark { return max(Mark(binary.LittleEndian.Uint32(digest)), 1) }

type markPage [marksPerPage]Mark

// markSet has its own mutex, since every read of a file takes it. It is taken after those of Catalog.
type markSet struct {
	mutex         sync.RWMutex
	pages         map[uint32]map[uint32]*markPage // By volume, and by key/marksPerPage.
	count         int
	countByVolume map[uint32]int
	unwritten     map[uint32][]uint32 // Keys by volume.
}

// GetMark returns the mark of a key, or 0.
func (c *Catalog) GetMark(volume, key uint32) Mark {
	c.marks.mutex.RLock()
	defer c.marks.mutex.RUnlock()
	return c.marks.getLocked(volume, key)
}

func (s *markSet) getLocked(volume, key uint32) Mark {
	if page := s.pages[volume][key/marksPerPage]; page != nil {
		return page[key%marksPerPage]
	}
	return 0
}

// SetMark records a mark for the next WriteMarks.
func (c *Catalog) SetMark(volume, key uint32, mark Mark) {
	c.marks.mutex.Lock()
	defer c.marks.mutex.Unlock()
	if c.marks.getLocked(volume, key) != mark {
		c.marks.setLocked(volume, key, mark)
		c.marks.unwritten[volume] = append(c.marks.unwritten[volume], key)
	}
}

func (s *markSet) setLocked(volume, key uint32, mark Mark) {
	if s.pages[volume] == nil {
		s.pages[volume] = map[uint32]*markPage{}
	}
	page := s.pages[volume][key/marksPerPage]
	if page == nil {
		page = new(markPage)
		s.pages[volume][key/marksPerPage] = page
	}
	if page[key%marksPerPage] == 0 {
		s.count++
		s.countByVolume[volume]++
	}
	page[key%marksPerPage] = mark
}

// ListMarkedVolumes returns the volumes that have marks, in id order.
func (c *Catalog) ListMarkedVolumes() []uint32 {
	c.marks.mutex.RLock()
	defer c.marks.mutex.RUnlock()
	return slices.Sorted(maps.Keys(c.marks.pages))
}

// ListMarkedKeys returns the keys of a volume that have marks, in no particular order.
func (c *Catalog) ListMarkedKeys(volume uint32) []uint32 { return c.marks.listKeys(volume) }

// DropMarks forgets the marks of a volume. The file has them until its next rewrite.
func (c *Catalog) DropMarks(volume uint32) {
	c.marks.mutex.Lock()
	defer c.marks.mutex.Unlock()
	c.marks.count -= c.marks.countByVolume[volume]
	delete(c.marks.countByVolume, volume)
	delete(c.marks.pages, volume)
	delete(c.marks.unwritten, volume)
}

// loadMarks runs in Open.
func (c *Catalog) loadMarks(list *MarkList) {
	for index, key := range list.Keys[:min(len(list.Keys), len(list.Marks))] {
		c.marks.setLocked(list.Volume, key, Mark(list.Marks[index]))
	}
	c.fileMarkCount += len(list.Keys) + frameOverheadMarkCount
}

func (s *markSet) getCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.count
}

// listKeys holds the mutex only briefly, since reads of files would queue behind a waiting SetMark.
func (s *markSet) listKeys(volume uint32) (keys []uint32) {
	s.mutex.RLock()
	pages := maps.Clone(s.pages[volume])
	s.mutex.RUnlock()
	for pageIndex, page := range pages {
		s.mutex.RLock()
		marks := *page
		s.mutex.RUnlock()
		for index, mark := range marks {
			if mark != 0 {
				keys = append(keys, pageIndex*marksPerPage+uint32(index))
			}
		}
	}
	return keys
}

// encodeFrames also returns the frames' share of Catalog.fileMarkCount.
func (s *markSet) encodeFrames(keysByVolume map[uint32][]uint32) (frames []byte, markCount int) {
	for volume, allKeys := range keysByVolume {
		for keys := range slices.Chunk(allKeys, maxMarksPerFrame) {
			list := &MarkList{Volume: volume}
			s.mutex.RLock()
			for _, key := range keys {
				if mark := s.getLocked(volume, key); mark != 0 {
					list.Keys, list.Marks = append(list.Keys, key), append(list.Marks, uint32(mark))
				}
			}
			s.mutex.RUnlock()
			frames, markCount = append(frames, encodeFrame(&Update{Marks: list})...), markCount+len(list.Keys)+frameOverheadMarkCount
		}
	}
	return frames, markCount
}

// WriteMarks appends the new marks, so that they survive a crash of the process. The next sync makes them
// durable. On a full disk it leaves the reserve to the tombstones, and the marks to a later call.
func (c *Catalog) WriteMarks() error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.marks.mutex.Lock()
	keysByVolume := c.marks.unwritten
	c.marks.unwritten = map[uint32][]uint32{}
	c.marks.mutex.Unlock()
	frames, markCount := c.marks.encodeFrames(keysByVolume)
	if markCount == 0 {
		return nil
	}
	err := c.extendReserve(len(frames))
	if err == nil {
		err = c.appendFrame(frames, 0, markCount, false)
	}
	if err == nil {
		return nil
	}
	c.recordFailure(err)
	c.marks.mutex.Lock()
	defer c.marks.mutex.Unlock()
	for volume, keys := range keysByVolume {
		c.marks.unwritten[volume] = append(c.marks.unwritten[volume], keys...)
	}
	return err
}
