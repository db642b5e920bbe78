package async

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lifetime, fetchDuration = 4 * time.Second, 100 * time.Millisecond
		var fetchCount atomic.Int32
		var isFailing atomic.Bool
		errFetch := errors.New("fetch failed")
		lease := NewLease(lifetime, func() (int32, error) {
			if time.Sleep(fetchDuration); isFailing.Load() {
				return 0, errFetch
			}
			return fetchCount.Add(1), nil
		})
		requireValue := func(expected int32, expectedAge time.Duration) {
			t.Helper()
			value, age, err := lease.Get(t.Context())
			require.NoError(t, err)
			require.Equal(t, []any{expected, expectedAge}, []any{value, age})
		}
		requireValue(1, fetchDuration)
		time.Sleep(time.Second)
		requireValue(1, time.Second+fetchDuration) // It starts a renewal, and does not wait.
		time.Sleep(2 * fetchDuration)
		requireValue(2, 2*fetchDuration)

		isFailing.Store(true)
		time.Sleep(lifetime - 2*fetchDuration)
		_, _, err := lease.Get(t.Context())
		require.ErrorIs(t, err, errFetch)
	})
}
