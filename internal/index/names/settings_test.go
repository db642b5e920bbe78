package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/memstore"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestSettingsNeedAMajority(t *testing.T) {
	const defaultDayMs = 24 * 3600 * 1000
	store := memstore.New()
	for index, step := range []struct {
		nodeIndex            int
		dayMs, expectedDayMs int64
	}{{0, 1000, defaultDayMs}, {1, 2000, defaultDayMs}, {2, 1000, 1000}, {1, 0, 1000}, {0, 0, defaultDayMs}} {
		command := names.NewNodeReport(step.nodeIndex, 3, time.Unix(1, 0))
		command.GetReportNode().Report.Settings = &schema.Settings{LifecycleDayMs: step.dayMs}
		_, err := names.Apply(store, uint64(index+1), command)
		require.NoError(t, err)
		state, err := names.ReadState(store)
		require.NoError(t, err)
		require.Equal(t, step.expectedDayMs, state.Settings.LifecycleDayMs, "step %d", index)
	}
}
