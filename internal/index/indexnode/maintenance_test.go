package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestRunningNodesShareTheWorkWhileTheLogTimeIsAhead(t *testing.T) {
	const nowMs, hourMs = int64(1_800_000_000_000), int64(time.Hour / time.Millisecond)
	state := &schema.State{
		TimeMs:   nowMs + hourMs,
		Nodes:    []*schema.NodeReport{{ClockMs: nowMs + hourMs}, {ClockMs: nowMs}, {ClockMs: nowMs - 4000}},
		Settings: &schema.Settings{LeaseDurationMs: hourMs, GarbageDelayMs: hourMs, PartRetentionMs: hourMs, ResumableExpiryMs: hourMs, LifecycleDayMs: hourMs},
	}
	require.Equal(t, workShare{rank: 0, nodeCount: 2}, computeWorkShare(state, 1))
	require.Equal(t, workShare{rank: 1, nodeCount: 2}, computeWorkShare(state, 2))
}
