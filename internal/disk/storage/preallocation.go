package storage

import "github.com/mosaic-lens/smalti/internal/base/vfs"

// A file system interleaves files that grow at the same time in pieces of a few MiB, which splits
// a quarter of the photos. So a record file's blocks are allocated ahead, in proportion to its length.
const (
	preallocationDivisor  = 16
	minPreallocationBytes = 16 << 20
	maxPreallocationBytes = 128 << 20
	// minPreallocationFreeBytes leaves the last space of a disk to the files that need it.
	minPreallocationFreeBytes = 32 * maxPreallocationBytes
)

// preallocate precedes a write of the range [start, end) of the record file. It ignores errors, which that write reports.
func (s *segment) preallocate(start, end int64) {
	extraLength := min(end/preallocationDivisor, maxPreallocationBytes)
	if end <= s.preallocatedEnd || extraLength < minPreallocationBytes {
		return
	}
	s.preallocatedEnd = end + extraLength
	// A configured capacity counts only written bytes, so it would be exceeded.
	if disk := s.records.disk; disk.options.CapacityBytes == 0 && disk.GetSpace().FreeBytes >= minPreallocationFreeBytes {
		_ = s.records.use(func(file vfs.File) error { return file.Preallocate(start, s.preallocatedEnd-start) })
	}
}
