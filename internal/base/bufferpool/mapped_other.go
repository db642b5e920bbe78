//go:build !linux

package bufferpool

// Other systems have their slabs in the Go heap, and leave an idle one to the garbage collector.

func mapMemory(size int) []byte { return make([]byte, size) }

func adviseHugePages([]byte) {}

func freePages([]byte) (isReusable bool) { return false }
