package tus

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/schema"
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

func TestReadErrorInARefusedPartIsNotTheEndOfTheBody(t *testing.T) {
	u := &upload{store: &store{}, row: &schema.Upload{Offset: 1}}
	failing := iotest.ErrReader(io.ErrUnexpectedEOF)
	require.ErrorIs(t, u.checkRefusedBytes(t.Context(), io.MultiReader(strings.NewReader("part"), failing), strings.NewReader("rest")), errUncomparedContent)
	require.NoError(t, u.checkRefusedBytes(t.Context(), strings.NewReader("part"), failing))
}
