package pebblestore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecentRowsAreCurrentAndBounded(t *testing.T) {
	const valueSize, keyCount = 64 << 10, 1000
	var cache recentRows
	random, padding, expected := rand.New(rand.NewPCG(1, 2)), make([]byte, valueSize+10_000), map[string]int{}
	hitCount := 0
	for step := range 10_000 {
		key := fmt.Sprint(random.IntN(keyCount))
		if value, isCached := cache.findRow([]byte(key)); isCached {
			require.Equal(t, expected[key], len(value), "key %s at step %d", key, step)
			hitCount++
		}
		written := row{isWritten: true}
		if random.IntN(3) > 0 {
			written.isFound, written.value = true, padding[:valueSize+step]
		}
		expected[key] = len(written.value)
		cache.recordRows(map[string]row{key: written})
		require.LessOrEqual(t, len(cache.current)+len(cache.previous), 2*(generationBytes/valueSize+1))
	}
	require.Positive(t, hitCount)
}
