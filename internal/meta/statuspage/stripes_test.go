package statuspage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestConcentratedStripesAreAProblem(t *testing.T) {
	o := newHealthyOverview()
	o.Storage.Encoding = &protocol.EncodingStatus{MisplacedVolumeCount: 2}
	o.assess([]error{nil})
	require.Empty(t, o.Problems)
	require.Len(t, o.Warnings, 1)
	o.Storage.Encoding.ConcentratedVolumeCount = 1
	o.assess([]error{nil})
	require.Contains(t, o.Problems[0], "the shards of 1 volume would not survive the loss of one failure domain")
}
