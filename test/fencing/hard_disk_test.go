package fencing

import (
	"cmp"
	"maps"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	seekTime               = 5 * time.Millisecond
	hardDiskBytesPerSecond = 180 << 20
)

// hardDisk adds to a file system the simulated time of one hard disk, which serves its requests in order, and of a page cache without a limit.
type hardDisk struct {
	vfs.FS

	mutex sync.Mutex
	// isTimed is false while requests take no time.
	isTimed   bool
	busyUntil time.Time
	// head is the page after the last request.
	head page
	// readSeekCount has the seeks for the reads of replicas and shards.
	readSeekCount int
	// arrivalTimes has the pages that are cached, or on their way into the cache.
	arrivalTimes map[page]time.Time
	// dirtyPageCounts is by file. Dirty pages are taken to be contiguous.
	dirtyPageCounts map[string]int64
}

type page struct {
	path  string
	index int64
}

func newHardDisk(system vfs.FS) *hardDisk {
	return &hardDisk{FS: system, arrivalTimes: map[page]time.Time{}, dirtyPageCounts: map[string]int64{}}
}

// dropCache also starts the timing, and returns readSeekCount since the last call. It keeps the pages of the indexes.
func (d *hardDisk) dropCache() (readSeekCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.arrivalTimes, func(cached page, _ time.Time) bool { return !strings.Contains(cached.path, ".index") })
	readSeekCount, d.readSeekCount, d.head, d.isTimed = d.readSeekCount, 0, page{}, true
	return readSeekCount
}

// transferLocked queues one page, and returns when the device will have transferred it.
func (d *hardDisk) transferLocked(target page) time.Time {
	if now := time.Now(); d.busyUntil.Before(now) {
		d.busyUntil = now
	}
	if !d.isTimed {
		return d.busyUntil
	}
	if target != d.head {
		d.busyUntil = d.busyUntil.Add(seekTime)
	}
	d.head, d.busyUntil = page{target.path, target.index + 1}, d.busyUntil.Add(time.Second*vfs.PageSize/hardDiskBytesPerSecond)
	return d.busyUntil
}

type hardDiskFile struct {
	vfs.File
	disk     *hardDisk
	path     string
	isDirect bool
}

func (d *hardDisk) OpenFile(path string, flags int) (vfs.File, error) {
	file, err := d.FS.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return hardDiskFile{file, d, path, flags&vfs.Direct != 0}, nil
}

// visitPages returns the latest result of visit, which it calls under the mutex for each page of a range.
func (f hardDiskFile) visitPages(offset, length int64, visit func(page) time.Time) (end time.Time) {
	size, _ := f.Size()
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for index := offset / vfs.PageSize; index*vfs.PageSize < min(offset+length, size); index++ {
		if pageEnd := visit(page{f.path, index}); pageEnd.After(end) {
			end = pageEnd
		}
	}
	return end
}

func (f hardDiskFile) readPage(target page) time.Time {
	if arrivalTime := f.disk.arrivalTimes[target]; !arrivalTime.IsZero() && !f.isDirect {
		return arrivalTime
	}
	if target != f.disk.head && (strings.HasSuffix(f.path, ".shard") || strings.HasSuffix(f.path, ".data")) {
		f.disk.readSeekCount++
	}
	arrivalTime := f.disk.transferLocked(target)
	if !f.isDirect {
		f.disk.arrivalTimes[target] = arrivalTime
	}
	return arrivalTime
}

func (f hardDiskFile) writePage(target page) time.Time {
	if f.isDirect {
		return f.disk.transferLocked(target)
	}
	f.disk.arrivalTimes[target] = time.Now()
	f.disk.dirtyPageCounts[f.path]++
	return time.Time{}
}

func (f hardDiskFile) ReadAt(output []byte, offset int64) (int, error) {
	time.Sleep(time.Until(f.visitPages(offset, int64(len(output)), f.readPage)))
	return f.File.ReadAt(output, offset)
}

func (f hardDiskFile) Prefetch(offset, length int64) error {
	f.visitPages(offset, length, f.readPage)
	return nil
}

func (f hardDiskFile) EvictCache(offset, length int64) error {
	f.visitPages(offset, cmp.Or(length, math.MaxInt32), func(target page) time.Time {
		delete(f.disk.arrivalTimes, target)
		return time.Time{}
	})
	return nil
}

func (f hardDiskFile) WriteAt(content []byte, offset int64) (int, error) {
	return len(content), f.WriteVectorAt([][]byte{content}, offset)
}

func (f hardDiskFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	length := 0
	for _, buffer := range buffers {
		length += len(buffer)
	}
	err := f.File.WriteVectorAt(buffers, offset)
	time.Sleep(time.Until(f.visitPages(offset, int64(length), f.writePage)))
	return err
}

// queueDirtyPages returns when the device will be idle.
func (f hardDiskFile) queueDirtyPages() time.Time {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for index := range f.disk.dirtyPageCounts[f.path] {
		f.disk.transferLocked(page{f.path, index})
	}
	delete(f.disk.dirtyPageCounts, f.path)
	return f.disk.busyUntil
}

func (f hardDiskFile) StartWriteback(int64, int64) error {
	f.queueDirtyPages()
	return nil
}

func (f hardDiskFile) Sync() error {
	time.Sleep(time.Until(f.queueDirtyPages()))
	return f.File.Sync()
}
