package storage

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestStreamSurvivesPausesReadsAndCompactions(t *testing.T) {
	for seed := range uint64(3) {
		t.Log("seed", seed)
		options := makeOptions(vfs.OS{}) // The kernel must keep direct writes and cached reads coherent.
		options.Directory = t.TempDir()
		testInterruptedStream(t, openReplicaWith(t, options), rand.New(rand.NewPCG(seed, 0)))
	}
}

func testInterruptedStream(t *testing.T, r *ReplicaStore, random *rand.Rand) {
	content := makeContent(1, 2*ExtentSize+random.IntN(ExtentSize))
	w := r.NewWriter()
	defer w.Close()
	readBack := func() {
		start := w.Size() - random.Int64N(min(w.Size(), ExtentSize/2)+1)
		output := make([]byte, w.Size()-start+1)
		count, err := w.ReadAt(output, start)
		require.ErrorIs(t, err, io.EOF)
		require.True(t, bytes.Equal(content[start:w.Size()], output[:count]), "bytes %d to %d differ", start, w.Size())
	}
	for rest := content; len(rest) > 0; {
		count, err := w.Write(rest[:min(len(rest), random.IntN(1<<(10+random.IntN(13))))])
		require.NoError(t, err)
		rest = rest[count:]
		switch random.IntN(8) {
		case 0:
			require.NoError(t, r.Compact(t.Context(), nil))
		case 1, 2:
			w.Flush()
		case 3, 4:
			readBack()
		}
	}
	readBack()
	_, err := w.Commit(Upload{Key: 1, Mode: Confirm})
	require.ErrorIs(t, err, ErrNotFound)
	_, err = w.Commit(Upload{Key: 1})
	require.NoError(t, err)
	require.NoError(t, checkFile(r, 1, content))
	require.Equal(t, []uint32{1}, runScrub(t, r, nil).intactKeys)
	require.NoError(t, r.Compact(t.Context(), nil))
	readBack()
	require.NoError(t, w.Close())
	_, err = w.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, errWriterFinished)
}

func TestSlowStreamsKeepNoStagingBufferAndStayContiguous(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		const partLength, partCount = 100_000, 3
		content, writers := makeContent(1, partLength*partCount), []*Writer{r.NewWriter(), r.NewWriter()}
		for index := range partCount {
			for _, w := range writers {
				_, err := w.Write(content[index*partLength:][:partLength])
				require.NoError(t, err)
				time.Sleep(maxStagingDelay)
				synctest.Wait()
				require.Nil(t, w.extent.staging)
				require.Len(t, w.chunks, 1)
			}
		}
		for key, w := range writers {
			_, err := w.Commit(Upload{Key: uint32(key)})
			require.NoError(t, err)
			require.NoError(t, checkFile(r, uint32(key), content))
		}
		require.Zero(t, r.GetStats().GarbageBytes)
		require.InEpsilon(t, 2*len(content), getUsedBytes(memory), 0.03, "the unused room of the extents was not freed")
	})
}

func TestUnfinishedStreamIsVerifiedWhenItIsReadBack(t *testing.T) {
	memory := vfs.NewMemory(1)
	w := openReplica(t, memory).NewWriter()
	defer w.Close()
	content := makeContent(1, 3*extentBlockSize)
	_, err := w.Write(content)
	require.NoError(t, err)
	w.Flush()
	editFile(t, memory, testChunksPath, func(extent []byte) []byte {
		copy(extent, extent[locateChecksum(extentBlockSize):]) // Every block keeps its checksums.
		return extent
	})
	_, err = w.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestSizedWriterStoresOneRecord(t *testing.T) {
	r := openReplica(t, vfs.NewMemory(1))
	content := makeContent(1, MaxAppendSize)
	w := r.NewSizedWriter(MaxAppendSize)
	defer w.Close()
	_, err := w.Write(content)
	require.NoError(t, err)
	_, err = w.Commit(Upload{Key: 1})
	require.NoError(t, err)
	require.NoError(t, checkFile(r, 1, content))
	require.Zero(t, r.segments[0].chunksEnd)
}
