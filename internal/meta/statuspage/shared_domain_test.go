package statuspage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestTwoCopiesInOneRackAreAWarning(t *testing.T) {
	verdict := assessData(&protocol.ClusterStatus{FailureDomain: "rack", Redundancy: &protocol.Redundancy{SharedDomainVolumeCount: 2}})
	require.Equal(t, newVerdict(LevelWarning, "every file has three copies; two share a rack in 2 volumes"), verdict)
}
