package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestStalledApplierKeepsOnlyRecentDeliveries(t *testing.T) {
	p, now := newProgress(0), time.Now()
	var deliveries []*delivery
	var results []*schema.Result
	for sequence := range uint64(100) {
		now = now.Add(timeouts.Request / 10)
		deliveries, results = append(deliveries, p.recordDelivery(sequence+1, now)), append(results, &schema.Result{})
		require.Equal(t, sequence > 5, p.isLagging(now))
	}
	require.Len(t, p.pending, 11)
	p.recordResults(results[:98])
	require.False(t, p.isLagging(now))
	require.Nil(t, deliveries[88].result)
	require.Same(t, results[97], deliveries[97].result)
	p.recordSnapshot(200)
	require.True(t, p.isLagging(now))
}
