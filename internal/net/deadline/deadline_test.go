package deadline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const timeout = 32 * time.Second

// newRecorded returns a deadline, and each expiry that it has set, relative to the time of this call.
func newRecorded() (*Coarse, *[]time.Duration) {
	start, expiries := time.Now(), new([]time.Duration)
	return new(NewCoarse(func(expiry time.Time) error {
		*expiries = append(*expiries, expiry.Sub(start))
		return nil
	})), expiries
}

func TestExtendMovesOnlyOutsideTheTolerance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deadline, expiries := newRecorded()
		for range 3 {
			deadline.Extend(timeout)
			time.Sleep(time.Second)
		}
		deadline.Extend(time.Second)
		require.Equal(t, []time.Duration{timeout, timeout + 2*time.Second, 4 * time.Second}, *expiries)
	})
}

func TestPinOverridesTheTimeoutOfExtend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deadline, expiries := newRecorded()
		deadline.Pin(time.Now().Add(timeout))
		require.Empty(t, *expiries)
		deadline.Extend(time.Second)
		deadline.Extend(time.Second)
		require.Equal(t, []time.Duration{timeout}, *expiries)

		deadline.Unpin()
		deadline.Extend(time.Second)
		require.Equal(t, []time.Duration{timeout, time.Second}, *expiries)
	})
}
