package bufferpool

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// mapMemory panics if there is no memory, like make.
func mapMemory(size int) []byte {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("map %d bytes of memory: %v", size, err))
	}
	return memory
}

// adviseHugePages ignores a kernel without transparent huge pages.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// freePages returns the pages of memory to the system, and keeps the mapping. A failure only leaves them resident.
func freePages(memory []byte) (isReusable bool) {
	_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	return true
}
