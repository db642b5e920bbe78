package storage

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

func TestFilesOfEverySizeRoundTrip(t *testing.T) {
	t.Run("streamed", func(t *testing.T) { testRoundTrips(t, true) })
	t.Run("appended", func(t *testing.T) { testRoundTrips(t, false) })
}

func TestChunkRecordsOfEverySizeAreRead(t *testing.T) {
	r, random, files := openReplica(t, vfs.NewMemory(1)), rand.New(rand.NewPCG(1, 1)), map[uint32][]byte{}
	for key, size := range []int{chunkRecordSize - 1, chunkRecordSize, chunkRecordSize + 1, 2 * chunkRecordSize, ExtentSize + 12345, MaxAppendSize} {
		files[uint32(key)] = mustStoreChunkRecords(t, r, uint32(key), size)
	}
	for range 2 {
		requireFiles(t, r, files)
		for key := range uint32(len(files)) {
			reader, err := r.Open(key)
			require.NoError(t, err)
			requireRandomRanges(t, reader, files[key], random)
			require.NoError(t, reader.Close())
		}
		require.NoError(t, r.Compact(t.Context(), nil))
	}
}

func requireRandomRanges(t *testing.T, reader *Reader, content []byte, random *rand.Rand) {
	size := len(content)
	for range 30 {
		start := random.IntN(size + 1)
		length := random.IntN(size + 10)
		var output bytes.Buffer
		_, err := reader.WriteRange(&output, int64(start), int64(length))
		require.NoError(t, err)
		require.True(t, bytes.Equal(content[start:min(start+length, size)], output.Bytes()), "size %d range %d+%d", size, start, length)
	}
	count, err := reader.ReadAt(make([]byte, size+1), 0)
	require.Equal(t, size, count)
	require.ErrorIs(t, err, io.EOF)
}

func testRoundTrips(t *testing.T, isStreamed bool) {
	options := makeOptions(vfs.OS{})
	options.Directory, options.DirectLargeFiles = t.TempDir(), !isStreamed
	r := openReplicaWith(t, options)
	sizes := []int{0, 1, extentBlockSize, blockSize - 1, blockSize, blockSize + 1, 64 << 10, MaxReadLength + 1,
		chunkRecordSize - 1, chunkRecordSize, chunkRecordSize + 1, ExtentSize + 12345, MaxAppendSize}
	attributes := Attributes{Name: strings.Repeat("é", 2000), ContentType: "image/jpeg", ModifiedAt: 1_800_000_000}
	checkFiles := func() {
		random := rand.New(rand.NewPCG(1, 1))
		for key, size := range sizes {
			content := makeContent(uint32(key), size)
			reader, err := r.Open(uint32(key))
			require.NoError(t, err)
			require.Equal(t, FileInfo{attributes, int64(size), crc32.Checksum(content, castagnoli), makeDigest(content)}, reader.Info())
			require.NoError(t, checkFile(r, uint32(key), content))
			requireRandomRanges(t, reader, content, random)
			require.NoError(t, reader.Close())
		}
	}
	for key, size := range sizes {
		content := makeContent(uint32(key), size)
		store := r.Append
		if isStreamed {
			store = func(upload Upload, parts ...[]byte) (FileInfo, error) { return streamFile(r, upload, parts...) }
		}
		_, err := store(Upload{Key: uint32(key), Attributes: attributes, Digest: makeDigest(content)}, content[:size/3], nil, content[size/3:])
		require.NoError(t, err)
	}
	checkFiles()
	stats := r.GetStats()
	require.Equal(t, len(sizes), stats.FileCount)
	require.Less(t, stats.GarbageBytes, int64(len(sizes)*vfs.PageSize), "more than the padding of direct writes")
	require.NoError(t, r.Disk().Close())
	r = openReplicaWith(t, options)
	checkFiles()
	require.Equal(t, len(sizes), r.GetStats().FileCount)
}

