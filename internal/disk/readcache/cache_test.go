package readcache

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const blocksPerSlab = slabSize / BlockSize

// testContent is one file, whose last block is short.
var testContent = func() []byte {
	content := make([]byte, 24*BlockSize+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}()

func getExpected(index uint32) []byte {
	return testContent[index*BlockSize : min(int(index+1)*BlockSize, len(testContent))]
}

// readBlock reads as a server does, and returns nil for a read that goes to the disk.
func readBlock(cache *Cache, index uint32, readLength int) *Block {
	if block := cache.Get(Key{Block: index}); block != nil {
		return block
	}
	return cache.RecordMiss(Key{Block: index}, readLength, &storage.FileInfo{Size: int64(len(testContent))}, bytes.NewReader(testContent))
}

func makePopular(cache *Cache, index uint32) (isCached bool) {
	block := readBlock(cache, index, popularReadCount*BlockSize)
	defer block.Release()
	return block != nil
}

func isCached(cache *Cache, index uint32) bool {
	block := cache.Get(Key{Block: index})
	defer block.Release()
	return block != nil
}

// runWithCache runs test on a simulated clock, and checks that all memory is freed afterwards.
func runWithCache(t *testing.T, slabCount int64, test func(*testing.T, *Cache)) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(slabCount * slabSize)
		test(t, cache)
		time.Sleep(maxSlabAge)
		synctest.Wait()
		require.Zero(t, cache.GetUsedBytes())
		require.Empty(t, cache.blocks)
	})
}

func TestOnlyPopularBlocksAreCached(t *testing.T) {
	runWithCache(t, 1, func(t *testing.T, cache *Cache) {
		for range 16 {
			require.Nil(t, readBlock(cache, 0, BlockSize/16), "one pass in small ranges")
		}
		for range 2 * popularReadCount {
			time.Sleep(popularityWindow)
			require.Nil(t, readBlock(cache, 1, BlockSize), "one read in each window")
		}
		require.Zero(t, cache.GetUsedBytes())
		for range popularReadCount - 1 {
			require.Nil(t, readBlock(cache, 24, 100))
		}
		block := readBlock(cache, 24, 100)
		require.Equal(t, getExpected(24), block.Content)
		block.Release()
		require.True(t, isCached(cache, 24))
	})
}

func TestZeroCapacityCachesNothing(t *testing.T) {
	require.False(t, makePopular(New(0), 0))
}

func TestFailedFillIsNotCached(t *testing.T) {
	runWithCache(t, 1, func(t *testing.T, cache *Cache) {
		truncated := bytes.NewReader(testContent[:100])
		require.Nil(t, cache.RecordMiss(Key{}, popularReadCount*BlockSize, &storage.FileInfo{Size: BlockSize}, truncated))
		require.False(t, isCached(cache, 0))
		require.True(t, makePopular(cache, 0))
	})
}

func TestFullCacheEvictsOnlyAnOldSlab(t *testing.T) {
	runWithCache(t, 2, func(t *testing.T, cache *Cache) {
		for index := range uint32(2 * blocksPerSlab) {
			require.True(t, makePopular(cache, index))
		}
		require.False(t, makePopular(cache, 20))
		time.Sleep(minSlabAge)
		require.True(t, makePopular(cache, 20))
		require.False(t, isCached(cache, 0))
		require.True(t, isCached(cache, blocksPerSlab))
		require.EqualValues(t, 2*slabSize, cache.GetUsedBytes())
	})
}

func TestBlockInUseSurvivesEvictionAndCountsTowardTheCapacity(t *testing.T) {
	runWithCache(t, 1, func(t *testing.T, cache *Cache) {
		block := readBlock(cache, 3, popularReadCount*BlockSize)
		cache.Clear()
		require.False(t, makePopular(cache, 4))
		require.True(t, bytes.Equal(getExpected(3), block.Content))
		block.Release()
		require.True(t, makePopular(cache, 4))
	})
}

func TestConcurrentReadsAndEvictionsReturnTheRightBytes(t *testing.T) {
	cache := New(3 * slabSize)
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for count := range 100 {
				index := rand.Uint32N(25)
				if block := readBlock(cache, index, 2*BlockSize); block != nil {
					assert.True(t, bytes.Equal(getExpected(index), block.Content), "block %d", index)
					block.Release()
				}
				if count%30 == 0 {
					cache.Clear()
				}
			}
		})
	}
	readers.Wait()
	cache.Clear()
	require.Zero(t, cache.GetUsedBytes())
}
