package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestWaiverPlanAdvisesAnImportOnlyIfThatIsPossible(t *testing.T) {
	waiver := &protocol.VolumeWaiver{Action: protocol.VolumeWaiver_DROP, IsImported: true}
	require.Contains(t, describeWaiver(waiver), `run "smalti import" first`)
	waiver.IsUnconfirmed = true
	require.NotContains(t, describeWaiver(waiver), `run "smalti import"`)
}