func TestKeyHoldsOneContent(t *testing.T) {
	r := openReplica(t, vfs.NewMemory(1))
	first, second := []byte("first"), []byte("second")
	appendFile := func(mode Mode, content []byte) error {
		_, err := r.Append(Upload{Key: 1, Mode: mode}, content)
		return err
	}
	require.ErrorIs(t, appendFile(Confirm, first), ErrNotFound)
	_, err := r.Append(Upload{Key: 1, ExpectedChecksum: new(crc32.Checksum(first, castagnoli))}, second)
	require.ErrorIs(t, err, ErrChecksumMismatch)
	requireReadError(t, r, 1, ErrNotFound)

	_, err = r.Append(Upload{Key: 1, Attributes: Attributes{Name: "original"}}, first)
	require.NoError(t, err)
	size := r.GetStats().SizeBytes
	info, err := r.Append(Upload{Key: 1, Attributes: Attributes{Name: "retry"}}, first)
	require.NoError(t, err)
	require.Equal(t, "original", info.Name)
	require.NoError(t, appendFile(Confirm, first))
	require.ErrorIs(t, appendFile(Create, first), ErrConflict)
	require.ErrorIs(t, appendFile(Claim, []byte("other")), ErrConflict)
	_, err = r.Append(Upload{Key: 1, Digest: Digest{1}}, first)
	require.ErrorIs(t, err, ErrConflict)
	require.ErrorIs(t, appendFile(Confirm, second), ErrConflict)
	require.Equal(t, size, r.GetStats().SizeBytes)

	require.NoError(t, appendFile(Replace, second))
	require.NoError(t, checkFile(r, 1, second))
	require.Equal(t, size, r.GetStats().GarbageBytes)

	require.NoError(t, r.Delete([]uint32{1, 5}))
	for _, mode := range []Mode{Claim, Confirm, Replace} {
		require.ErrorIs(t, appendFile(mode, second), ErrDeleted)
	}
	requireReadError(t, r, 5, ErrDeleted)
	info, err = r.Stat(1)
	require.ErrorIs(t, err, ErrDeleted)
	require.EqualValues(t, len(second), info.Size)
	stored, deleted, err := r.ListKeys()
	require.NoError(t, err)
	require.Zero(t, stored.Count())
	require.Equal(t, bitmap.Bitmap{1<<1 | 1<<5}, deleted)
}

func TestLimitsAreEnforced(t *testing.T) {
	r := openReplica(t, vfs.NewMemory(1))
	tooLong := strings.Repeat("x", MaxAttributeLength+1)
	for _, upload := range []Upload{{Key: MaxKey + 1}, {Attributes: Attributes{Name: tooLong}}, {Attributes: Attributes{ContentType: tooLong}}} {
		_, err := r.Append(upload, nil)
		require.ErrorIs(t, err, ErrTooLarge)
	}
	_, err := r.Append(Upload{}, make([]byte, MaxAppendSize+1))
	require.ErrorIs(t, err, ErrTooLarge)
	w := r.NewWriter()
	defer w.Close()
	w.size.Store(MaxFileSize - chunkRecordSize)
	_, err = w.Write(make([]byte, chunkRecordSize+1))
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = w.Commit(Upload{})
	require.ErrorIs(t, err, ErrTooLarge)
}

// blockNextSync returns a channel that is closed when the next sync starts, a
// function that lets it proceed, and the count of syncs.
func blockNextSync(memory *vfs.Memory) (<-chan struct{}, func(), *atomic.Int64) {
	started, release := make(chan struct{}), make(chan struct{})
	var syncCount atomic.Int64
	memory.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync && syncCount.Add(1) == 1 {
			close(started)
			<-release
		}
		return nil
	})
	return started, func() { close(release) }, &syncCount
}

func TestQueuedAppendsShareOneSync(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	started, release, syncCount := blockNextSync(memory)
	var pending sync.WaitGroup
	var storedCount, conflictCount int
	startAppend := func(key uint32, content []byte) {
		pending.Add(1)
		r.StartAppend(Upload{Key: key}, [][]byte{content}, func(_ FileInfo, err error) {
			if err == nil {
				storedCount++
			} else if errors.Is(err, ErrConflict) {
				conflictCount++
			}
			pending.Done()
		})
	}
	startAppend(0, nil)
	<-started
	requireReadError(t, r, 0, ErrNotFound) // written, but not yet durable
	for key := uint32(1); key <= 500; key++ {
		startAppend(key, []byte("first"))
		startAppend(key, []byte("other"))
		startAppend(key, []byte("first"))
	}
	release()
	pending.Wait()
	require.Equal(t, 1001, storedCount)
	require.Equal(t, 500, conflictCount)
	require.EqualValues(t, 2, syncCount.Load())
	require.Equal(t, 501, r.GetStats().FileCount)
}

