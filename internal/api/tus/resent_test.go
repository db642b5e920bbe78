package tus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

func TestComparisonIsNotRefusedAtTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &store{Config: Config{Buffers: bufferpool.NewBudget(1)}, unreservedComparisons: make(chan struct{}, 1)}
		require.NoError(t, s.Buffers.Reserve(1, bufferpool.ShareRequest))
		unreserve, err := s.reserveComparison(t.Context())
		require.NoError(t, err)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = s.reserveComparison(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		// The end of either a comparison or another request admits the next comparison.
		for _, release := range []func(){unreserve, func() { s.Buffers.Unreserve(1) }} {
			time.AfterFunc(time.Minute, release)
			unreserve, err = s.reserveComparison(t.Context())
			require.NoError(t, err)
		}
		unreserve()
		require.Zero(t, s.Buffers.GetUsedBytes())
	})
}
