package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// storeFunction is mustStore or mustStoreChunkRecords.
type storeFunction func(t testing.TB, r *ReplicaStore, key uint32, size int) []byte

// runInEachFormat runs a test with chunk records, and with extents.
func runInEachFormat(t *testing.T, test func(*testing.T, storeFunction)) {
	t.Run("chunk records", func(t *testing.T) { test(t, mustStoreChunkRecords) })
	t.Run("extents", func(t *testing.T) { test(t, mustStore) })
}

// mustStoreChunkRecords is mustStore in the layout of release 0.1.0.
func mustStoreChunkRecords(t testing.TB, r *ReplicaStore, key uint32, size int) []byte {
	content, w := makeContent(key, size), r.NewWriter()
	defer w.Close()
	w.kind = kindFile
	rest := content
	for ; len(rest) >= chunkRecordSize; rest = rest[chunkRecordSize:] {
		payload := rest[:chunkRecordSize]
		start, err := w.allocateChunkLocked(len(payload))
		require.NoError(t, err)
		h := encodeHeader(&headerFields{kind: kindChunk, uploadID: w.uploadID, precedingLength: w.chunksLength, precedingChecksum: w.chunksChecksum}, payload)
		padding := make([]byte, vfs.PageSize-len(h))
		headerLocation := start + location(len(padding))
		h.bind(r.salt, headerLocation)
		w.chunks, w.chunksLength, w.chunksChecksum = append(w.chunks, headerLocation), h.getFileSize(), h.getFinalChecksum()
		staging := r.disk.getStagingBuffer()
		require.NoError(t, r.writeChunkPages(start, padToPage(append(append(append(staging.Bytes[:0], padding...), h...), payload...)), false))
		staging.Release()
	}
	w.appendPendingLocked(rest)
	_, err := w.Commit(Upload{Key: key, Digest: makeDigest(content)})
	require.NoError(t, err)
	return content
}
