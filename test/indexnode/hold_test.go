package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestHoldOfABackupOutlastsAnOutageOfTheIndex(t *testing.T) {
	const holdDuration = 2 * time.Minute // That of package indexcopy.
	runSimulation(t, 1, 3, indexnode.Limits{}, func(t *testing.T, s *simulation) {
		acquisition := &schema.Operation_AcquireHold{AcquireHold: &schema.AcquireHold{DurationMs: holdDuration.Milliseconds()}}
		time.Sleep(time.Second) // The index raises its version.
		results, err := s.client.openSession(t).submitBatch(t.Context(), &schema.Operation{Kind: acquisition})
		require.NoError(t, err)
		require.Equal(t, schema.Status_OK, results[0].Status)
		for _, h := range s.hosts {
			h.crashNode(vfs.KeepUnsynced)
		}
		time.Sleep(holdDuration + time.Minute)
		for _, h := range s.hosts {
			h.startNode()
		}
		time.Sleep(10 * time.Second) // A backup renews its hold at this interval.
		renewal := &schema.Operation_RenewHold{RenewHold: &schema.RenewHold{Id: results[0].Id, DurationMs: holdDuration.Milliseconds()}}
		results, err = s.client.openSession(t).submitBatch(t.Context(), &schema.Operation{Kind: renewal})
		require.NoError(t, err)
		require.Equal(t, schema.Status_OK, results[0].Status)

		time.Sleep(holdDuration + 10*time.Second)
		results, err = s.client.openSession(t).submitBatch(t.Context(), &schema.Operation{Kind: renewal})
		require.NoError(t, err)
		require.Equal(t, schema.Status_NO_SUCH_HOLD, results[0].Status, "a hold without renewals must lapse")
	})
}
