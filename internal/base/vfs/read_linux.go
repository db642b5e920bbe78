package vfs

import (
	"errors"
	"io"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxSequentialGap is how far after the previous cache miss a read still counts as part of a scan.
const maxSequentialGap = 16 << 10

// bufferedFile is a file that is read through the page cache.
//
// A goroutine that waits for the device keeps its processor until the runtime's monitor thread takes
// that away, up to milliseconds later. Plain reads would thus keep only GOMAXPROCS requests at the device,
// and stall all other goroutines meanwhile. So a read that misses starts its I/O, and yields before it waits.
type bufferedFile struct {
	osFile
	hasNoReadahead bool
	// lacksNoWait is set for a file system that refuses RWF_NOWAIT.
	lacksNoWait atomic.Bool
	lastMissEnd atomic.Int64
}

func (f *bufferedFile) ReadAt(output []byte, offset int64) (int, error) {
	cachedCount := f.readCached(output, offset)
	if cachedCount == len(output) {
		return cachedCount, nil
	}
	rest, offset := output[cachedCount:], offset+int64(cachedCount)
	gap := offset - f.lastMissEnd.Swap(offset+int64(len(rest)))
	// A scan is left to the kernel, whose readahead an explicit request would suppress.
	if isScan := !f.hasNoReadahead && gap >= 0 && gap <= maxSequentialGap; !isScan && !f.lacksNoWait.Load() {
		_ = f.Prefetch(offset, int64(len(rest))) // The read below reports any error.
		runtime.Gosched()
	}
	count, err := f.osFile.ReadAt(rest, offset)
	return cachedCount + count, err
}

// readCached reads the prefix that is in the page cache, and returns its length.
func (f *bufferedFile) readCached(output []byte, offset int64) (count int) {
	if offset < 0 || f.lacksNoWait.Load() {
		return 0
	}
	_ = f.call("preadv2", func(descriptor int) error {
		var err error
		if count, err = unix.Preadv2(descriptor, [][]byte{output}, offset, unix.RWF_NOWAIT); err != nil && !errors.Is(err, unix.EAGAIN) {
			f.lacksNoWait.Store(errors.Is(err, errors.ErrUnsupported))
		}
		return nil
	})
	return max(count, 0)
}

// directFile is a file that bypasses the page cache.
type directFile struct{ osFile }

// ReadAt takes a count that is no multiple of PageSize for the end of the file. os.File would
// continue at that unaligned offset, which fails if the file has grown meanwhile.
func (f directFile) ReadAt(output []byte, offset int64) (total int, err error) {
	for total < len(output) {
		var count int
		if err := f.call("pread", func(descriptor int) (err error) {
			count, err = unix.Pread(descriptor, output[total:], offset+int64(total))
			return err
		}); err != nil {
			return total, err
		}
		total += count
		if total < len(output) && (count == 0 || count%PageSize != 0) {
			return total, io.EOF
		}
	}
	return total, nil
}
