package storage

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// countCachedPages returns the number of pages of a file that are in the page cache.
func countCachedPages(t *testing.T, path string) (pageCount int) {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	residency := make([]byte, (len(mapping)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	for _, flags := range residency {
		pageCount += int(flags & 1)
	}
	return pageCount
}

func getDeviceReadBytes(t *testing.T) int64 {
	t.Helper()
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return int64(usage.Inblock) * 512 //nolint:unconvert // 32 bits on some architectures
}

func TestScrubReadsTheDeviceAndLeavesThePageCacheUnchanged(t *testing.T) {
	options := makeOptions(vfs.OS{})
	options.Directory = t.TempDir()
	r := openReplicaWith(t, options)
	fillReplica(t, r, 0, 100, 20_001)
	mustStore(t, r, 100, 2*chunkRecordSize+1)
	require.NoError(t, r.checkpoint())
	records, chunks := r.segments[0].records, r.segments[0].chunks
	require.NoError(t, chunks.use(func(file vfs.File) error { return file.EvictCache(0, 0) }))
	before := getDeviceReadBytes(t)
	require.NoError(t, chunks.readAt(0, make([]byte, 1)))
	if getDeviceReadBytes(t) == before {
		t.Skipf("the file system of %s does not count reads of a block device", options.Directory)
	}

	hotPageCount, coldPageCount := countCachedPages(t, records.path), countCachedPages(t, chunks.path)
	require.Greater(t, hotPageCount, 100)
	before = getDeviceReadBytes(t)
	require.Len(t, runScrub(t, r, nil).intactKeys, 101)
	require.GreaterOrEqual(t, getDeviceReadBytes(t)-before, int64(100*20_001+2*chunkRecordSize))
	require.Equal(t, hotPageCount, countCachedPages(t, records.path))
	require.Equal(t, coldPageCount, countCachedPages(t, chunks.path))
}
