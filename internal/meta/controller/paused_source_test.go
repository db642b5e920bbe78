package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

func TestPausesOfTheOnlySourceDoNotHideAStall(t *testing.T) {
	const periodSeconds, pauseSeconds = 25, 3
	tracker := newStallTracker()
	for second := range int64(10 * periodSeconds) {
		tracker.startRound(time.Unix(second, 0))
		tracker.recordCopies(1, []scheduler.PendingCopy{{HasSource: second%periodSeconds >= pauseSeconds}})
	}
	require.Positive(t, tracker.getStalls(1)[0])
	require.GreaterOrEqual(t, tracker.getStalls(1)[0], stallReportDelay)
}
