package maintenance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestUploadsInFlightAtTheSealAreNotReportedAsMissing(t *testing.T) {
	const missed, lost, inFlight = 1, 2, 3
	sealed := difference{isSealed: true, unheld: bitmap.New([]uint32{missed, lost, inFlight}), lost: bitmap.New([]uint32{lost})}
	for isCountKnown, expected := range map[bool][]uint32{true: {missed, lost}, false: {missed, lost, inFlight}} {
		var r reconciliation
		r.planRepair(difference{unheld: bitmap.New([]uint32{missed})}, true)
		plan := r.planRepair(sealed, isCountKnown)
		require.Equal(t, expected, slices.Collect(plan.reported.Keys()))
		require.Equal(t, sealed.unheld, plan.needed)
		require.Equal(t, sealed.unheld, r.planRepair(sealed, true).reported, "after a failed repair")
	}
}

func TestReplicaThatIsRepairedAfterTheSealIsRecordedAsComplete(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.storeFiles(0, 1)
		f.addKeys(&f.committed, 0, 1) // The report of the third copy is in flight.
		f.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
		advanceTime(idleInterval)
		require.True(t, f.isComplete.Load())
	})
}
