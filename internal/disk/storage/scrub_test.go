package storage

import (
	"context"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// scrubResult has the keys that a scrub reported, and the lengths of its reads.
type scrubResult struct {
	intactKeys, corruptKeys []uint32
	readLengths             []int
}

// runScrub scrubs all files of r. It calls beforeRead, unless nil, before each read.
func runScrub(t *testing.T, r *ReplicaStore, beforeRead func(readIndex int)) (result scrubResult) {
	t.Helper()
	stored, _, err := r.ListKeys()
	require.NoError(t, err)
	require.NoError(t, r.Scrub(t.Context(), stored, func(_ context.Context, byteCount int) error {
		if beforeRead != nil {
			beforeRead(len(result.readLengths))
		}
		result.readLengths = append(result.readLengths, byteCount)
		return nil
	}, func(key uint32, corruption error) {
		if corruption == nil {
			result.intactKeys = append(result.intactKeys, key)
		} else {
			require.ErrorIs(t, corruption, ErrCorrupt)
			result.corruptKeys = append(result.corruptKeys, key)
		}
	}))
	return result
}

func TestScrubReportsExactlyTheCorruptFiles(t *testing.T) {
	runInEachFormat(t, testScrubReportsExactlyTheCorruptFiles)
}

func testScrubReportsExactlyTheCorruptFiles(t *testing.T, storeContent storeFunction) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	sizes := []int{0, 100, 100, 100, maxUnchunkedLength, maxUnchunkedLength, 3 * chunkRecordSize, 3 * chunkRecordSize, 2*chunkRecordSize + 1, 2*chunkRecordSize + 1, 100}
	var contents [][]byte
	for key, size := range sizes {
		contents = append(contents, storeContent(t, r, uint32(key), size))
	}
	require.Len(t, runScrub(t, r, nil).intactKeys, len(sizes))

	flipByte(t, memory, testSegmentPath, contents[1], -10) // the header
	flipByte(t, memory, testSegmentPath, contents[3], 99)
	flipByte(t, memory, testSegmentPath, contents[5][:32], maxUnchunkedLength-1)
	flipByte(t, memory, testChunksPath, contents[7][chunkRecordSize:][:32], chunkRecordSize-1)
	flipByte(t, memory, testChunksPath, contents[9][chunkRecordSize:][:32], -2) // a checksum
	editFile(t, memory, testSegmentPath, func(log []byte) []byte { return log[:len(log)-1] })
	result := runScrub(t, r, nil)
	require.Equal(t, []uint32{1, 3, 5, 7, 9, 10}, result.corruptKeys)
	require.Equal(t, []uint32{0, 2, 4, 6, 8}, result.intactKeys)
}

func TestScrubReadsInLogOrderAndInBoundedSteps(t *testing.T) {
	r := openReplica(t, vfs.NewMemory(1))
	const fileCount = scrubBatchFileCount + 500
	for index := range uint32(fileCount) {
		mustStore(t, r, index^511, 1000)
	}
	mustStore(t, r, 10_000, 3*chunkRecordSize)
	result := runScrub(t, r, nil)
	require.Len(t, result.intactKeys, fileCount+1)
	var readBytes int64
	for _, length := range result.readLengths {
		require.LessOrEqual(t, length, scrubReadBytes)
		readBytes += int64(length)
	}
	require.InEpsilon(t, getLogStats(r).SizeBytes, readBytes, 0.02)
	require.LessOrEqual(t, int64(len(result.readLengths)), readBytes/scrubReadBytes+3)
}

func TestScrubFollowsCompactionAndSkipsDeletedFiles(t *testing.T) {
	// The five reads are the records, and then the first chunk of key 3.
	for compactionReadIndex := range 5 {
		r := openReplica(t, vfs.NewMemory(1))
		mustStore(t, r, 1, 100)
		mustStore(t, r, 3, 2*chunkRecordSize)
		mustStore(t, r, 2, 2*chunkRecordSize)
		result := runScrub(t, r, func(readIndex int) {
			if readIndex == compactionReadIndex {
				require.NoError(t, r.Delete([]uint32{2}))
				require.NoError(t, r.Compact(t.Context(), nil))
				r.disk.disposer.running.Wait()
			}
		})
		require.Empty(t, result.corruptKeys)
		require.Equal(t, []uint32{1, 3}, result.intactKeys)
	}
}

// badSectorFS fails the direct reads of a record file that include badOffset. Other
// reads succeed, as they do while the page is cached.
type badSectorFS struct {
	vfs.FS
	badOffset int64
}

type badSectorFile struct {
	vfs.File
	badOffset int64
}

func (b badSectorFS) OpenFile(name string, flags int) (vfs.File, error) {
	file, err := b.FS.OpenFile(name, flags)
	if err == nil && flags&vfs.Direct != 0 && strings.HasSuffix(name, segmentSuffix) {
		file = badSectorFile{file, b.badOffset}
	}
	return file, err
}

func (f badSectorFile) ReadAt(output []byte, offset int64) (int, error) {
	if offset <= f.badOffset && f.badOffset < offset+int64(len(output)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(output, offset)
}

func TestScrubFindsAnUnreadableSectorUnderACachedFile(t *testing.T) {
	const fileSize = 20_000
	r := openReplica(t, badSectorFS{vfs.NewMemory(1), 5 * fileSize / 2})
	files := map[uint32][]byte{}
	for key := range uint32(5) {
		files[key] = mustStore(t, r, key, fileSize)
	}
	requireFiles(t, r, files)
	result := runScrub(t, r, nil)
	require.Equal(t, []uint32{2}, result.corruptKeys)
	require.Equal(t, []uint32{0, 1, 3, 4}, result.intactKeys)
}
