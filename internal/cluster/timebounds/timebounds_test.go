package timebounds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each of five nodes is right, slow, fast or silent.
func TestBoundsHoldWithAnyWrongMinority(t *testing.T) {
	now := time.Unix(18e8, 0)
	for states := range 1 << 10 {
		var readings []time.Time
		wrongCount := 0
		for index := range 5 {
			if state := states >> (2 * index) & 3; state < 3 {
				readings, wrongCount = append(readings, now.Add([]time.Duration{0, -time.Hour, time.Hour}[state])), wrongCount+min(state, 1)
			}
		}
		if len(readings) < 3 || wrongCount > 2 {
			continue
		}
		bounds := Compute(readings, 3)
		require.False(t, bounds.Earliest.After(now) || bounds.Latest.Before(now), readings)
		if len(readings)-wrongCount >= 3 {
			require.Equal(t, Bounds{Earliest: now, Latest: now}, bounds)
		}
	}
}
