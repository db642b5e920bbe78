package bufferpool

import "golang.org/x/sys/unix"

// adviseHugePages ignores a kernel without transparent huge pages.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