func TestAppendQueueIsBounded(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	content := mustStore(t, r, 0, chunkRecordSize)
	started, release, _ := blockNextSync(memory)
	r.StartAppend(Upload{Key: 1}, nil, func(FileInfo, error) {})
	<-started
	var refusedCount atomic.Int64
	for range defaultMaxQueuedBytes/chunkRecordSize + 10 {
		r.StartAppend(Upload{Key: 0}, [][]byte{content}, func(_ FileInfo, err error) {
			if errors.Is(err, ErrOverloaded) {
				refusedCount.Add(1)
			}
		})
	}
	require.EqualValues(t, 10, refusedCount.Load())
	release()
	require.NoError(t, r.Delete(nil))
	mustStore(t, r, 2, 10)
}

func TestStalledUploadBlocksNobody(t *testing.T) {
	r := openReplica(t, vfs.NewMemory(1))
	content := makeContent(1, 3*chunkRecordSize)
	stalled, losing := r.NewWriter(), r.NewWriter()
	defer stalled.Close()
	defer losing.Close()
	_, err := stalled.Write(content[:2*chunkRecordSize+5])
	require.NoError(t, err)
	_, err = losing.Write(content[1:])
	require.NoError(t, err)
	require.Zero(t, r.GetStats().GarbageBytes)

	mustStore(t, r, 1, 3*chunkRecordSize)
	require.NoError(t, r.Compact(t.Context(), nil))
	_, err = losing.Commit(Upload{Key: 1})
	require.ErrorIs(t, err, ErrConflict)
	_, err = stalled.Write(content[2*chunkRecordSize+5:])
	require.NoError(t, err)
	_, err = stalled.Commit(Upload{Key: 2})
	require.NoError(t, err)
	requireFiles(t, r, map[uint32][]byte{1: content, 2: content})
	require.NoError(t, losing.Close())
	require.EqualValues(t, computeChunkSpace(len(content)-extentBlockSize), r.GetStats().GarbageBytes)
}

// countingFS counts the reads of the files that it opens.
type countingFS struct {
	vfs.FS
	readCount, readBytes, openCount, maxOpenCount atomic.Int64
}

type countingFile struct {
	vfs.File
	system *countingFS
}

func (c *countingFS) OpenFile(name string, flags int) (vfs.File, error) {
	file, err := c.FS.OpenFile(name, flags)
	if err != nil {
		return nil, err
	}
	c.maxOpenCount.Store(max(c.maxOpenCount.Load(), c.openCount.Add(1)))
	return countingFile{file, c}, nil
}

func (f countingFile) ReadAt(output []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(output, offset)
	f.system.readCount.Add(1)
	f.system.readBytes.Add(int64(count))
	return count, err
}

func (f countingFile) Close() error {
	f.system.openCount.Add(-1)
	return f.File.Close()
}

func TestReadsCostWhatTheyReturn(t *testing.T) { runInEachFormat(t, testReadsCostWhatTheyReturn) }

func testReadsCostWhatTheyReturn(t *testing.T, storeContent storeFunction) {
	system := &countingFS{FS: vfs.NewMemory(1)}
	r := openReplica(t, system)
	small := storeContent(t, r, 1, 64<<10)
	large := storeContent(t, r, 2, 8*chunkRecordSize)
	require.NoError(t, r.checkpoint())

	system.readCount.Store(0)
	require.NoError(t, checkFile(r, 1, small))
	require.EqualValues(t, 2, system.readCount.Load())

	system.readBytes.Store(0)
	reader, err := r.Open(2)
	require.NoError(t, err)
	defer reader.Close()
	content, err := reader.Next(5*chunkRecordSize+100, 1000)
	require.NoError(t, err)
	require.Equal(t, large[5*chunkRecordSize+100:][:1000], content)
	require.Less(t, system.readBytes.Load(), int64(blockSize+2048))
}

