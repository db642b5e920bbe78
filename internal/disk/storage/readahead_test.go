package storage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// pageCacheFS models the page cache of the one file with suffix, which only Prefetch fills.
type pageCacheFS struct {
	vfs.FS
	suffix                   string
	pages                    map[int64]bool
	prefetchCount, missCount int
}

type pageCacheFile struct {
	vfs.File
	system *pageCacheFS
}

func (c *pageCacheFS) OpenFile(name string, flags int) (vfs.File, error) {
	file, err := c.FS.OpenFile(name, flags)
	if err != nil || !strings.HasSuffix(name, c.suffix) {
		return file, err
	}
	return pageCacheFile{file, c}, nil
}

func (f pageCacheFile) Prefetch(offset, length int64) error {
	f.system.prefetchCount++
	for page := alignDown(offset); page < offset+length; page += vfs.PageSize {
		f.system.pages[page] = true
	}
	return nil
}

func (f pageCacheFile) ReadAt(output []byte, offset int64) (int, error) {
	for page := alignDown(offset); page < offset+int64(len(output)); page += vfs.PageSize {
		if !f.system.pages[page] {
			f.system.missCount++
		}
	}
	return f.File.ReadAt(output, offset)
}

func TestPrefetchRequestsWhatNextReadsAndLittleMore(t *testing.T) {
	runInEachFormat(t, testPrefetchRequestsWhatNextReadsAndLittleMore)
}

func testPrefetchRequestsWhatNextReadsAndLittleMore(t *testing.T, storeContent storeFunction) {
	system := &pageCacheFS{FS: vfs.NewMemory(1), suffix: chunksSuffix}
	r := openReplica(t, system)
	content := storeContent(t, r, 1, 8*chunkRecordSize+100)
	for _, test := range []struct {
		name             string
		offset, length   int64
		maxPrefetchCount int
	}{
		{"one chunk", 0, chunkRecordSize, 1},
		{"inside a chunk", 5*chunkRecordSize + 70000, MaxReadLength + 1, 2},
		{"across two chunks", 3*chunkRecordSize - 70000, MaxReadLength + 1, 3},
		{"whole file", 0, int64(len(content)), 8},
		{"unaligned stream", 70000, int64(len(content)) - 70000, 24},
		{"file record", 8 * chunkRecordSize, 100, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			system.pages, system.prefetchCount, system.missCount = map[int64]bool{}, 0, 0
			reader, err := r.Open(1)
			require.NoError(t, err)
			defer reader.Close()
			const maxOverhead = 2*blockSize + 9*vfs.PageSize // Partial blocks, and chunk headers.
			for offset, end := test.offset, test.offset+test.length; offset < end; {
				reader.Prefetch(offset, end-offset)
				require.LessOrEqual(t, int64(len(system.pages))*vfs.PageSize, min(offset+minReadaheadLength+ExtentSize, end)-test.offset+maxOverhead)
				prefix, err := reader.Next(offset, end-offset)
				require.NoError(t, err)
				require.Equal(t, content[offset:][:len(prefix)], prefix)
				offset += int64(len(prefix))
			}
			require.Zero(t, system.missCount)
			require.LessOrEqual(t, system.prefetchCount, test.maxPrefetchCount)
		})
	}
}

func TestPhotoIsRequestedAtOnce(t *testing.T) {
	system := &pageCacheFS{FS: vfs.NewMemory(1), suffix: segmentSuffix, pages: map[int64]bool{}}
	r := openReplica(t, system)
	_, err := r.Append(Upload{Key: 1}, make([]byte, MaxAppendSize))
	require.NoError(t, err)
	reader, err := r.Open(1)
	require.NoError(t, err)
	defer reader.Close()
	system.missCount = 0
	for offset := int64(0); offset < MaxAppendSize; offset += MaxReadLength {
		reader.Prefetch(offset, MaxAppendSize-offset)
		_, err := reader.Next(offset, MaxAppendSize-offset)
		require.NoError(t, err)
	}
	require.Zero(t, system.missCount)
	require.Equal(t, 1, system.prefetchCount)
}

func TestRangeOfAnExtentIsOneRead(t *testing.T) {
	system := &countingFS{FS: vfs.NewMemory(1)}
	r := openReplica(t, system)
	content := mustStore(t, r, 1, ExtentSize)
	reader, err := r.Open(1)
	require.NoError(t, err)
	defer reader.Close()
	system.readCount.Store(0)
	actual, err := reader.Next(1_234_567, MaxReadLength)
	require.NoError(t, err)
	require.Equal(t, content[1_234_567:][:MaxReadLength], actual)
	require.EqualValues(t, 1, system.readCount.Load())
}
