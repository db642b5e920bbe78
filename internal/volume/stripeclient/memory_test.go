package stripeclient

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
)

var widestCode = codec.Code{DataCount: 9, ParityCount: 6}

func newLimitedClient(limitBytes int64) *Client {
	return New(nil, Memory{Uploads: bufferpool.NewBudget(limitBytes / 4 * 3), Reads: bufferpool.NewBudget(limitBytes / 4)}, nil)
}

func TestAllPassesFitInAQuarterOfTheMemoryLimit(t *testing.T) {
	for _, limitBytes := range []int64{128 << 20, 1 << 30, 16 << 30} {
		c := newLimitedClient(limitBytes)
		var releases []func()
		for _, pass := range append(slices.Repeat([]Pass{RebuildPass}, RebuildConcurrency), EncodePass, VerifyPass) {
			rowCount, release, err := c.ReservePass(t.Context(), pass, widestCode)
			require.NoError(t, err)
			require.True(t, limitBytes < 16<<30 || rowCount == stripe.MaxBatchRowCount)
			releases = append(releases, release)
		}
		require.Positive(t, c.memory.Uploads.GetUsedBytes())
		require.LessOrEqual(t, c.memory.Uploads.GetUsedBytes(), limitBytes/4)
		for _, release := range releases {
			release()
		}
		require.Zero(t, c.memory.Uploads.GetUsedBytes())
	}
}

func TestPassWaitsWhileUploadsUseTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usedBytes = 90 << 20
		c, startTime := newLimitedClient(128<<20), time.Now()
		require.NoError(t, c.memory.Uploads.Reserve(usedBytes, bufferpool.ShareRequest))
		time.AfterFunc(time.Minute, func() { c.memory.Uploads.Unreserve(usedBytes) })
		_, _, err := c.ReservePass(t.Context(), RebuildPass, widestCode)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startTime), time.Minute)
	})
}

func TestDecodesOfClientsLeaveHalfOfTheReadMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLimitedClient(128 << 20)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var err error
		for err == nil {
			_, err = c.reserveDecode(ctx, ForClient, widestCode, storage.MaxReadLength)
		}
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Positive(t, c.memory.Reads.GetUsedFraction())
		require.LessOrEqual(t, c.memory.Reads.GetUsedFraction(), 0.5)
	})
}