func TestSizeComesFromTheIndex(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	_, err := r.Append(Upload{Key: 1, Attributes: Attributes{Name: "photo.jpg"}}, make([]byte, 300_000))
	require.NoError(t, err)
	mustStore(t, r, 2, 400_000)
	require.NoError(t, errors.Join(r.Delete([]uint32{1}), r.checkpoint()))
	size, err := r.GetSize(2)
	require.NoError(t, err)
	require.EqualValues(t, 400_000, size, "a streamed file")

	editFile(t, memory, testSegmentPath, func([]byte) []byte { return nil })
	size, err = r.GetSize(1)
	require.ErrorIs(t, err, ErrDeleted)
	require.EqualValues(t, 300_000, size)
}

func TestCorruptBytesAreNeverReturned(t *testing.T) {
	runInEachFormat(t, testCorruptBytesAreNeverReturned)
}

func testCorruptBytesAreNeverReturned(t *testing.T, storeContent storeFunction) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	small, large, badHeader := storeContent(t, r, 1, 1000), storeContent(t, r, 2, 3*chunkRecordSize), storeContent(t, r, 3, 1000)
	flipByte(t, memory, testSegmentPath, small[:32], 500)
	flipByte(t, memory, testChunksPath, large[chunkRecordSize+blockSize:][:32], 0)
	flipByte(t, memory, testSegmentPath, badHeader[:32], -10)

	for range 2 {
		for key := uint32(1); key <= 3; key++ {
			requireReadError(t, r, key, ErrCorrupt)
		}
		reader, err := r.Open(2)
		require.NoError(t, err)
		_, err = reader.Next(chunkRecordSize+blockSize+100, 1)
		require.ErrorIs(t, err, ErrCorrupt)
		intact, err := reader.Next(chunkRecordSize+2*blockSize, 100)
		require.NoError(t, err)
		require.Equal(t, large[chunkRecordSize+2*blockSize:][:100], intact)
		require.NoError(t, reader.Close())
		_, err = r.Append(Upload{Key: 3}, []byte("other"))
		require.ErrorIs(t, err, ErrCorrupt, "a key whose digest is unreadable must not be claimed again")
		require.NoError(t, r.Compact(t.Context(), nil))
	}

	files := map[uint32][]byte{1: small, 2: large, 3: badHeader}
	for key, content := range files {
		_, err := storeFile(r, Upload{Key: key, Mode: Replace}, content)
		require.NoError(t, err)
	}
	requireFiles(t, r, files)
	require.Equal(t, 3, r.GetStats().FileCount)
}

func TestChunkOfAnotherFileIsRejected(t *testing.T) {
	runInEachFormat(t, testChunkOfAnotherFileIsRejected)
}

func testChunkOfAnotherFileIsRejected(t *testing.T, storeContent storeFunction) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	storeContent(t, r, 1, chunkRecordSize)
	require.NoError(t, r.Disk().Close())
	require.NoError(t, memory.Remove(testChunksPath))
	r = openReplica(t, memory)
	require.NoError(t, checkFile(r, 2, storeContent(t, r, 2, chunkRecordSize))) // at the location of the lost chunk
	requireReadError(t, r, 1, ErrCorrupt)
}

func TestIndexEntryForAnotherFileIsRejected(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	for key := range uint32(3) {
		mustStore(t, r, key, 100)
	}
	require.NoError(t, r.checkpoint())
	other, err := r.findEntry(0)
	require.NoError(t, err)
	editFile(t, memory, testIndexPath, func(index []byte) []byte {
		// The block passes its own check.
		indexBlock(index[sectorSize:][:sectorSize]).encode(r.salt, r.index.blocks[0], []keyedEntry{{0, other}, {1, other}})
		return index
	})
	requireReadError(t, r, 1, ErrCorrupt)
	editFile(t, memory, testIndexPath, func(index []byte) []byte {
		index[sectorSize+checksumSize] += 2 << 2 // moves the first entry to key 2
		return index
	})
	requireReadError(t, r, 2, ErrCorrupt)
}
