// Package ballast makes the garbage collector run less often in a process with a small heap.
package ballast

import "golang.org/x/sys/unix"

// Allocate returns sizeBytes of memory that is not resident. While it is reachable it counts
// as live heap, so the collector lets more garbage accumulate. The caller must not access it.
func Allocate(sizeBytes int) []byte {
	memory := make([]byte, sizeBytes)
	// The runtime zeroes an allocation that starts in reused pages. A failure costs only that memory.
	_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	return memory
}
