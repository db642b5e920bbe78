package maintenance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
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
