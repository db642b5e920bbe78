package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestLateCommitsDoNotHideATruncatedChunkFile(t *testing.T) {
	require.True(t, detectTruncationAfterLateCommits(t, true))
}

func TestLateCommitsDoNotHideATruncatedChunkFileOfClusterVersion2(t *testing.T) {
	require.True(t, detectTruncationAfterLateCommits(t, false))
}

func detectTruncationAfterLateCommits(t *testing.T, hasWatermark bool) (isDetected bool) {
	const garbageKey, truncatedKey, fileSize = lastFileCount, lastFileCount + 1, 1<<20 + 5000
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	mustStore(t, r, garbageKey, fileSize)
	r.StartDelete([]uint32{garbageKey})
	content, writers := makeContent(0, fileSize), make([]*Writer, lastFileCount)
	for index := range writers {
		writers[index] = r.NewWriter()
		_, err := writers[index].Write(content)
		require.NoError(t, err)
		writers[index].Flush()
	}
	mustStore(t, r, truncatedKey, fileSize)
	for index, writer := range writers {
		_, err := writer.Commit(Upload{Key: uint32(index), Digest: makeDigest(content)})
		require.NoError(t, err)
		require.NoError(t, writer.Close())
	}
	if !hasWatermark {
		r.chunkWatermark.Store(0)
	}
	require.NoError(t, r.disk.Close())
	r = openReplica(t, memory)
	mustStore(t, r, truncatedKey+1, 1)
	keys, err := r.ListKeysAtRisk()
	require.NoError(t, err)
	require.Zero(t, keys.Count())
	require.NoError(t, r.disk.Close())
	editFile(t, memory, testChunksPath, func(stored []byte) []byte { return stored[:len(stored)-2*vfs.PageSize] })
	r = openReplica(t, memory)
	require.False(t, r.isWatermarkIncomplete)
	keys, err = r.ListKeysAtRisk()
	require.NoError(t, err)
	requireReadError(t, r, truncatedKey, ErrCorrupt)
	return keys.Contains(truncatedKey)
}
