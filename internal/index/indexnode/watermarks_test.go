package indexnode

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestBarrierWaitsOnlyForEarlierGarbage(t *testing.T) {
	barrier := &garbageBarrier{startTimeMs: 100, lastRetentionEndMs: 200}
	for _, backlog := range []*schema.GarbageBacklog{
		{FirstRetentionEndMs: 200},
		{FirstRetentionEndMs: 201, OldestEndedUploadMs: 100},
		{FirstRetentionEndMs: 201, OldestEndedUploadMs: 101, FirstDueTimeMs: 250, LastDueTimeMs: 300},
		{FirstDueTimeMs: 300, LastDueTimeMs: 400},
	} {
		require.False(t, barrier.applyBacklog(backlog), "%v", backlog)
	}
	require.True(t, barrier.applyBacklog(&schema.GarbageBacklog{FirstDueTimeMs: 301, LastDueTimeMs: 500}))
}

func TestWatermarksStayFewAndProportionalToTheirAge(t *testing.T) {
	const endMs = 20_000_000
	var watermarks []*indexrpc.GarbageWatermark
	for timeMs := int64(1000); timeMs <= endMs; timeMs += 1000 {
		watermarks = appendWatermark(watermarks, &indexrpc.GarbageWatermark{EndedBeforeMs: timeMs - 1, CollectedBeforeMs: timeMs})
	}
	require.Less(t, len(watermarks), 200)
	require.EqualValues(t, 1000, watermarks[0].CollectedBeforeMs)
	for index, later := range slices.Clone(watermarks[1:]) {
		require.LessOrEqual(t, later.CollectedBeforeMs-watermarks[index].CollectedBeforeMs, max(1000, (endMs-later.CollectedBeforeMs)/watermarkAgePerGap))
	}
}
