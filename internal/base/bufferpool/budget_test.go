package bufferpool

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopyWaitsOnlyForOtherCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes = copyDivisor * MaxCopySize
		budget := NewBudget(limitBytes)
		require.NoError(t, budget.Reserve(limitBytes, ShareRequest))
		unreserve, err := budget.ReserveCopy(t.Context(), MaxCopySize)
		require.NoError(t, err)
		require.EqualValues(t, limitBytes+MaxCopySize, budget.GetUsedBytes())

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = budget.ReserveCopy(ctx, 1)
		require.ErrorIs(t, err, ErrExhausted)
		time.AfterFunc(time.Second, unreserve)
		_, err = budget.ReserveCopy(t.Context(), 1)
		require.NoError(t, err)
		require.EqualValues(t, limitBytes+1, budget.GetUsedBytes())
	})
}
