package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// copyToSegments returns content in memory that starts misalignment bytes after a page boundary.
func copyToSegments(content []byte, misalignment int) [][]byte {
	memory := vfs.AllocateAligned(misalignment + len(content))[misalignment:]
	copy(memory, content)
	return slices.Collect(slices.Chunk(memory, bufferpool.SegmentSize))
}

func TestDirectBatchHasItsFilesAfterARebuild(t *testing.T) {
	// Misaligned, the batch is longer than its staging buffers.
	sizes := []int{ExtentSize, 100, MaxAppendSize, minPaddedLength, minPaddedLength - 1, ExtentSize + 1, ExtentSize - 1, 5000}
	for misalignment := range 2 {
		t.Run(fmt.Sprint("misalignment=", misalignment), func(t *testing.T) {
			options := makeOptions(vfs.OS{})
			options.Directory, options.Buffers = t.TempDir(), bufferpool.NewBudget(bufferpool.Unlimited)
			r := openReplicaWith(t, options)
			files := map[uint32][]byte{100: mustStore(t, r, 100, 1000)}
			var appends []*request
			for index, size := range sizes {
				key := uint32(index)
				files[key] = makeContent(key, size)
				appends = append(appends, &request{header: encodeHeader(&headerFields{kind: kindFile, key: key}, files[key]), payload: copyToSegments(files[key], misalignment)})
			}
			require.NoError(t, r.committer.commitAll(appends))
			require.Zero(t, r.tail%vfs.PageSize)
			require.Zero(t, options.Buffers.GetUsedBytes())
			files[101] = mustStore(t, r, 101, 1000)
			requireFiles(t, r, files)

			// A rebuild of the index steps over the padding.
			require.NoError(t, r.Disk().Close())
			require.NoError(t, vfs.OS{}.Remove(r.index.path))
			requireFiles(t, openReplicaWith(t, options), files)
		})
	}
}

func TestOnlyAColdPhotoIsWrittenFromItsOwnPages(t *testing.T) {
	for _, isCold := range []bool{false, true} {
		r, content := openReplica(t, vfs.NewMemory(1)), makeContent(1, 1<<20+17)
		_, err := r.Append(Upload{Key: 1, Digest: makeDigest(content), IsCold: isCold}, copyToSegments(content, 0)...)
		require.NoError(t, err)
		require.NoError(t, checkFile(r, 1, content))
		e, err := r.findEntry(1)
		require.NoError(t, err)
		payloadOffset := e.location.offset() + int64(e.recordLength) - int64(len(content))
		require.Equal(t, isCold, payloadOffset%vfs.PageSize == 0)
	}
}
