package vfs

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// HugeBuffer is memory for Direct I/O in transparent huge pages. A device request has a limited number of
// physically contiguous pieces, so small pages would split a write into requests of 1 MiB or less.
type HugeBuffer struct {
	// Bytes is outside the Go heap, and is valid while the HugeBuffer is reachable.
	Bytes []byte
}

// NewHugeBuffer returns length zero bytes. Like make, it panics if there is no memory.
func NewHugeBuffer(length int) *HugeBuffer {
	mapping, err := unix.Mmap(-1, 0, length+hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("map %d bytes of memory: %v", length+hugePageSize, err))
	}
	start := int(-uintptr(unsafe.Pointer(&mapping[0])) % hugePageSize) //nolint:gosec // only the address is read
	buffer := &HugeBuffer{Bytes: mapping[start : start+length : start+length]}
	adviseHugePages(buffer.Bytes)
	runtime.AddCleanup(buffer, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	return buffer
}
