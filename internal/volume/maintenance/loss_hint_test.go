package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRecurringLossHintsDelayTheComparison(t *testing.T) {
	var r reconciliation
	now := time.Now()
	for _, expectedDelay := range []time.Duration{0, minRetryDelay, 2 * minRetryDelay} { // The first hint precedes the first run.
		r.requestAfterLoss(now)
		require.Equal(t, now.Add(expectedDelay), r.due)
		now = r.due
		r.due, r.lastEnd = time.Time{}, now
	}
	now = now.Add(time.Hour)
	r.requestAfterLoss(now)
	require.Equal(t, now, r.due)
}
