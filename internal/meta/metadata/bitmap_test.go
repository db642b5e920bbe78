package metadata

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

func TestBitmapMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set bitmap
	expected := make(map[uint32]bool)
	for range 20_000 {
		key := random.Uint32N([]uint32{5000, fileid.KeyLimit}[random.IntN(2)])
		added := set.addWord(key/keysPerWord, 1<<(key%keysPerWord))
		require.Equal(t, !expected[key], added != 0, "key %d", key)
		expected[key] = true
	}
	decoded, err := decodeBitmap(set.appendTo(nil))
	require.NoError(t, err)
	dense := decoded.dense()
	for key := range uint32(200_000) {
		require.Equal(t, expected[key], decoded.contains(key), "key %d", key)
		require.Equal(t, expected[key], dense[key/keysPerWord]>>(key%keysPerWord)&1 != 0, "key %d", key)
	}
	var keys []uint32
	for wordIndex, word := range decoded.allWords() {
		for _, key := range (&DeleteFiles{Volumes: []uint32{1}, WordIndexes: []uint32{wordIndex}, Words: []uint64{word}}).All() {
			keys = append(keys, key)
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(expected)), keys)
}

func TestBitmapCostsNothingForUnusedKeys(t *testing.T) {
	var set bitmap
	set.addWord(wordIndexEnd-1, 1)
	require.Equal(t, 1, cap(set.blocks))
}

func TestSharedBitmapsChangeIndependently(t *testing.T) {
	var first, second bitmap
	first.addWord(0, 1)
	second.addWord(0, 1)
	second.shareIfEqual(&first)
	require.Same(t, &first.blocks[0], &second.blocks[0])
	first.addWord(0, 2)
	second.addWord(0, 4)
	second.shareIfEqual(&first)
	require.Equal(t, []uint64{3, 5}, []uint64{first.getWord(0), second.getWord(0)})
}

func TestDecodeBitmapRejectsBadBlocks(t *testing.T) {
	var set bitmap
	set.addWord(0, 1)
	encoded := set.appendTo(nil)
	_, err := decodeBitmap(encoded[1:])
	require.ErrorContains(t, err, "not a multiple")
	_, err = decodeBitmap(slices.Repeat(encoded, 2))
	require.ErrorContains(t, err, "out of order")
}

func TestTableFreesEmptyPages(t *testing.T) {
	var values table[uint32]
	ids := []uint32{1, tablePageSize, 3*tablePageSize + 7}
	for index, id := range ids {
		values.set(id, &ids[index])
	}
	values.delete(tablePageSize)
	require.Nil(t, values.getPages()[1].Load())
	require.Nil(t, values.get(tablePageSize))
	require.Equal(t, map[uint32]*uint32{ids[0]: &ids[0], ids[2]: &ids[2]}, maps.Collect(values.all()))
	require.Equal(t, map[uint32]*uint32{ids[2]: &ids[2]}, maps.Collect(values.from(2)))
}
